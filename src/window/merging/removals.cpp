#include "window/merging/removals.h"

#include <spdlog/spdlog.h>

#include "window/definition/listed_groups.h"
#include "window/panes/removal.h"

namespace millrace::window {
namespace {

// A leader that has been replaced has taken its snapshots with it, so waiting is of no use.
constexpr Duration kPatience = 100ms;
// Looking for a few groups among more records than this, in each partition, takes about a second.
constexpr uint64_t kSearchedRecordsMax = uint64_t{1} << 25;

std::vector<PackedPane> starting_in(std::span<const PackedPane> panes, TimeRange range) {
  std::vector<PackedPane> some;
  std::ranges::copy_if(panes, std::back_inserter(some),
                       [&](const PackedPane& pane) { return range.contains(pane.range.begin); });
  return some;
}

uint64_t records_to_search(const ChangesFound& changes) {
  uint64_t records = 0;
  for (const Removal& removal : changes.removals)
    records += removal.lost.rows > 0 ? removal.records_before : 0;
  return records;
}

bool is_whole(const PanesFound& found) {
  return !found.is_too_much && !found.is_suspended &&
         std::ranges::none_of(found.panes, [](const PackedPane& pane) { return pane.error.has_value(); });
}

}  // namespace

void plan_removals(const MergedPanes& panes, const Pull::Set& asked, PanesFound& found) {
  const PaneSnapshot& holding = panes.holding();
  ChangesFound& changes = found.changes;
  std::map<Timestamp, std::vector<PackedPane>> by_stretch;
  for (PackedPane& pane : std::exchange(changes.removed, {}))
    by_stretch[asked.set->between_edges(pane.range.begin).begin].push_back(std::move(pane));

  const bool keeps_open_panes = found.receipts_honoured == asked.receipts.size();
  for (const auto& [begin, removed] : by_stretch) {
    const TimeRange whole = asked.set->between_edges(begin);
    const TimeRange stretch = intersection(whole, {holding.sealed.begin, asked.range.end});
    // Stale and thinned panes may lack the removed records, or the cells that those hid.
    const bool is_exact = holding.sealed.end == asked.range.begin && !changes.marked.overlaps(whole) &&
                          !holding.changes.stale.overlaps(whole) && begin >= holding.thinned_before &&
                          begin >= holding.sealed.begin;
    std::optional<Removal> removal;
    if (is_exact) {
      removal = plan_removal(panes.store(), *holding.panes, stretch, removed,
                             {keeps_open_panes ? stretch : intersection(stretch, {.end = asked.range.begin}),
                              starting_in(found.panes, stretch), starting_in(changes.deltas, stretch)});
    }
    removal ? changes.removals.push_back(std::move(*removal)) : changes.marked.add(whole);
  }
}

Task<> read_lost_cells(const Context& context, const Pull& asked, Pulled& pulled) {
  const std::vector<partition::PartitionId> partitions =
      context.router.table(asked.terms.table)->partition_ids();
  Pull again{asked.terms};
  again.terms.purpose = PullTerms::Purpose::kOnce;
  again.terms.level.confirmed = false;
  std::vector<Batch> keys;
  size_t values_left = listed_values_max(context.runtime.memory());
  for (size_t set = 0; set < pulled.sets.size(); ++set) {
    ChangesFound& changes = pulled.sets[set].changes;
    if (!asked.terms.is_apart && records_to_search(changes) > kSearchedRecordsMax * partitions.size())
      pulled.sets[set] = {.is_too_much = true, .is_slow = true};
    std::erase_if(changes.removals, [&](const Removal& removal) {
      if (removal.lost.rows == 0) return false;
      const size_t values = removal.lost.rows * removal.lost.columns.size();
      // A set that was pulled a second time has other snapshots.
      if (again.terms.as_of.value_or(changes.positions) != changes.positions || values > values_left) {
        changes.marked.add(removal.stretch);
        return true;
      }
      again.terms.as_of = changes.positions;
      values_left -= values;
      again.sets.push_back({asked.sets[set].set, removal.stretch, {}, asked.sets[set].is_unprivileged});
      keys.push_back(removal.lost);
      context.runtime.metrics()["window_cells_read_again_total"] += removal.lost.rows;
      return false;
    });
  }
  if (again.sets.empty()) co_return;

  std::vector<PanesFound> found(again.sets.size(), {.is_too_much = true});
  try {
    again.sets = co_await offload(context.runtime, asked.terms.priority, [sets = again.sets, keys]() mutable {
      for (size_t i = 0; i < sets.size(); ++i) sets[i].set = narrowed_to(*sets[i].set, keys[i]);
      return sets;
    });
    Pulled answer = co_await pull(context, again, partitions, kPatience);
    for (size_t i = 0; i < found.size() && answer.missing.empty() && answer.is_consistent; ++i) {
      if (answer.cutoff <= again.sets[i].range.begin) found[i] = std::move(answer.sets[i]);
    }
  } catch (const Error& error) {
    spdlog::debug("cells could not be read again, so their panes will be: {}", error.message());
  }
  for (auto next = found.begin(); PanesFound& set : pulled.sets) {
    for (Removal& removal : std::exchange(set.changes.removals, {})) {
      if (removal.lost.rows > 0 && !is_whole(*next++)) {
        set.changes.marked.add(removal.stretch);
        continue;
      }
      if (removal.lost.rows > 0) removal.read_again = std::move(std::prev(next)->panes);
      set.changes.removals.push_back(std::move(removal));
    }
  }
}

}  // namespace millrace::window
