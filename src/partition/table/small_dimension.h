// A dimension that is held whole in memory, and joins on any key.
#pragma once

#include "expr/group_table.h"
#include "partition/table/dimension.h"

namespace millrace::partition {

class SmallDimension : public Dimension {
 public:
  // Once one that is not colocated has more, it takes only deletions.
  static constexpr size_t kBytesMax = size_t{32} << 20;

  // Only the table's key is used. `rows` may be in any order.
  SmallDimension(const TableDef& table, const Batch& rows);

  Batch as_of(const Batch& keys, const Column& times,
              std::span<const DimensionColumn> columns) const override;

  // The times at which some key has another row here than in `other`, as coalesce() leaves them.
  std::vector<TimeRange> differences(const SmallDimension& other, size_t count_max = SIZE_MAX) const;
  // Of the values alone, however they are laid out. A column that is all NULL does not count.
  uint64_t hash() const;
  // Likewise, but values that change places often leave it the same. Layout 6 logs only this.
  uint64_t digest() const;
  size_t memory_bytes() const;

 private:
  std::span<const int64_t> valid_from() const { return rows_.columns[valid_from_].as<int64_t>(); }

  uint32_t valid_from_;
  Batch rows_;  // In the order of the primary key.
  expr::GroupTable series_;
  Rows starts_;  // The first row of each series, and then the number of rows.
};

inline DimensionPtr make_small_dimension(const TableDef& table, const Batch& rows) {
  return std::make_shared<const SmallDimension>(table, rows);
}

}  // namespace millrace::partition
