// How a component's summary is stored. See docs/internals/formats/lsm.md.
#pragma once

#include "lsm/rows/manifest.h"
#include "lsm/summary.h"

namespace millrace::lsm {

inline constexpr size_t kStoredStatistics = static_cast<size_t>(Statistic::kCommon);
inline constexpr double kRestScaleMax = 0x1p72;
// The event time's kMin is its kFirst. In that place is the start of the row's hour instead.
inline constexpr Statistic kHourOfTime = Statistic::kMin;

// The summary rows of some consecutive blocks of records. No row has records of two blocks.
struct SummaryChunk {
  struct OfColumn {
    // For each block, whether the records of any row differ in this column. Empty if none do.
    std::vector<uint8_t> varies;
    // By Statistic. If the column never varies there is only kFirst, from which the others follow.
    std::vector<Location> statistics;
    double rest_scale = 1;  // kSumRest is stored times this power of two, which mostly makes it an integer.
  };

  uint32_t begin_of(size_t block) const { return block == 0 ? 0 : ends[block - 1]; }

  uint32_t first_block = 0;    // Counted through all the component's pages.
  std::vector<uint32_t> ends;  // Where each block's rows end. A block without rows is not summarized.
  std::vector<OfColumn> columns;
};

struct SummaryIndex {
  size_t memory_bytes() const;

  std::vector<Type> types;   // Of the records.
  uint32_t blocks = 0;       // Of records, in the whole component,
  uint32_t page_blocks = 0;  // and in each page but the last.
  std::vector<SummaryChunk> chunks;
};

// The statistic that is subtracted from this one before it is stored, if its column varies.
std::optional<Statistic> base_of(Statistic statistic, Type column, bool is_time);
// `values` plus `base` times `sign`, wrapping around. A NULL stays.
Column shifted(const Column& values, const Column& base, int sign);
Column scaled(const Column& doubles, double factor);

// A statistic of rows whose records all have the same value. A sum is NULL if it does not fit its type.
Column statistic_of_repeats(Statistic statistic, const Column& values, const std::function<Column()>& counts);
// As kSum has them.
Column narrow_sums(std::span<const Int128> sums, Type type);

}  // namespace millrace::lsm
