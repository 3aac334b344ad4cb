#include "partition/table/small_dimension.h"

#include <xxhash.h>

#include "column/builder.h"
#include "column/kernels.h"
#include "lsm/rows/keys.h"
#include "partition/table/changes.h"
#include "partition/table/hashed_rows.h"

namespace millrace::partition {
namespace {

constexpr uint32_t kNone = expr::GroupTable::kNoGroup;

// The last row is all NULL, and stands for none.
Batch sorted_and_padded(const Batch& rows, std::span<const uint32_t> key) {
  std::vector<SortKey> order;
  order.reserve(key.size());
  for (const uint32_t column : key) order.push_back({column});
  Batch nulls{.rows = 1};
  for (const Column& column : rows.columns) nulls.columns.push_back(Column::all_null(column.type, 1));
  BatchBuilder all(types_of(rows));
  all.append(rows.take(sorted_rows(rows, order)));
  all.append(nulls);
  return all.view();
}

// Either may have columns that the other lacks.
bool identical_rows(const Batch& a, size_t a_row, const Batch& b, size_t b_row) {
  if (a.columns.size() < b.columns.size()) return identical_rows(b, b_row, a, a_row);
  for (size_t i = 0; i < a.columns.size(); ++i) {
    const bool is_same = i < b.columns.size() ? identical_values(a.columns[i], a_row, b.columns[i], b_row)
                                              : a.columns[i].is_null(a_row);
    if (!is_same) return false;
  }
  return true;
}

// Walks through one series in order of time.
struct Timeline {
  int64_t next_change() const { return next < end ? valid_from[next] : INT64_MAX; }
  void advance_to(int64_t time) {
    if (next < end && valid_from[next] == time) in_force = next++;
  }

  std::span<const int64_t> valid_from;
  uint32_t in_force;
  uint32_t next = 0;
  uint32_t end = 0;
};

uint64_t sum_over_values(const Batch& rows, auto hash) {
  uint64_t sum = 0;
  for (size_t number = 0; number < rows.columns.size(); ++number) {
    const Column& column = rows.columns[number];
    const size_t width = column.type.width();
    for (size_t row = 0; row < rows.rows; ++row) {
      if (column.is_null(row)) continue;
      sum += hash(column.type.layout() == Layout::kString ? column.string(row)
                                                          : column.values.view().substr(row * width, width),
                  number, row);
    }
  }
  return sum;
}

}  // namespace

SmallDimension::SmallDimension(const TableDef& table, const Batch& rows)
    : valid_from_(table.key.back()),
      rows_(sorted_and_padded(rows, table.key)),
      series_(types_of(series_of(rows, table.key))) {
  Rows series;
  series_.assign(series_of(rows_.slice(0, rows.rows), table.key), series);
  for (uint32_t row = 0; row < rows.rows; ++row) {
    if (series[row] == starts_.size()) starts_.push_back(row);
  }
  starts_.resize(series_.size() + 1, rows.rows);
  nullable_.reserve(rows.columns.size());
  for (const Column& column : rows.columns) nullable_.push_back(column.nulls.view().contains('\1'));
}

Batch SmallDimension::as_of(const Batch& keys, const Column& times,
                            std::span<const DimensionColumn> columns) const {
  const uint32_t no_row = starts_.back();
  Rows found(keys.rows, kNone);
  if (no_row > 0) series_.find(keys, found);
  const int64_t* const since = valid_from().data();
  const std::span<const int64_t> at = times.as<int64_t>();
  bool misses_any = false;
  const uint32_t* const starts = starts_.data();
  const char* const null_times = times.nulls.empty() ? nullptr : times.nulls.data();
  for (size_t row = 0; uint32_t& place : found) {
    const uint32_t series = place;
    if (series == kNone || (null_times != nullptr && null_times[row] != 0)) [[unlikely]] {
      place = no_row;
      misses_any = true;
    } else if (place = starts[series + 1] - 1; since[place] > at[row]) [[unlikely]] {
      const int64_t* const next = std::upper_bound(since + starts[series], since + place, at[row]);
      place = next > since + starts[series] ? next - since - 1 : no_row;
      misses_any |= place == no_row;
    }
    ++row;
  }
  Batch joined{.rows = keys.rows};
  for (const auto& [number, type] : columns) {
    if (number >= rows_.columns.size()) {
      joined.columns.push_back(Column::all_null(type, keys.rows));
      continue;
    }
    Column column = rows_.columns[number];
    if (!misses_any && !nullable_[number]) column.nulls = {};
    column = column.take(found);
    if (!column.nulls.view().contains('\1')) column.nulls = {};
    joined.columns.push_back(std::move(column));
  }
  return joined;
}

std::vector<TimeRange> SmallDimension::differences(const SmallDimension& other, size_t count_max) const {
  std::vector<Change> changes;
  const auto timeline = [](const SmallDimension& of, uint32_t series) {
    return series == kNone
               ? Timeline{of.valid_from(), of.starts_.back()}
               : Timeline{of.valid_from(), of.starts_.back(), of.starts_[series], of.starts_[series + 1]};
  };
  const auto compare = [&](uint32_t own_series, uint32_t other_series) {
    Timeline ours = timeline(*this, own_series);
    Timeline theirs = timeline(other, other_series);
    const auto next_change = [&] { return std::min(ours.next_change(), theirs.next_change()); };
    while (ours.next < ours.end || theirs.next < theirs.end) {
      const int64_t begin = next_change();
      ours.advance_to(begin);
      theirs.advance_to(begin);
      const TimeRange times{std::max(timestamp(begin), kBeginningOfTime),
                            std::min(timestamp(next_change()), kEndOfTime)};
      if (!lsm::is_empty(times) && !identical_rows(rows_, ours.in_force, other.rows_, theirs.in_force))
        changes.push_back({times});
    }
  };

  Rows counterparts(series_.size(), kNone);
  if (other.starts_.back() > 0) other.series_.find(series_.keys(), counterparts);
  std::vector<bool> is_compared(other.series_.size());
  for (uint32_t series = 0; series < series_.size(); ++series) {
    compare(series, counterparts[series]);
    if (counterparts[series] != kNone) is_compared[counterparts[series]] = true;
  }
  for (uint32_t series = 0; series < is_compared.size(); ++series) {
    if (!is_compared[series]) compare(kNone, series);
  }

  coalesce(changes, count_max);
  std::vector<TimeRange> times;
  times.reserve(changes.size());
  for (const Change& change : changes) times.push_back(change.times);
  return times;
}

uint64_t SmallDimension::hash() const {
  return sum_over_values(rows_, [](std::string_view value, uint64_t column, uint64_t row) {
    const std::array place{column, row};
    return XXH3_64bits_withSeed(value.data(), value.size(), XXH3_64bits(place.data(), sizeof(place)));
  });
}

uint64_t SmallDimension::digest() const {
  return sum_over_values(rows_, [](std::string_view value, uint64_t /*column*/, uint64_t row) {
    return checksum(value, checksum("cell", row));
  });
}

size_t SmallDimension::memory_bytes() const {
  return rows_.memory_bytes() + series_.memory_bytes() + starts_.size() * sizeof(uint32_t);
}

SmallDimensionCopy::SmallDimensionCopy(const TableDef& table, const Batch& rows, MemoryBudget& memory)
    : SmallDimension(table, rows), digests_(rows.rows), charge_(memory) {
  sum_over_values(rows, [this](std::string_view value, uint64_t column, uint64_t row) {
    uint64_t& digest = digests_[row].second;
    return digest = XXH3_64bits_withSeed(value.data(), value.size(), digest + column);
  });
  for (size_t row = 0; row < rows.rows; ++row)
    digests_[row].first = rows.columns[table.key.back()].as<int64_t>()[row];
  std::ranges::sort(digests_);
  for (size_t row = 1; row < rows.rows; ++row) digests_[row].second += digests_[row - 1].second;
  charge_.set(memory_bytes() + digests_.size() * sizeof(digests_.front()));
}

uint64_t SmallDimensionCopy::digest_before(Timestamp time) const {
  const auto later = std::ranges::lower_bound(digests_, std::pair(micros(time), uint64_t{0}));
  return later == digests_.begin() ? 0 : std::prev(later)->second;
}

}  // namespace millrace::partition
