#include "window/source/sliced_reads.h"

#include "window/source/deltas.h"

namespace millrace::window {

void SlicedReads::keep(uint64_t read, std::span<const partition::Snapshot> views) {
  // The reader waits for the slowest leader, and assembles the slice.
  constexpr Duration kKeptFor = 10s;
  for (const partition::Snapshot& view : views) {
    const std::pair key(read, view.partition);
    kept_.insert_or_assign(key,
                           Kept{view, runtime_.after(kKeptFor, [this, key] { kept_.erase(auto(key)); })});
  }
}

bool SlicedReads::go_back(const PullPanes& request, std::span<partition::Snapshot> views) const {
  const PullTerms& terms = request.terms;
  for (partition::Snapshot& view : views) {
    const auto found = kept_.find({terms.sliced_read, view.partition});
    if (found != kept_.end()) view = found->second.view;
    if (!terms.as_of || request.sets.empty()) continue;
    // Moves of open records are not counted, so any of them may have come after the first answer.
    const TimeRange open = intersection(request.sets[0].range, {.begin = terms.level.sealed_through});
    if (found == kept_.end() && !is_empty(open) &&
        (view.records.last_tombstone(open) > 0 ||
         (terms.level.joins && view.last_dimension_change(open) > 0)))
      return false;
    const auto known = terms.as_of->find(view.partition);
    const ChangePosition first = known == terms.as_of->end() ? ChangePosition() : known->second;
    if (view.header.change_count != first.count &&
        moved_after(first.restated, {&view, 1}).overlaps(request.sets[0].range))
      return false;
  }
  return true;
}

}  // namespace millrace::window
