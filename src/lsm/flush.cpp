#include "lsm/flush.h"

#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kCarriedBytesMax = 2 << 20;

// The earliest time that at most `count` of `times` reach.
Timestamp after_all_but(const Column& times, size_t count) {
  std::vector<int64_t> latest(times.as<int64_t>().begin(), times.as<int64_t>().end());
  std::ranges::nth_element(latest, latest.begin() + count, std::greater());
  return timestamp(latest[count] + 1);
}

}  // namespace

RowSource source_of(const SliceView& slice, size_t begin, size_t end) {
  return {end - begin,
          [rows = slice.rows, begin, end](uint32_t column) { return rows.read(column, begin, end); }};
}

StraySplit split_strays(const SliceView& strays, const Shape& shape, StrayRules rules) {
  StraySplit split;
  if (strays.size() == 0) return split;
  const Column times = strays.rows.read(shape.time, 0, strays.size());
  const size_t affordable_rows = strays.size() * kCarriedBytesMax / strays.memory_bytes;
  const size_t few_rows = std::min(rules.carried_rows_max, affordable_rows);

  split.carried = rows_within(times, {rules.cutoff});
  if (split.carried.size() > few_rows) {
    const size_t unsettled = rows_within(times, {std::max(rules.cutoff, rules.settled_before)}).size();
    const bool spares_unsettled =
        unsettled < split.carried.size() && unsettled <= std::min(4 * few_rows, affordable_rows);
    const Timestamp boundary = after_all_but(times, std::max(few_rows / 2, spares_unsettled ? unsettled : 0));
    const Rows written = rows_within(times, {rules.cutoff, boundary});
    split.written = strays.rows.take(written);
    split.last_written = strays.position_of(written.back());
    split.carried = rows_within(times, {boundary});
  }
  split.carried_bytes = to_bytes(strays.rows.take(split.carried));
  return split;
}

}  // namespace millrace::lsm
