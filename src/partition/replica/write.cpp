#include "partition/replica/write.h"

#include "column/append_cells.h"
#include "column/bit_pack.h"
#include "format/check_values.h"
#include "format/readers/field_reading.h"
#include "lsm/rows/keys.h"
#include "partition/clock/client.h"

namespace millrace::partition {
namespace {

// Unpacking this many rows of a frame costs as much as loading one alone.
constexpr size_t kRowsPerLoad = 16;
// And so does beginning to unpack, however few rows there are.
constexpr size_t kLoadsPerUnpacking = 8;

void require(bool holds, std::string_view what) {
  if (!holds) throw Error(sqlstate::kProtocolViolation, "{}", what);
}

void check_partitions(const TableDef& table, const WriteRows& request, std::span<const RowFrame> frames,
                      const Batch& keys) {
  require(frames.size() == request.partitions.size(), "a frame lacks its partition");
  const std::vector<PartitionId> partitions = partitions_of(table, keys, request.unparsed());
  for (size_t frame = 0, first = 0; frame < frames.size(); first += frames[frame++].rows()) {
    const Frame<PartitionId> found = frame_of(std::span(partitions).subspan(first, frames[frame].rows()));
    require(found.low == request.partitions[frame] && found.high == found.low,
            "a row is in the wrong partition");
  }
}

void check_replacements(const TableDef& table, const WriteRows& request, const Batch& keys) {
  const Batch& replacements = request.replacements.value();
  require(!request.aside_as && replacements.rows == keys.rows, "an edit lacks its replacement");
  if (replacements.columns.empty()) return;
  check_records(table, replacements);
  const Batch before = lsm::project(keys, table.key);
  const Batch after = lsm::project(replacements, table.key);
  for (size_t row = 0; row < keys.rows; ++row)
    require(lsm::compare_keys(before, row, after, row) == 0, "an edit changes a key");
}

// An edit's are those of its replacements.
Column version_times_of(const TableDef& table, const Write& write) {
  const std::optional<uint32_t> column = table.options.version_column;
  if (!column || write.aside_as || table.schema[*column].type.id != TypeId::kTimestamp) return {};
  if (!write.replacements)
    return unpack_frames(write.rows.frames(), write.types, {&*column, 1}).columns[*column];
  return write.replacements->columns.empty() ? Column() : write.replacements->columns[*column];
}

lsm::ReadingOf readings_of(std::span<const Part> parts) {
  if (std::ranges::all_of(parts, [](const Part& part) { return part.write->rows.reading.empty(); }))
    return {};
  std::map<size_t, Bytes> until;
  for (size_t end = 0; const Part& part : parts)
    until.emplace(end += part.rows.size(), part.write->rows.reading);
  return [until = std::move(until)](size_t row) { return until.upper_bound(row)->second.view(); };
}

// Only the keys are unpacked.
lsm::Arrival checked_rows(const TableDef& table, const WriteRows& request, std::vector<RowFrame> frames) {
  require(!request.aside_as || is_set_aside(*request.aside_as), "that is no reason to set rows aside");
  require(!request.unparsed() || request.types == std::vector{Type{TypeId::kText}},
          "unparsed rows are one text column");
  std::vector<uint8_t> nulls(request.types.size());
  for (const RowFrame& frame : frames) frame.check(request.types, nulls);
  if (!request.unparsed()) check_columns(table, request.types, nulls);

  Rows wanted = request.unparsed() ? Rows{0} : table.key;
  std::ranges::sort(wanted);
  const Batch keys = unpack_frames(frames, request.types, wanted);
  check_partitions(table, request, frames, keys);
  if (request.replacements) check_replacements(table, request, keys);
  if (request.aside_as) return {request.frames, std::move(frames)};
  return {request.frames, std::move(frames), keys, table.key, table.event_time};
}

}  // namespace

Write::Write(const TableDef& table, WriteRows request, std::vector<RowFrame> frames, Future<Outcomes> answer)
    : rows(checked_rows(table, request, std::move(frames))),
      types(std::move(request.types)),
      feeds(std::move(request.feeds)),
      spellings(std::move(request.spellings)),
      aside_as(request.aside_as),
      partitions(std::move(request.partitions)),
      on_conflict(request.on_conflict),
      revives_through(std::move(request.revives_through)),
      replacements(std::move(request.replacements)),
      fencing_token(request.fencing_token),
      ids(std::move(request.ids)),
      is_repeat(request.is_repeat),
      // A client's right was checked by this node's catalog.
      epoch(std::min(request.epoch.value_or(table.epoch), table.epoch)),
      entry_bytes_per_row(aside_bytes_per_row(table)),
      entry_bytes_of_spellings(aside_bytes_of(spellings, request.reading)),
      numbers(lsm::consecutive(rows.size())),
      verdicts(rows.size()),
      outcomes{std::vector(rows.size(), Outcome::kUnacknowledged)},
      answer(std::move(answer)) {
  require(request.reading.size() <= format::FieldReading::kPackedBytesMax, "the conventions are too long");
  rows.reading = std::move(request.reading);
  spellings.check(rows.size());
  std::ranges::for_each(feeds.names, check_feed_name);
  require(feeds.covers(rows.size()), "a row lacks its feed");
  const auto is_in_range = [](uint32_t number) { return number < WriteRows::kIdsMax; };
  require(!ids || (!aside_as && ids->numbers.size() == rows.size() &&
                   std::ranges::all_of(ids->numbers, is_in_range)),
          "a row lacks its number");
  version_times = version_times_of(table, *this);
  if (!rows.times().empty()) earliest = timestamp(frame_of(rows.times()).low);
}

Write::~Write() {
  const std::string_view all(reinterpret_cast<const char*>(outcomes.of_rows.data()), rows.size());
  constexpr auto kUnacknowledged = static_cast<char>(Outcome::kUnacknowledged);
  for (uint32_t frame = 0; frame < rows.frames().size() && all.contains(kUnacknowledged); ++frame) {
    if (all.substr(rows.first_row(frame), rows.frames()[frame].rows()).contains(kUnacknowledged))
      outcomes.unfinished_frames.push_back(frame);
  }
  answer.set(std::move(outcomes));
}

void Write::check_values(const ColumnRules& rules) const {
  const auto check = [&](const Column& values, uint32_t column) {
    format::check_values(values);
    const std::optional<uint32_t> length = rule_of(rules, column).length_max;
    if (length && aside_as != Outcome::kInvalid && !is_within_length(values, *length))
      throw too_long_for_varchar(*length);
  };
  for (uint32_t column = 0; replacements && column < replacements->columns.size(); ++column)
    check(replacements->columns[column], column);
  for (uint32_t column = 0; column < types.size(); ++column) {
    if (format::needs_check(types[column]))
      check(unpack_frames(rows.frames(), types, {&column, 1}).columns[column], column);
  }
}

Part Part::whole(std::shared_ptr<Write> write, uint32_t frame, Instant now) {
  const auto rows =
      std::span(write->numbers).subspan(write->rows.first_row(frame), write->rows.frames()[frame].rows());
  return {std::move(write), frame, rows, now};
}

bool Part::may_have(lsm::Verdict verdict) const {
  return std::memchr(&write->verdicts[write->rows.first_row(frame)], std::to_underlying(verdict),
                     packed().rows()) != nullptr;
}

Part Part::take_unknown() {
  if (!may_have(lsm::Verdict::kUnknown)) return {};
  return split_off([this](uint32_t row) { return write->verdicts[row] == lsm::Verdict::kUnknown; });
}

void append_from_frame(const RowFrame& frame, RowSpan rows, std::span<const Type> types, BorrowedRow& scratch,
                       size_t columns, BatchBuilder& to) {
  if (rows.size() > kLoadsPerUnpacking + frame.rows() / kRowsPerLoad)
    return to.append(unpack_frames({&frame, 1}, types), rows);
  for (const uint32_t row : rows) {
    frame.load(row, types, scratch);
    append_cells(scratch.cells, columns, to);
  }
}

lsm::Probe probe_of(std::span<const Part> parts, std::span<const Type> types) {
  std::vector<RowFrame> frames;
  Rows rows;
  uint32_t framed_rows = 0;
  for (const Part& part : parts) {
    for (const uint32_t row : part.rows)
      rows.push_back(framed_rows + row - part.write->rows.first_row(part.frame));
    framed_rows += frames.emplace_back(part.packed()).rows();
  }
  if (rows.size() * kRowsPerLoad >= framed_rows)
    return {unpack_frames(frames, types).take(rows), readings_of(parts)};

  BatchBuilder few(types);
  BorrowedRow record;
  for (const Part& part : parts) {
    for (const uint32_t row : part.rows) {
      part.packed().load(row - part.write->rows.first_row(part.frame), part.write->types, record);
      append_cells(record.cells, types.size(), few);
    }
  }
  return {few.view(), readings_of(parts)};
}

}  // namespace millrace::partition
