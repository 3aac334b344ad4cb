#include "window/merging/kept_cuts.h"

namespace millrace::window {
namespace {

// They need last only from a reader's first request to its second.
constexpr size_t kCutsMax = 8;
// Of the views' memory, for one set.
constexpr size_t kMemoryShare = 16;

}  // namespace

void KeptCuts::note(const PaneSnapshot& holding, Timestamp cutoff) {
  if (!holding.can_change_shard && !holding.joins_in_shards) return;
  if (!kept_.empty()) kept_.back().own_bytes = bytes_only_in(*kept_.back().holding.panes, *holding.panes);
  if (!holding.awaits_rereading && std::exchange(last_, holding.cut()) != last_) {
    // With the same changes, the later cut agrees with whatever the earlier would.
    if (!kept_.empty() && have_same_counts(kept_.back().holding.changes.positions, holding.changes.positions))
      kept_.pop_back();
    kept_.push_back({holding});
  }

  size_t bytes = 0;
  for (const Kept& one : kept_) bytes += one.own_bytes;
  const ViewMemory& memory = *context_.memory;
  const size_t bytes_max = memory.is_short() ? 0 : memory.limit_bytes / kMemoryShare;
  const Timestamp whole_from = holding.panes->set->whole_from(cutoff);
  while (!kept_.empty() &&
         (kept_.size() > kCutsMax || bytes > bytes_max || kept_.front().holding.sealed.begin < whole_from)) {
    bytes -= kept_.front().own_bytes;
    kept_.pop_front();
  }
  charge_.set(bytes);
}

void KeptCuts::clear() {
  if (kept_.empty()) return;
  kept_.clear();
  charge_.set(0);
}

const PaneSnapshot* KeptCuts::find(CutName least) const {
  const auto found =
      std::ranges::find_if(kept_, [&](const Kept& one) { return one.holding.cut().covers(least); });
  return found == kept_.end() ? nullptr : &found->holding;
}

}  // namespace millrace::window
