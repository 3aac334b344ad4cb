#include "lsm/flush.h"

#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kCarriedBytesMax = 2 << 20;

}  // namespace

RowSource source_of(const SliceView& slice, size_t begin, size_t end) {
  return {end - begin,
          [rows = slice.rows, begin, end](uint32_t column) { return rows.read(column, begin, end); }};
}

StraySplit split_strays(const SliceView& strays, const Shape& shape, Timestamp cutoff,
                        size_t carried_rows_max) {
  StraySplit split;
  if (strays.size() == 0) return split;
  const Column times = strays.rows.read(shape.time, 0, strays.size());
  if (strays.memory_bytes > kCarriedBytesMax)
    carried_rows_max = std::min(carried_rows_max, strays.size() * kCarriedBytesMax / strays.memory_bytes);

  split.carried = rows_within(times, {cutoff});
  if (split.carried.size() > carried_rows_max) {
    std::vector<int64_t> latest(times.as<int64_t>().begin(), times.as<int64_t>().end());
    const auto last_written = latest.begin() + carried_rows_max / 2;
    std::ranges::nth_element(latest, last_written, std::greater());
    const Timestamp boundary = timestamp(*last_written + 1);
    const Rows written = rows_within(times, {cutoff, boundary});
    split.written = strays.rows.take(written);
    split.last_written = strays.position_of(written.back());
    split.carried = rows_within(times, {boundary});
  }
  split.carried_bytes = to_bytes(strays.rows.take(split.carried));
  return split;
}

}  // namespace millrace::lsm
