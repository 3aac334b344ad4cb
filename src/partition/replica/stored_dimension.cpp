#include "partition/replica/stored_dimension.h"

#include "lsm/rows/hash_sieve.h"
#include "lsm/rows/keys.h"
#include "partition/table/dimension_index.h"

namespace millrace::partition {

SeriesFilter::SeriesFilter(const Batch& series, std::vector<uint32_t> columns)
    : columns_(std::move(columns)) {
  const std::vector<uint64_t> hashes = hash_rows(series, lsm::consecutive(columns_.size()));
  hashes_.insert(hashes.begin(), hashes.end());
  const Column& first = series.columns.front();
  Rows order = lsm::sorted_by(series, std::array{0U});
  std::erase_if(order, [&](uint32_t row) { return first.is_null(row); });
  sorted_ = first.take(order);
}

std::vector<lsm::Bound> SeriesFilter::bounds(uint32_t column) const {
  const size_t count = sorted_.size();
  if (count == 0) return {};
  return {{column, sorted_.slice(0, 1), sorted_.slice(count - 1, count), sorted_}};
}

Rows SeriesFilter::pick(const Batch& rows) const {
  return rows.rows == 0 ? Rows() : lsm::rows_with_hashes(hash_rows(rows, columns_), hashes_);
}

Batch StoredDimension::as_of(const Batch& keys, const Column& times,
                             std::span<const DimensionColumn> columns) const {
  if (const DimensionPtr index = index_) return index->as_of(keys, times, columns);
  const SeriesFilter filter(keys, lsm::consecutive(key_.size() - 1));
  lsm::ScanSpec spec{.columns = key_, .bounds = filter.bounds(key_.front())};
  std::vector<DimensionColumn> as_read(columns.begin(), columns.end());
  for (DimensionColumn& column : as_read) {
    const uint32_t stored = std::exchange(column.number, UINT32_MAX);
    if (stored >= types_.size()) continue;
    column.number = std::ranges::find(spec.columns, stored) - spec.columns.begin();
    if (column.number == spec.columns.size()) spec.columns.push_back(stored);
  }

  BatchBuilder found({});
  for (const uint32_t column : spec.columns) found.add_column(types_[column]);
  for (const std::unique_ptr<lsm::Cursor>& cursor : rows_.scan(spec)) {
    while (const std::optional<Batch> batch = keys.rows > 0 ? cursor->next() : std::nullopt)
      found.append(*batch, filter.pick(*batch));
  }
  return DimensionIndex(DimensionIndex::build(lsm::consecutive(key_.size()), found.view()))
      .as_of(keys, times, as_read);
}

}  // namespace millrace::partition
