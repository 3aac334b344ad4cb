// How many shards a pane set needs.
//
// Each part of a set costs every leader and gatherer some microseconds for each pane, and each of its windows
// is one more piece to wait for. So a set begins on one shard, and is widened only once its parts are large.
// It never narrows again: that would join panes that stand at different cuts.
//
// Parts have whole groups, which is no help if a few groups have millions of distinct values. Such a set is
// divided by those values instead.
#pragma once

#include "window/merging/merged_panes.h"

namespace millrace::window {

// Whether its only states that list values are counts of distinct ones, and it has such a state.
bool can_be_divided_by_value(const PaneSetDef& def);

// What one part costs its merger.
struct PartLoad {
  // `sums_bytes` are those of its publisher. `slice_bytes` is what comes for it in each kReadStep.
  static PartLoad of(const PaneSnapshot& holding, size_t sums_bytes, size_t slice_bytes);

  size_t groups = 0;
  size_t cell_bytes = 0;  // The mean, if the set could be divided by value. Otherwise zero.
  size_t slice_bytes = 0;
  size_t memory_bytes = 0;  // Once its longest window is full, and without history.
};

// Of these panes, for each kReadStep that they cover.
size_t bytes_per_slice(std::span<const PackedPane> panes);

struct Width {
  bool operator==(const Width&) const = default;

  uint32_t shards;
  bool is_by_value = false;
};

// It is `width` if that will do, and otherwise at least four times as many shards, so that a set which keeps
// growing is seldom moved. `memory_bytes` is the node's limit for views.
Width width_for(const PartLoad& load, Width width, size_t memory_bytes, const Tuning& tuning);

}  // namespace millrace::window
