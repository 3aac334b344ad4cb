#include "window/merging/removals.h"

#include <spdlog/spdlog.h>

#include "column/flags.h"
#include "window/definition/listed_groups.h"
#include "window/panes/removal.h"

namespace millrace::window {
namespace {

// A leader that has been replaced has taken its snapshots with it, so waiting is of no use.
constexpr Duration kPatience = 100ms;
// Looking for a few groups among more records than this, in each partition, takes about a second.
constexpr uint64_t kSearchedRecordsMax = uint64_t{1} << 25;
// A search is a pane set of its own, which each leader compiles. That takes as much as listing so many
// values.
constexpr size_t kValuesPerSearch = 16;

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

// One scan for the cells that some removals of a set have lost.
struct Search {
  size_t set = 0;  // Its place in the pull.
  SharedPaneSet whole;
  TimeRange range;               // From the first of their stretches to the last.
  std::vector<size_t> removals;  // Their places among the set's.
  std::vector<Batch> keys;
  SharedPaneSet narrowed;  // Null if it would take too much memory.
};

bool has_lost_cells(const Removal& removal) { return removal.lost.rows > 0; }

// Adds about `count_max` searches. Stretches that touch share one, and then those with the least between
// them.
void add_searches(size_t set, const SharedPaneSet& whole, std::span<const Removal> removals, size_t count_max,
                  std::vector<Search>& searches) {
  const Rows lost = rows_where(removals.size(), [&](size_t i) { return has_lost_cells(removals[i]); });
  const auto gap_before = [&](size_t i) {
    const Timestamp from = removals[lost[i - 1]].stretch.end;
    const Timestamp to = removals[lost[i]].stretch.begin;
    // A scan's panes end only at the set's edges.
    const bool are_edges = whole->between_edges(from).begin == from && whole->between_edges(to).begin == to;
    return are_edges ? to - from : Duration::max();
  };
  std::vector<Duration> gaps;
  for (size_t i = 1; i < lost.size(); ++i) gaps.push_back(gap_before(i));
  std::ranges::sort(gaps, std::greater());
  const Duration bridged_max = count_max <= gaps.size() ? gaps[count_max - 1] : 0us;
  for (size_t i = 0; i < lost.size(); ++i) {
    const Removal& removal = removals[lost[i]];
    if (i == 0 || gap_before(i) == Duration::max() || gap_before(i) > bridged_max)
      searches.push_back({.set = set, .whole = whole, .range = removal.stretch});
    searches.back().range.end = removal.stretch.end;
    searches.back().removals.push_back(lost[i]);
    searches.back().keys.push_back(removal.lost);
  }
}

// Half of `values_max` is for the searches themselves, however many stretches have lost cells.
std::vector<Search> searches_for(const Pull& asked, const Pulled& pulled, size_t values_max) {
  const auto sets = static_cast<size_t>(std::ranges::count_if(pulled.sets, [](const PanesFound& found) {
    return std::ranges::any_of(found.changes.removals, has_lost_cells);
  }));
  std::vector<Search> searches;
  for (size_t set = 0; set < pulled.sets.size() && sets > 0; ++set) {
    add_searches(set, asked.sets[set].set, pulled.sets[set].changes.removals,
                 std::max<size_t>(1, values_max / 2 / kValuesPerSearch / sets), searches);
  }
  return searches;
}

// Not for the event loop.
void narrow(std::span<Search> searches, size_t values_left) {
  for (Search& search : searches) {
    KeyValues values;
    const auto cost = [&] { return kValuesPerSearch + values.count(); };
    const auto fits = [&](const Batch& keys) {
      if (keys.rows > values_left) return false;
      values.add(keys);
      return cost() <= values_left;
    };
    if (!std::ranges::all_of(search.keys, fits)) continue;
    values_left -= cost();
    search.narrowed = values.narrow(*search.whole);
  }
}

// What each of the searches finds in the snapshots that gave `pulled`. Throws if they cannot be read.
Task<std::vector<PanesFound>> run(const Context& context, const Pull& asked, const Pulled& pulled,
                                  const std::vector<Search>& searches) {
  Pull again{asked.terms};
  again.terms.purpose = PullTerms::Purpose::kOnce;
  again.terms.level.confirmed = false;
  again.terms.age_max = {};
  again.terms.is_for_stragglers = false;
  for (const Search& search : searches) {
    const Pull::Set& set = asked.sets[search.set];
    again.terms.as_of = pulled.sets[search.set].changes.positions;
    if (search.range.end > set.held.range.end && !pulled.cut.empty()) again.terms.at = pulled.cut;
    again.sets.push_back({.set = search.narrowed,
                          .range = search.range,
                          .is_unprivileged = set.is_unprivileged,
                          .part = set.part});
    // A gatherer that has yet to activate layout 9 passes on no part, and all the groups come.
    if (set.part) again.terms.shard = {};
    for (const Batch& keys : search.keys)
      context.runtime.metrics()["window_cells_read_again_total"] += keys.rows;
  }
  Pulled answer =
      co_await pull(context, again, context.router.table(asked.terms.table)->partition_ids(), kPatience);
  std::vector<PanesFound> found(searches.size(), {.is_too_much = true});
  for (size_t i = 0; i < found.size() && answer.missing.empty() && answer.is_consistent; ++i) {
    const Pull::Set& one = again.sets[i];
    if (one.set->whole_from(answer.cutoff) > one.range.begin) continue;
    found[i] = std::move(answer.sets[i]);
    // More groups do no harm, but other shares' values would.
    if (!one.part || !one.part->is_by_value) continue;
    found[i].panes =
        co_await offload(context.runtime, asked.terms.priority, [one, panes = found[i].panes] mutable {
          for (PackedPane& pane : panes) pane = part_of(one.set->def, std::move(pane), *one.part);
          return std::move(panes);
        });
  }
  co_return found;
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
  const size_t partitions = context.router.table(asked.terms.table)->partition_ids().size();
  for (PanesFound& found : pulled.sets) {
    if (!asked.terms.is_apart && records_to_search(found.changes) > kSearchedRecordsMax * partitions)
      found = {.is_too_much = true, .is_slow = true};
  }
  const size_t values_max = listed_values_max(context.runtime.memory());
  std::vector<Search> searches = searches_for(asked, pulled, values_max);
  if (searches.empty()) co_return;

  std::vector<PanesFound> found;
  try {
    searches = co_await offload(context.runtime, asked.terms.priority, [searches, values_max] mutable {
      narrow(searches, values_max);
      std::erase_if(searches, [](const Search& search) { return !search.narrowed; });
      return std::move(searches);
    });
    if (!searches.empty()) found = co_await run(context, asked, pulled, searches);
  } catch (const Error& error) {
    spdlog::debug("cells could not be read again, so their panes will be: {}", error.message());
  }
  std::set<std::pair<size_t, size_t>> settled;
  for (size_t i = 0; i < found.size(); ++i) {
    if (!is_whole(found[i])) continue;
    for (const size_t place : searches[i].removals) {
      Removal& removal = pulled.sets[searches[i].set].changes.removals[place];
      removal.read_again = starting_in(found[i].panes, removal.stretch);
      settled.emplace(searches[i].set, place);
    }
  }
  for (size_t set = 0; set < pulled.sets.size(); ++set) {
    PanesFound& one = pulled.sets[set];
    for (size_t place = 0; Removal& removal : std::exchange(one.changes.removals, {})) {
      if (settled.contains({set, place++}) || !has_lost_cells(removal)) {
        one.changes.removals.push_back(std::move(removal));
      } else {
        give_up(asked.sets[set], removal.stretch, one);
      }
    }
  }
}

}  // namespace millrace::window
