#include "window/merging/widths.h"

#include <bit>

#include "expr/value_shares.h"

namespace millrace::window {
namespace {

// Of Tuning::part_bytes_max. A part then takes about 20 ms of each slice, so dozens add up to an even load.
constexpr size_t kSlicesInPart = 16;
// Likewise: so large a cell is nearly all values, and its other states are cheap to keep in every part.
constexpr size_t kCellsInPart = 32 << 10;
// Every share of the values gives a row for each group. Beyond the second number, the set is read again.
constexpr size_t kGroupsToShareMax = 512;
constexpr size_t kSharedGroupsMax = 8192;
constexpr size_t kPartsInMemoryMin = 32;
constexpr uint32_t kGrowthMin = 4;
constexpr double kGrowthMax = 1 << 10;

double share(size_t amount, size_t limit) { return static_cast<double>(amount) / static_cast<double>(limit); }

}  // namespace

bool can_be_divided_by_value(const PaneSetDef& def) {
  return std::ranges::any_of(def.states, expr::counts_distinct) &&
         std::ranges::all_of(def.states, [](const expr::State& state) {
           return expr::counts_distinct(state) || !lists_values(state);
         });
}

PartLoad PartLoad::of(const PaneSnapshot& holding, size_t sums_bytes, size_t slice_bytes) {
  const Panes& panes = *holding.panes;
  const PaneSet& set = *panes.set;
  const Timestamp needed_from = needed_once_sealed(set, holding.sealed.end);
  size_t other_bytes = panes.memory_bytes + sums_bytes;
  size_t packed_bytes = 0;
  size_t cells = 1;
  size_t cells_bytes = 0;
  std::optional<TimeRange> packed;
  for (const SharedPane& pane : panes.list) {
    cells += pane->cell_count();
    cells_bytes += pane->memory_bytes;
    const bool is_history = pane->range.begin < needed_from;
    if (is_history || pane->packed) other_bytes -= pane->memory_bytes;
    if (is_history || !pane->packed) continue;
    packed_bytes += pane->memory_bytes;
    // The panes between two edges will be joined.
    widen(packed, set.between_edges(pane->range.begin));
  }
  const Duration longest = std::ranges::max(set.def.windows, {}, &WindowSpec::size).size;
  const double growth =
      packed ? std::clamp(1.0 * longest / (packed->end - packed->begin), 1.0, kGrowthMax) : 1;
  return {panes.keys.rows, can_be_divided_by_value(set.def) ? cells_bytes / cells : 0, slice_bytes,
          other_bytes + static_cast<size_t>(growth * static_cast<double>(packed_bytes))};
}

size_t bytes_per_slice(std::span<const PackedPane> panes) {
  size_t bytes = 0;
  std::optional<TimeRange> time;
  for (const PackedPane& pane : panes) {
    bytes += pane.cells.size();
    widen(time, pane.range);
  }
  return time ? bytes / std::max<int64_t>((time->end - time->begin) / kReadStep, 1) : 0;
}

Width width_for(const PartLoad& load, Width width, size_t memory_bytes, const Tuning& tuning) {
  if (width.is_by_value && load.groups > std::min(kSharedGroupsMax, 2 * tuning.part_groups_max))
    return {width.shards, false};
  const size_t bytes_max = std::min(tuning.part_bytes_max, memory_bytes / kPartsInMemoryMin);
  const double excess = std::max({width.is_by_value ? 0 : share(load.groups, tuning.part_groups_max),
                                  share(kSlicesInPart * load.slice_bytes, tuning.part_bytes_max),
                                  share(load.memory_bytes, bytes_max)});
  if (excess <= 1) return width;
  const uint32_t growth = std::bit_ceil(static_cast<uint32_t>(std::min(excess, kGrowthMax)) + 1);
  const bool is_mostly_values = load.cell_bytes > tuning.part_bytes_max / kCellsInPart &&
                                load.groups <= std::min(kGroupsToShareMax, tuning.part_groups_max);
  return {width.shards * std::max(growth, kGrowthMin),
          width.shards == 1 ? is_mostly_values : width.is_by_value};
}

}  // namespace millrace::window
