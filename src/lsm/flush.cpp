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

// The settled rows stay together. So do all, if nothing says what is settled.
std::vector<Batch> cut_by_time(const Batch& rows, const Shape& shape, StrayRules rules) {
  const Column& times = rows.columns[shape.time];
  const size_t part_rows = std::max<size_t>(4 * rules.carried_rows_max, rows.rows / 4);
  std::vector<Batch> parts;
  Timestamp end = kEndOfTime;
  for (size_t later = part_rows;
       later + part_rows / 2 < rows.rows && rules.settled_before != kBeginningOfTime;
       later += part_rows + 1) {
    const Timestamp begin = std::max(after_all_but(times, later), rules.settled_before);
    if (const Rows part = rows_within(times, {begin, std::exchange(end, begin)}); !part.empty())
      parts.push_back(rows.take(part));
  }
  if (parts.empty()) return {rows};
  parts.push_back(rows.take(rows_within(times, {kBeginningOfTime, end})));
  std::ranges::reverse(parts);
  return parts;
}

}  // namespace

RowSource source_of(const SliceView& slice, size_t begin, size_t end) {
  RowSource source;
  std::vector<size_t> edges{begin};
  while (edges.back() < end) {
    const size_t first = edges.back();
    source.pieces.push_back(edges.emplace_back(std::min(end, slice.rows.chunk_end(first))) - first);
  }
  source.read = [rows = slice.rows, edges = std::move(edges)](size_t piece, uint32_t column) {
    rows.prefetch(column, edges[piece + 1]);
    return rows.read(column, edges[piece], edges[piece + 1]);
  };
  return source;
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
    split.written = cut_by_time(strays.rows.take(written), shape, rules);
    split.last_written = strays.position_of(written.back());
    split.carried = rows_within(times, {boundary});
  }
  split.carried_bytes = to_bytes(strays.rows.take(split.carried));
  return split;
}

}  // namespace millrace::lsm
