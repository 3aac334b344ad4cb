// Comparing records by key and by value, and selecting them by time.
#pragma once

#include <algorithm>
#include <numeric>
#include <ranges>

#include "base/time.h"
#include "column/builder.h"
#include "column/flags.h"
#include "column/kernels.h"
#include "lsm/rows/shape.h"

namespace millrace::lsm {

inline Rows consecutive(size_t count, uint32_t first = 0) {
  Rows rows(count);
  vectorized([=, out = rows.data()] { std::iota(out, out + count, first); });
  return rows;
}

// The given columns alone.
inline Batch project(const Batch& batch, std::span<const uint32_t> columns) {
  Batch projected{.rows = batch.rows};
  projected.columns.reserve(columns.size());
  for (const uint32_t column : columns) projected.columns.push_back(batch.columns[column]);
  return projected;
}

// The rows from `begin` to `end` that are not among `left_out`, which ascend.
inline Rows all_but(RowSpan left_out, uint32_t begin, uint32_t end) {
  Rows rows;
  rows.reserve(end - begin);
  const RowSpan from_begin(std::ranges::lower_bound(left_out, begin), left_out.end());
  std::ranges::set_difference(std::views::iota(begin, end), from_begin, std::back_inserter(rows));
  return rows;
}

// Decoded.
inline size_t bytes_of_row(const Batch& batch, size_t row) {
  size_t bytes = 0;
  for (const Column& column : batch.columns)
    bytes += column.type.width() + (column.type.layout() == Layout::kString ? column.string(row).size() : 0);
  return bytes;
}

// Both hold just the sort columns, which are never NULL.
inline int compare_keys(std::span<const Column> a, size_t a_row, std::span<const Column> b, size_t b_row) {
  for (size_t i = 0; i < a.size(); ++i) {
    if (a[i].type.layout() == Layout::kInt64) {
      const int64_t left = a[i].as<int64_t>()[a_row];
      const int64_t right = b[i].as<int64_t>()[b_row];
      if (left != right) return left < right ? -1 : 1;
    } else if (const int order = compare_values(a[i], a_row, b[i], b_row); order != 0) {
      return order;
    }
  }
  return 0;
}
inline int compare_keys(const Batch& a, size_t a_row, const Batch& b, size_t b_row) {
  return compare_keys(a.columns, a_row, b.columns, b_row);
}

// How many of the first `count` numbers `holds` for, given that they come first. Quick if they are few.
size_t gallop(size_t count, auto holds) {
  size_t low = 0;
  size_t step = 1;
  for (; low + step <= count && holds(low + step - 1); step *= 2) low += step;
  for (size_t high = std::min(low + step - 1, count); low < high;) {
    const size_t middle = (low + high) / 2;
    holds(middle) ? low = middle + 1 : high = middle;
  }
  return low;
}

// How many of the sorted `keys` are not after the one at `row` of `of`.
inline size_t count_through(const Batch& keys, const Batch& of, size_t row) {
  size_t low = 0;
  for (size_t high = keys.rows; low < high;) {
    const size_t middle = (low + high) / 2;
    compare_keys(keys, middle, of, row) <= 0 ? low = middle + 1 : high = middle;
  }
  return low;
}

inline Rows sorted_by(const Batch& batch, std::span<const uint32_t> columns) {
  std::vector<SortKey> keys;
  for (const uint32_t column : columns) keys.push_back({column});
  return sorted_rows(batch, keys);
}

// A column that either batch lacks is NULL there.
bool equal_rows(const Batch& a, size_t a_row, const Batch& b, size_t b_row, auto may_differ) {
  if (a.columns.size() > b.columns.size()) return equal_rows(b, b_row, a, a_row, may_differ);
  for (size_t i = 0; i < b.columns.size(); ++i) {
    const bool same = i < a.columns.size() ? equal_values(a.columns[i], a_row, b.columns[i], b_row)
                                           : b.columns[i].is_null(b_row);
    if (!same && !may_differ(i)) return false;
  }
  return true;
}
inline bool equal_rows(const Batch& a, size_t a_row, const Batch& b, size_t b_row) {
  return equal_rows(a, a_row, b, b_row, [](size_t /*column*/) { return false; });
}

// For two rows with one key.
inline Verdict compare_records(const Shape& shape, const Batch& a, size_t a_row, const Batch& b, size_t b_row,
                               std::string_view reading) {
  const bool same =
      equal_rows(a, a_row, b, b_row) || (shape.same_record && shape.same_record(a, a_row, b, b_row, reading));
  return same ? Verdict::kSame : Verdict::kDifferent;
}

inline Rows rows_within(std::span<const int64_t> times, TimeRange range) {
  return rows_where(times.size(), [at = times.data(), begin = micros(range.begin), end = micros(range.end)](
                                      size_t row) { return (at[row] >= begin) & (at[row] < end); });
}
inline Rows rows_within(const Column& times, TimeRange range) {
  return rows_within(times.as<int64_t>(), range);
}

inline bool covers(TimeRange outer, TimeRange inner) {
  return outer.begin <= inner.begin && inner.end <= outer.end;
}
inline bool is_empty(TimeRange range) { return range.end <= range.begin; }
inline TimeRange intersection(TimeRange a, TimeRange b) {
  return {std::max(a.begin, b.begin), std::min(a.end, b.end)};
}

// Covers nothing, and changes no hull.
inline constexpr TimeRange kNoTime{kEndOfTime, kBeginningOfTime};
inline TimeRange hull(TimeRange a, TimeRange b) {
  return {std::min(a.begin, b.begin), std::max(a.end, b.end)};
}

// The hull of those `times` that are in `within`.
inline TimeRange extent_of(const Column& times, TimeRange within = {}) {
  return vectorized([all = times.as<int64_t>(), begin = micros(within.begin), end = micros(within.end)] {
    int64_t low = micros(kNoTime.begin);
    int64_t high = micros(kNoTime.end);
    for (const int64_t time : all) {
      const bool counts = (time >= begin) & (time < end);
      low = __builtin_elementwise_min(low, counts ? time : micros(kNoTime.begin));
      high = __builtin_elementwise_max(high, counts ? time + 1 : micros(kNoTime.end));
    }
    return TimeRange{timestamp(low), timestamp(high)};
  });
}

}  // namespace millrace::lsm
