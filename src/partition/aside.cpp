#include "partition/aside.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <numeric>

namespace millrace::partition {
namespace {

// The stored columns. The table's come last, so that adding one to the table adds one here.
enum Stored : uint32_t { kAt, kDigest, kReason, kFeed, kRaw, kFirstOfTable };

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
    : table_columns_(table.schema.size()), event_time_(table.event_time), view_(view) {
  spec_.time.begin = view.header.cutoff;
  spec_.columns.resize(kFirstOfTable + table_columns_);
  std::iota(spec_.columns.begin(), spec_.columns.end(), 0);
  cursors_ = view_.aside.scan(spec_);
  std::ranges::reverse(cursors_);
}

std::optional<Batch> AsideReader::next_stored() {
  for (; !cursors_.empty(); cursors_.pop_back()) {
    if (std::optional<Batch> stored = cursors_.back()->next()) return stored;
  }
  return std::nullopt;
}

bool AsideReader::was_moved(const Batch& stored, uint32_t row) const {
  if (stored.columns[kReason].string(row) != name_of(Outcome::kLate)) return false;
  const Timestamp at = timestamp(stored.columns[kAt].as<int64_t>()[row]);
  const Timestamp time = timestamp(stored.columns[kFirstOfTable + event_time_].as<int64_t>()[row]);
  return std::ranges::any_of(view_.header.moved, [&](const Moved& moved) {
    return at <= moved.set_aside_through && moved.period.contains(time);
  });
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
    if (was_moved(*stored, row)) continue;
    const int64_t at = stored->columns[kAt].as<int64_t>()[row];
    int64_t& first = first_arrival_.try_emplace(stored->columns[kDigest].as<Int128>()[row], at).first->second;
    first = std::min(first, at);
    if (!first_pass_ && first == at) shown.push_back(row);
  }
  Batch arranged{{stored->columns.begin() + kFirstOfTable, stored->columns.end()}, stored->rows};
  for (const Stored column : {kReason, kFeed, kAt, kRaw}) arranged.columns.push_back(stored->columns[column]);
  return arranged.take(shown);
}

}  // namespace millrace::partition
