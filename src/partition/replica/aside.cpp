#include "partition/replica/aside.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "column/dropped.h"
#include "format/printable.h"
#include "format/readers/invalid_key.h"
#include "format/scan.h"
#include "lsm/erasure.h"
#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

// The stored columns. The table's come last, so that adding one to the table adds one here.
enum Stored : uint32_t { kAt, kDigest, kReason, kFeed, kRaw, kFirstOfTable };

constexpr size_t kCauseBytesMax = 800;

Timestamp time_at(const Batch& stored, uint32_t column, size_t row) {
  return timestamp(stored.columns[column].as<int64_t>()[row]);
}

bool is_late(const Batch& stored, size_t row) {
  return stored.columns[kReason].string(row) == name_of(Outcome::kLate);
}

bool was_moved(const PartitionState& header, const Batch& stored, uint32_t event_time, size_t row) {
  return !header.moved.empty() && is_late(stored, row) &&
         std::ranges::any_of(header.moved, [&](const Moved& moved) {
           return time_at(stored, kAt, row) <= moved.set_aside_through &&
                  moved.period.contains(time_at(stored, kFirstOfTable + event_time, row));
         });
}

lsm::ScanSpec all_columns_from(Timestamp from, const TableDef& table) {
  return {.time = {from}, .columns = lsm::consecutive(kFirstOfTable + table.schema.size())};
}

// NULLs leave no trace, so a record has the same digest after a column is added.
Buffer content_of(const Batch& records, uint32_t row) {
  Buffer content;
  for (uint32_t i = 0; i < records.columns.size(); ++i) {
    const Column& column = records.columns[i];
    if (column.is_null(row)) continue;
    const size_t width = column.type.width();
    encode(content, i);
    encode(content, column.type.layout() == Layout::kString
                        ? column.string(row)
                        : column.values.view().substr(row * width, width));
  }
  return content;
}

Int128 digest_of(const Buffer& content, Outcome reason) {
  return std::bit_cast<Int128>(
      XXH3_128bits_withSeed(content.data(), content.size(), static_cast<uint64_t>(reason)));
}

Outcome reason_at(const Batch& stored, size_t row) {
  auto reason = Outcome::kSaved;
  while (name_of(reason) != stored.columns[kReason].string(row) && reason != Outcome::kDeleted)
    reason = static_cast<Outcome>(std::to_underlying(reason) + 1);
  return reason;
}

Batch records_in(const Batch& stored) {
  return {{stored.columns.begin() + kFirstOfTable, stored.columns.end()}, stored.rows};
}

// A record has no raw text. In its place, one with open fields has how its fields were matched to columns:
// this in Base64, and then the lines of its spellings. Any other has an empty text, and before 0.4.0 NULL.
struct StoredMatching {
  uint32_t columns = 0;
  Bytes reading;
  Since<5> since_5;
  std::optional<uint32_t> open_column;
};

format::MovedFields::Moved move_fields(const format::MovedFields& fields, const Batch& records,
                                       const Column& matchings) {
  // What was sent as a column's own value stays so, though that has become the open column since.
  const format::Matching nothing_to_move{.columns = SIZE_MAX};
  std::map<std::string_view, format::Matching> known;
  return fields.move(records, [&](size_t row) {
    if (matchings.is_null(row)) return format::Matching();
    const std::string_view whole = matchings.string(row);
    const std::string_view text = whole.substr(0, whole.find('\n'));
    const auto [entry, is_new] = known.try_emplace(text, nothing_to_move);
    if (std::string bytes;
        is_new && !text.empty() && absl::Base64Unescape({text.data(), text.size()}, &bytes)) {
      const auto stored = from_stored<StoredMatching>(Bytes::copy_of(bytes));
      if (stored.open_column.value_or(fields.open_column()) == fields.open_column())
        entry->second = {stored.columns, format::FieldReading::unpack(stored.reading.view())};
    }
    entry->second.spellings = whole.substr(text.size());
    return entry->second;
  });
}

// A record is the same whether a field is in the open column or has its own, and whatever it has in a column
// that has been dropped. A record's former values are never a repeat, so those keep their digests.
std::vector<Int128> digests_in(const Batch& stored, const std::optional<format::MovedFields>& fields,
                               const Schema& columns) {
  const auto as_stored = stored.columns[kDigest].as<Int128>();
  std::vector<Int128> digests(as_stored.begin(), as_stored.end());
  const bool has_dropped = count_dropped(columns) > 0;
  if (!fields && !has_dropped) return digests;
  format::MovedFields::Moved moved{records_in(stored)};
  if (fields) moved = move_fields(*fields, moved.records, stored.columns[kRaw]);
  const Batch records = without_dropped_values(std::move(moved.records), columns);
  for (const uint32_t row : has_dropped ? lsm::consecutive(stored.rows) : moved.changed) {
    if (const Outcome reason = reason_at(stored, row);
        reason != Outcome::kInvalid && reason < Outcome::kReplaced)
      digests[row] = digest_of(content_of(records, row), reason);
  }
  return digests;
}

// `keys` have the columns of the hash key.
std::optional<Batch> key_at(const Batch& keys, size_t row) {
  return keys.columns.front().is_null(row) ? std::nullopt : std::optional(keys.slice(row, row + 1));
}

bool is_left_out(std::string_view text, std::string_view cause) {
  return text.empty() && cause == kTextLeftOut;
}

// An invalid row has its raw text, and since 0.5.0 a zero byte and its cause.
std::pair<Column, Column> raw_texts_and_causes_in(const Batch& stored) {
  ColumnBuilder texts({TypeId::kText});
  ColumnBuilder causes({TypeId::kText});
  for (size_t row = 0; row < stored.rows; ++row) {
    const bool is_raw = stored.columns[kReason].string(row) == name_of(Outcome::kInvalid);
    const std::string_view both = is_raw ? stored.columns[kRaw].string(row) : "";
    const std::string_view text = both.substr(0, both.find('\0'));
    const std::string_view cause = both.substr(std::min(text.size() + 1, both.size()));
    is_raw && !is_left_out(text, cause) ? texts.add_string(text) : texts.add_null();
    cause.empty() ? causes.add_null() : causes.add_string(cause);
  }
  return {texts.view(), causes.view()};
}

}  // namespace

lsm::Shape aside_shape(const TableDef& table) {
  lsm::Shape shape{
      .types = {{TypeId::kTimestamp}, {TypeId::kUuid}, {TypeId::kText}, {TypeId::kText}, {TypeId::kText}},
      .time = kAt};
  for (const Field& field : table.schema) shape.types.push_back(field.type);
  return shape;
}

AsideWriter::AsideWriter(const TableDef& table, Timestamp now, Timestamp& last_aside_at)
    : table_(table), now_(now), last_aside_at_(last_aside_at), rows_(aside_shape(table).types) {}

void AsideWriter::add_record(const Batch& records, uint32_t row, Outcome reason, std::string_view feed,
                             const Bytes& reading, std::string_view spellings,
                             std::optional<std::string_view> restored_matching) {
  const auto has = [&](size_t i) { return i < records.columns.size() && !records.columns[i].is_null(row); };
  for (uint32_t i = 0; i < table_.schema.size(); ++i)
    has(i) ? rows_[kFirstOfTable + i].append(records.columns[i], row, row + 1)
           : rows_[kFirstOfTable + i].add_null();
  if (restored_matching) {
    rows_[kRaw].add_string(*restored_matching);
  } else if (const std::optional<uint32_t> open = table_.options.open_column; open && has(*open)) {
    const auto columns = static_cast<uint32_t>(records.columns.size());
    const Bytes matching = to_stored(StoredMatching{columns, reading, {}, open});
    rows_[kRaw].add_string(absl::Base64Escape({matching.data(), matching.size()}).append(spellings));
  } else {
    rows_[kRaw].add_string("");
  }
  Buffer content = content_of(records, row);
  if (reason >= Outcome::kReplaced) encode(content, last_aside_at_);
  add_heading(reason, feed, content);
}

void AsideWriter::add_unparsed(std::string_view raw, std::string_view feed, std::string_view cause) {
  const bool has_time_in_key = std::ranges::count(table_.hash_key, table_.event_time) > 0;
  const std::optional<Batch> key =
      has_time_in_key ? std::nullopt : format::unpack_key(cause, table_.schema, table_.hash_key);
  for (uint32_t i = 0; i < table_.schema.size(); ++i) {
    const size_t place = std::ranges::find(table_.hash_key, i) - table_.hash_key.begin();
    key&& place < key->columns.size() ? rows_[kFirstOfTable + i].append(key->columns[place], 0, 1)
                                      : rows_[kFirstOfTable + i].add_null();
  }
  cause = format::trim(format::cause_without_key(cause));
  rows_[kRaw].add_string(std::string(raw) + '\0' + format::printable(cause, kCauseBytesMax));
  Buffer content;
  encode(content, raw);
  if (is_left_out(raw, cause)) encode(content, last_aside_at_);  // Or it would pass for a repeat.
  add_heading(Outcome::kInvalid, feed, content);
}

void AsideWriter::add_heading(Outcome reason, std::string_view feed, const Buffer& content) {
  last_aside_at_ = std::max(now_, last_aside_at_ + 1us);
  rows_[kAt].add(micros(last_aside_at_));
  rows_[kDigest].add(digest_of(content, reason));
  rows_[kReason].add_string(name_of(reason));
  if (feed.empty()) {
    rows_[kFeed].add_null();
  } else {
    rows_[kFeed].add_string(feed);
  }
}

AsideReader::AsideReader(const TableDef& table, const Snapshot& view, size_t bytes_max)
    : columns_(table.schema),
      event_time_(table.event_time),
      view_(view),
      spec_(all_columns_from(view.header.aside_cutoff(), table)),
      repeats_(bytes_max) {
  if (table.options.column_of_fields())
    moved_fields_.emplace(table.schema, *table.options.column_of_fields());
  start_pass();
}

void AsideReader::start_pass() {
  lsm::ScanSpec spec = spec_;
  if (!knows_repeats_ && !moved_fields_ && count_dropped(columns_) == 0)
    spec.columns.resize(1 + (view_.header.moved.empty() ? kDigest : kFirstOfTable + event_time_));
  cursors_ = view_.aside.scan(spec);
  std::ranges::reverse(cursors_);
  rows_read_ = 0;
}

std::optional<Batch> AsideReader::next_stored() {
  for (; !cursors_.empty(); cursors_.pop_back()) {
    if (std::optional<Batch> stored = cursors_.back()->next()) return stored;
  }
  return std::nullopt;
}

void AsideReader::note_repeats(const Batch& stored) {
  const std::vector<Int128> digests = digests_in(stored, moved_fields_, columns_);
  const auto arrivals = stored.columns[kAt].as<int64_t>();
  for (uint32_t row = 0; row < stored.rows; ++row, ++rows_read_) {
    if (!was_moved(view_.header, stored, event_time_, row))
      repeats_.note(rows_read_, digests[row], arrivals[row]);
  }
}

std::optional<Batch> AsideReader::next() {
  const std::optional<Batch> stored = next_stored();
  if (!knows_repeats_) {
    if (stored) {
      note_repeats(*stored);
    } else {
      knows_repeats_ = repeats_.end_pass();
      start_pass();
    }
    return Batch();
  }
  if (!stored) return std::nullopt;

  Rows shown;
  for (uint32_t row = 0; row < stored->rows; ++row, ++rows_read_) {
    if (!repeats_.contains(rows_read_) && !was_moved(view_.header, *stored, event_time_, row))
      shown.push_back(row);
  }
  Batch arranged = records_in(*stored);
  ColumnBuilder arrivals({TypeId::kTimestamp});
  for (size_t row = 0; row < stored->rows; ++row)
    arrivals.add(micros(view_.header.aside_stamps.time_of(time_at(*stored, kAt, row))));
  const auto [texts, causes] = raw_texts_and_causes_in(*stored);
  arranged.columns.insert(arranged.columns.end(),
                          {stored->columns[kReason], stored->columns[kFeed], arrivals.view(), texts, causes});
  return arranged.take(shown);
}

void for_each_invalid(const TableDef& table, const lsm::Snapshot& aside,
                      const std::function<void(const InvalidRow&)>& visit) {
  ColumnBuilder invalid({TypeId::kText});
  invalid.add_string(name_of(Outcome::kInvalid));
  lsm::ScanSpec spec{{}, lsm::consecutive(kFirstOfTable), {{kReason, invalid.view(), invalid.view()}}};
  for (const uint32_t column : table.hash_key) spec.columns.push_back(kFirstOfTable + column);
  for (const auto& cursor : lsm::with_expired(aside).scan(spec)) {
    while (const std::optional<Batch> stored = cursor->next()) {
      const auto [texts, causes] = raw_texts_and_causes_in(*stored);
      const Batch keys = records_in(*stored);
      for (size_t row = 0; row < stored->rows; ++row) {
        if (texts.is_null(row)) continue;
        visit({time_at(*stored, kAt, row), texts.string(row), causes.is_null(row) ? "" : causes.string(row),
               key_at(keys, row)});
      }
    }
  }
}

Batch without_invalid_texts(const TableDef& table, const Batch& stored, const JudgeKey& is_erased) {
  const Batch keys = lsm::project(records_in(stored), table.hash_key);
  const Column texts = raw_texts_and_causes_in(stored).first;
  const std::string left_out = std::string(1, '\0').append(kTextLeftOut);
  BatchBuilder rows(types_of(stored));
  for (size_t row = 0; row < stored.rows; ++row) {
    if (texts.is_null(row) || !is_erased(key_at(keys, row))) {
      rows.append(stored, row, row + 1);
      continue;
    }
    for (const Stored kept : {kAt, kReason, kFeed}) rows[kept].append(stored.columns[kept], row, row + 1);
    // Repeats stay repeats of each other, but must not hide the row if it is sent again with its text.
    Buffer content;
    content.put(stored.columns[kDigest].as<Int128>()[row]);
    rows[kDigest].add(digest_of(content, Outcome::kErased));
    rows[kRaw].add_string(left_out);
    for (size_t column = kFirstOfTable; column < stored.columns.size(); ++column) rows[column].add_null();
  }
  return rows.view();
}

LateRecords read_late_records(const TableDef& table, const Snapshot& view, TimeRange period, Timestamp from,
                              size_t bytes_max) {
  const std::vector<Type> types = aside_shape(table).types;
  BatchBuilder found(types);
  Timestamp until = kEndOfTime;
  const auto in_order = [&] { return lsm::sorted_by(found.view(), std::array<uint32_t, 1>{kAt}); };
  for (const auto& cursor :
       view.aside.scan(all_columns_from(std::max(from, view.header.aside_cutoff()), table))) {
    if (cursor->extent().begin >= until) break;
    while (const std::optional<Batch> stored = cursor->next()) {
      found.append(*stored, rows_where(stored->rows, [&](size_t row) {
        return time_at(*stored, kAt, row) < until && is_late(*stored, row) &&
               period.contains(time_at(*stored, kFirstOfTable + table.event_time, row)) &&
               !was_moved(view.header, *stored, table.event_time, row);
      }));
      while (found.size() > 1 && found.borrow().memory_bytes() > bytes_max) {
        const Rows rows = in_order();
        const Batch all = std::exchange(found, BatchBuilder(types)).view();
        found.append(all, RowSpan(rows).first(rows.size() / 2));
        const uint32_t first_left = rows[rows.size() / 2];
        until = time_at(all, kAt, first_left);
        cursor->narrow({.column = kAt, .high = all.columns[kAt].take(Rows{first_left})});
      }
    }
  }
  const Batch late = found.view().take(in_order());
  return {records_in(late), late.columns[kFeed], late.columns[kRaw], until, late.columns[kAt]};
}

TimeRange widened_to_late_records(const TableDef& table, const Snapshot& view, TimeRange period) {
  lsm::ScanSpec spec = all_columns_from(view.header.aside_cutoff(), table);
  spec.columns.resize(1 + kFirstOfTable + table.event_time);
  TimeRange wide;
  for (const auto& cursor : view.aside.scan(spec)) {
    while (const std::optional<Batch> stored = cursor->next()) {
      for (size_t row = 0; row < stored->rows; ++row) {
        if (!is_late(*stored, row) || was_moved(view.header, *stored, table.event_time, row)) continue;
        const Timestamp time = time_at(*stored, kFirstOfTable + table.event_time, row);
        if (time < period.begin) wide.begin = std::max(wide.begin, time + 1us);
        if (time >= period.end) wide.end = std::min(wide.end, time);
      }
    }
  }
  return wide;
}

Batch with_fields_moved(const TableDef& table, const Batch& records, const Column& matchings) {
  if (!table.options.column_of_fields() || *table.options.column_of_fields() >= records.columns.size())
    return records;
  return move_fields({table.schema, *table.options.column_of_fields()}, records, matchings).records;
}

}  // namespace millrace::partition
