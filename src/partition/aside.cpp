#include "partition/aside.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>

#include "lsm/keys.h"

namespace millrace::partition {
namespace {

// The stored columns. The table's come last, so that adding one to the table adds one here.
enum Stored : uint32_t { kAt, kDigest, kReason, kFeed, kRaw, kFirstOfTable };

Timestamp time_at(const Batch& stored, uint32_t column, size_t row) {
  return timestamp(stored.columns[column].as<int64_t>()[row]);
}

bool is_late(const Batch& stored, size_t row) {
  return stored.columns[kReason].string(row) == name_of(Outcome::kLate);
}

bool was_moved(const Header& header, const Batch& stored, uint32_t event_time, size_t row) {
  return is_late(stored, row) && std::ranges::any_of(header.moved, [&](const Moved& moved) {
           return time_at(stored, kAt, row) <= moved.set_aside_through &&
                  moved.period.contains(time_at(stored, kFirstOfTable + event_time, row));
         });
}

lsm::ScanSpec all_columns_from(Timestamp from, const TableDef& table) {
  return {.time = {from}, .columns = lsm::consecutive(kFirstOfTable + table.schema.size())};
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
    : table_columns_(table.schema.size()),
      now_(now),
      last_aside_at_(last_aside_at),
      rows_(aside_shape(table).types) {}

void AsideWriter::add_record(const Batch& records, uint32_t row, Outcome reason, std::string_view feed) {
  // NULLs leave no trace in the content, so a row has the same digest after a column is added.
  Buffer content;
  for (uint32_t i = 0; i < table_columns_; ++i) {
    if (i >= records.columns.size() || records.columns[i].is_null(row)) {
      rows_[kFirstOfTable + i].add_null();
      continue;
    }
    const Column& column = records.columns[i];
    rows_[kFirstOfTable + i].append(column, row, row + 1);
    const size_t width = column.type.width();
    encode(content, i);
    encode(content, column.type.layout() == Layout::kString
                        ? column.string(row)
                        : column.values.view().substr(row * width, width));
  }
  rows_[kRaw].add_null();
  add_heading(reason, feed, content);
}

void AsideWriter::add_unparsed(std::string_view raw, std::string_view feed) {
  for (size_t i = 0; i < table_columns_; ++i) rows_[kFirstOfTable + i].add_null();
  rows_[kRaw].add_string(raw);
  Buffer content;
  encode(content, raw);
  add_heading(Outcome::kInvalid, feed, content);
}

void AsideWriter::add_heading(Outcome reason, std::string_view feed, const Buffer& content) {
  last_aside_at_ = std::max(now_, last_aside_at_ + 1us);
  rows_[kAt].add(micros(last_aside_at_));
  const XXH128_hash_t digest =
      XXH3_128bits_withSeed(content.data(), content.size(), static_cast<uint64_t>(reason));
  rows_[kDigest].add(std::bit_cast<Int128>(digest));
  rows_[kReason].add_string(name_of(reason));
  if (feed.empty()) {
    rows_[kFeed].add_null();
  } else {
    rows_[kFeed].add_string(feed);
  }
}

AsideReader::AsideReader(const TableDef& table, const View& view)
    : event_time_(table.event_time), view_(view), spec_(all_columns_from(view.header.aside_cutoff(), table)) {
  cursors_ = view_.aside.scan(spec_);
  std::ranges::reverse(cursors_);
}

std::optional<Batch> AsideReader::next_stored() {
  for (; !cursors_.empty(); cursors_.pop_back()) {
    if (std::optional<Batch> stored = cursors_.back()->next()) return stored;
  }
  return std::nullopt;
}

std::optional<Batch> AsideReader::next() {
  std::optional<Batch> stored = next_stored();
  if (!stored && std::exchange(first_pass_, false)) {
    cursors_ = view_.aside.scan(spec_);
    std::ranges::reverse(cursors_);
    stored = next_stored();
  }
  if (!stored) return std::nullopt;

  Rows shown;
  for (uint32_t row = 0; row < stored->rows; ++row) {
    if (was_moved(view_.header, *stored, event_time_, row)) continue;
    const int64_t at = stored->columns[kAt].as<int64_t>()[row];
    int64_t& first = first_arrival_.try_emplace(stored->columns[kDigest].as<Int128>()[row], at).first->second;
    first = std::min(first, at);
    if (!first_pass_ && first == at) shown.push_back(row);
  }
  Batch arranged{{stored->columns.begin() + kFirstOfTable, stored->columns.end()}, stored->rows};
  for (const Stored column : {kReason, kFeed, kAt, kRaw}) arranged.columns.push_back(stored->columns[column]);
  return arranged.take(shown);
}

LateRecords read_late_records(const TableDef& table, const View& view, TimeRange period, Timestamp from,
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
  return {
      {{late.columns.begin() + kFirstOfTable, late.columns.end()}, late.rows}, late.columns[kFeed], until};
}

}  // namespace millrace::partition
