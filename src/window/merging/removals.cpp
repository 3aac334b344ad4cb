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

bool is_open(const Pull::Set& asked, Timestamp time) { return asked.open->held_time().contains(time); }

// The panes that lose the removed records of that time together.
TimeRange stretch_at(const Pull::Set& asked, Timestamp time) {
  if (is_open(asked, time)) return intersection(open_pane_at(*asked.set, time), asked.open->held_time());
  return intersection(asked.set->between_edges(time),
                      time < asked.held.range.end ? asked.held.range : asked.range);
}

// Has the stretch read again.
void give_up(const Pull::Set& asked, TimeRange stretch, PanesFound& found) {
  if (is_open(asked, stretch.begin)) {
    found.open.unknown_from = std::min(found.open.unknown_from, stretch.begin);
  } else {
    found.changes.marked.add(asked.set->between_edges(stretch.begin));
  }
}

}  // namespace

void plan_removals(const MergedPanes& panes, const Pull::Set& asked, PanesFound& found) {
  const PaneSnapshot& holding = panes.holding();
  ChangesFound& changes = found.changes;
  std::map<TimeRange, std::vector<PackedPane>> by_stretch;
  for (PackedPane& pane : std::exchange(changes.removed, {}))
    by_stretch[stretch_at(asked, pane.range.begin)].push_back(std::move(pane));

  for (const auto& [stretch, removed] : by_stretch) {
    // Open panes are about to be dropped from there on, with any that this answer adds.
    if (is_open(asked, found.open.unknown_from) && stretch.end > found.open.unknown_from) continue;
    // A seal has overtaken a round for stragglers.
    if (is_open(asked, stretch.begin) && stretch.begin < holding.sealed.end) continue;
    const TimeRange whole = asked.set->between_edges(stretch.begin);
    // Stale and thinned panes may lack the removed records, or the cells that those hid.
    const bool is_exact = is_open(asked, stretch.begin) ||
                          (holding.sealed.end == asked.held.range.end && !changes.marked.overlaps(whole) &&
                           !holding.changes.stale.overlaps(whole) && whole.begin >= holding.thinned_before &&
                           whole.begin >= holding.sealed.begin);
    std::optional<Removal> removal;
    if (is_exact) {
      // Where this answer has the first panes, the store has at most a tail.
      const TimeRange stored = asked.range.contains(stretch.begin) ? OpenTime::kNothing : stretch;
      removal =
          plan_removal(panes.store(), *holding.panes, stretch, removed,
                       {stored, starting_in(found.panes, stretch), starting_in(changes.deltas, stretch)});
    }
    removal ? changes.removals.push_back(std::move(*removal)) : give_up(asked, stretch, found);
  }
}

Task<> read_lost_cells(const Context& context, const Pull& asked, Pulled& pulled) {
  const std::vector<partition::PartitionId> partitions =
      context.router.table(asked.terms.table)->partition_ids();
  Pull again{asked.terms};
  again.terms.purpose = PullTerms::Purpose::kOnce;
  again.terms.level.confirmed = false;
  again.terms.age_max = {};
  again.terms.is_for_stragglers = false;
  std::vector<Batch> keys;
  size_t values_left = listed_values_max(context.runtime.memory());
  for (size_t set = 0; set < pulled.sets.size(); ++set) {
    ChangesFound& changes = pulled.sets[set].changes;
    if (!asked.terms.is_apart && records_to_search(changes) > kSearchedRecordsMax * partitions.size())
      pulled.sets[set] = {.is_too_much = true, .is_slow = true};
    std::erase_if(changes.removals, [&](const Removal& removal) {
      if (removal.lost.rows == 0) return false;
      const size_t values = removal.lost.rows * removal.lost.columns.size();
      if (values > values_left) {
        give_up(asked.sets[set], removal.stretch, pulled.sets[set]);
        return true;
      }
      again.terms.as_of = changes.positions;
      if (removal.stretch.end > asked.sets[set].held.range.end && !pulled.cut.empty())
        again.terms.at = pulled.cut;
      values_left -= values;
      again.sets.push_back({.set = asked.sets[set].set,
                            .range = removal.stretch,
                            .is_unprivileged = asked.sets[set].is_unprivileged,
                            .part = asked.sets[set].part});
      // A gatherer that has yet to activate layout 8 passes on no part, and all the groups come.
      if (asked.sets[set].part) again.terms.shard = {};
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
      if (again.sets[i].set->whole_from(answer.cutoff) <= again.sets[i].range.begin)
        found[i] = std::move(answer.sets[i]);
    }
    // More groups do no harm, but other shares' values would.
    for (size_t i = 0; i < found.size(); ++i) {
      const Pull::Set& one = again.sets[i];
      if (!one.part || !one.part->is_by_value) continue;
      found[i].panes =
          co_await offload(context.runtime, asked.terms.priority, [one, panes = found[i].panes] mutable {
            for (PackedPane& pane : panes) pane = part_of(one.set->def, std::move(pane), *one.part);
            return std::move(panes);
          });
    }
  } catch (const Error& error) {
    found.assign(found.size(), {.is_too_much = true});
    spdlog::debug("cells could not be read again, so their panes will be: {}", error.message());
  }
  auto next = found.begin();
  for (size_t i = 0; i < pulled.sets.size(); ++i) {
    PanesFound& set = pulled.sets[i];
    for (Removal& removal : std::exchange(set.changes.removals, {})) {
      if (removal.lost.rows > 0 && !is_whole(*next++)) {
        give_up(asked.sets[i], removal.stretch, set);
        continue;
      }
      if (removal.lost.rows > 0) removal.read_again = std::move(std::prev(next)->panes);
      set.changes.removals.push_back(std::move(removal));
    }
  }
}

}  // namespace millrace::window
