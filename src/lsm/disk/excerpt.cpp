#include "lsm/disk/excerpt.h"

#include "lsm/rows/keys.h"
#include "lsm/rows/row_source.h"

namespace millrace::lsm {

TimeRange Excerpt::stretch_from(Timestamp begin, const ComponentInfo& info, const Shape& shape,
                                size_t bytes) {
  size_t all_bytes = info.bytes;
  for (const Type type : shape.types) all_bytes += info.rows * type.width() / 2;
  if (all_bytes <= bytes) return info.extent;
  const auto length = [](TimeRange time) { return 1.0 * micros(time.end) - 1.0 * micros(time.begin); };
  const double affordable = length(info.extent) * bytes / all_bytes;
  if (affordable >= length({begin, info.extent.end}) / 1.25) return {begin, info.extent.end};
  return {begin, timestamp(micros(begin) + static_cast<int64_t>(std::min(affordable, 0x1p62)) + 1)};
}

std::optional<Excerpt> Excerpt::read(const ComponentPtr& component, const Shape& shape, TimeRange time,
                                     size_t bytes) {
  ComponentReader reader(component);
  BatchBuilder kept(types_of(reader.root()->zones));
  // It is twice as wide as it will be, and its buffers may be half empty. Long rows may have looked
  // small in their file, and are given up early.
  const auto overflows = [&] {
    return kept.memory_bytes() > std::min(6 * bytes, (size_t{2} << 20) + kept.size() * (4 << 10));
  };
  reader.for_each_block([&](const Index& page, size_t block) {
    if (overflows() || !page.extent(block, shape.time).overlaps(time)) return;
    const Column times = reader.read(page, block, shape.time);
    const Rows rows = rows_within(times, time);
    for (uint32_t column = 0; column < page.zones.columns.size() && !rows.empty(); ++column)
      kept[column].append(column == shape.time ? times : reader.read(page, block, column), rows);
  });
  if (overflows()) return std::nullopt;

  const Batch rows = kept.view();
  const std::vector<uint32_t> order = shape.order();
  Excerpt excerpt{time, project(rows, order)};
  const RowSource source = RowSource::of(rows);
  for (uint32_t i = 0; i < rows.columns.size(); ++i) {
    const bool stays_whole = rows.rows == 0 || std::ranges::count(order, i) > 0;
    excerpt.columns.push_back(stays_whole ? NarrowColumn(rows.columns[i])
                                          : NarrowColumn(source.column(i, rows.columns[i].type)));
  }
  return excerpt;
}

Batch Excerpt::take(RowSpan rows) const {
  Batch batch{.rows = rows.size()};
  for (const NarrowColumn& column : columns) batch.columns.push_back(column.take(rows));
  return batch;
}

size_t Excerpt::memory_bytes() const {
  size_t bytes = keys.memory_bytes() / 2;  // Their buffers grew by doubling.
  for (const NarrowColumn& column : columns) bytes += column.memory_bytes();
  return bytes;
}

}  // namespace millrace::lsm
