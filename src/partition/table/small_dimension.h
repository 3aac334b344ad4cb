// A dimension that is held whole in memory, and joins on any key.
#pragma once

#include "base/memory.h"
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
  Batch rows() const { return rows_.slice(0, starts_.back()); }

 private:
  std::span<const int64_t> valid_from() const { return rows_.columns[valid_from_].as<int64_t>(); }

  uint32_t valid_from_;
  Batch rows_;  // In the order of the primary key.
  expr::GroupTable series_;
  Rows starts_;                 // The first row of each series, and then the number of rows.
  std::vector<bool> nullable_;  // Whether a column has NULL in a real row.
};

// A small dimension as views join it. Its digests tell whether two nodes have the same rows for some time.
class SmallDimensionCopy final : public SmallDimension {
 public:
  // Charged to `memory` for as long as it lives. Not for the event loop.
  SmallDimensionCopy(const TableDef& table, const Batch& rows, MemoryBudget& memory);

  // Of the rows whose valid_from is before `time`, which are all that earlier records can join.
  uint64_t digest_before(Timestamp time) const;

 private:
  // In order of valid_from, each with the digest of all rows up to it.
  std::vector<std::pair<int64_t, uint64_t>> digests_;
  MemoryCharge charge_;
};

// Null unless that dimension is a small one.
inline std::shared_ptr<const SmallDimensionCopy> find_small(const Dimensions& dimensions, TableId id) {
  return std::dynamic_pointer_cast<const SmallDimensionCopy>(dimensions.find(id));
}

inline DimensionPtr make_small_dimension(const TableDef& table, const Batch& rows) {
  return std::make_shared<const SmallDimension>(table, rows);
}

}  // namespace millrace::partition
