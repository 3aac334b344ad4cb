#include "window/merging/removals.h"

#include <spdlog/spdlog.h>

#include "base/handle.h"
#include "column/flags.h"
#include "window/definition/listed_groups.h"
#include "window/panes/removal.h"

namespace millrace::window {
namespace {

// A leader that has been replaced has taken its snapshots with it, so waiting is of no use.
constexpr Duration kPatience = 100ms;
// An errand that reads more time than this does not share a scan with those that read less.
constexpr Duration kShortErrand = 1min;
// A rejoin reads its time twice, and may then lose cells.
constexpr int kStretchPerRejoinMin = 3;
// A search is a pane set of its own, which each leader compiles. That takes as much as listing so many
// values.
constexpr size_t kValuesPerSearch = 16;

std::vector<PackedPane> starting_in(std::span<const PackedPane> panes, TimeRange range) {
  std::vector<PackedPane> some;
  std::ranges::copy_if(panes, std::back_inserter(some),
                       [&](const PackedPane& pane) { return range.contains(pane.range.begin); });
  return some;
}

bool has_lost_cells(const Removal& removal) { return removal.lost.rows > 0; }

TimeRanges time_to_search(const ChangesFound& changes, Timestamp end = kEndOfTime) {
  TimeRanges time;
  for (const Removal& removal : changes.removals) {
    if (has_lost_cells(removal) && removal.stretch.end <= end) time.add(removal.stretch);
  }
  return time;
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

void give_up_if(const Pull::Set& asked, PanesFound& found, const auto& is_given_up) {
  for (Removal& removal : std::exchange(found.changes.removals, {})) {
    is_given_up(removal) ? give_up(asked, removal.stretch, found)
                         : found.changes.removals.push_back(std::move(removal));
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

// Asks for some time of that set, from the snapshots that gave `pulled`.
Pull::Set& ask_again(const Pull& asked, const Pulled& pulled, size_t place, TimeRange range, Pull& again) {
  const Pull::Set& set = asked.sets[place];
  again.terms.as_of = pulled.sets[place].changes.positions;
  if (range.end > set.held.range.end && !pulled.cut.empty()) again.terms.at = pulled.cut;
  return again.sets.emplace_back(Pull::Set{.set = set.set,
                                           .range = range,
                                           .is_unprivileged = set.is_unprivileged,
                                           .part = set.part.value_or(asked.terms.shard)});
}

// It names no shard, since a set that is compiled for one shares no task with others.
Pull pull_for(Errand errand, const PullTerms& asked) {
  const bool is_history = asked.priority == Priority::kScan;
  Pull again{{.table = asked.table,
              .purpose = PullTerms::Purpose::kOnce,
              .level = asked.level,
              .priority = is_history       ? Priority::kScan
                          : errand.is_long ? Priority::kRevision
                                           : Priority::kPane,
              .is_apart = asked.is_apart,
              .last_loss = asked.last_loss,
              .is_overdue = !is_history}};
  again.terms.level.confirmed = false;
  return again;
}

// A set that could not be read is too much.
Task<std::vector<PanesFound>> read(const Context& context, const Pull& again) {
  std::vector<PanesFound> found(again.sets.size(), {.is_too_much = true});
  try {
    Pulled answer =
        co_await pull(context, again, context.router.table(again.terms.table)->partition_ids(), kPatience);
    for (size_t i = 0; i < found.size() && answer.missing.empty() && answer.is_consistent; ++i) {
      const Pull::Set& one = again.sets[i];
      const bool is_understood = !one.changes || answer.sets[i].open.partitions == answer.partitions;
      if (is_understood && one.set->whole_from(answer.cutoff) <= one.range.begin)
        found[i] = std::move(answer.sets[i]);
    }
  } catch (const Error& error) {
    spdlog::debug("a part of some panes could not be read again, so all of them will be: {}",
                  error.message());
  }
  co_return found;
}

Task<> read_rejoined(const Context& context, const Pull& asked, Pulled& pulled, Pull again) {
  std::vector<size_t> places;
  for (size_t place = 0; place < asked.sets.size(); ++place) {
    for (const TimeRange time : std::exchange(pulled.sets[place].changes.rejoined, {}).list) {
      places.push_back(place);
      for (const bool removed : {true, false}) {
        Pull::Set& side = ask_again(asked, pulled, place, time, again);
        side.held.positions = asked.sets[place].held.positions;
        side.changes = {.removed = removed, .is_of_rejoined = true};
      }
    }
  }
  const std::vector<PanesFound> found = co_await read(context, again);
  for (size_t i = 0; i < places.size(); ++i) {
    const Pull::Set& set = asked.sets[places[i]];
    ChangesFound& changes = pulled.sets[places[i]].changes;
    const std::span sides(&found[2 * i], 2);
    if (!std::ranges::all_of(
            sides, [](const PanesFound& side) { return is_whole(side) && side.changes.marked.empty(); })) {
      changes.marked.add(widened_to_edges(*set.set, again.sets[2 * i].range));
      continue;
    }
    std::ranges::copy(sides[0].panes, std::back_inserter(changes.removed));
    std::ranges::copy(sides[1].panes, std::back_inserter(changes.deltas));
    ++context.runtime.metrics()["window_panes_rejoined_total"];
  }
}

// No fewer than its searches will list.
size_t values_to_list(const Pulled& pulled) {
  size_t values = 0;
  for (const PanesFound& found : pulled.sets) {
    for (const Removal& removal : found.changes.removals | std::views::filter(has_lost_cells))
      values += 2 * kValuesPerSearch + removal.lost.rows * std::max<size_t>(removal.lost.columns.size(), 1);
  }
  return values;
}

Task<> read_lost_cells(const Context& context, const Pull& asked, Pulled& pulled, Pull again,
                       size_t values_max) {
  const Priority priority = again.terms.priority;
  const std::vector<Search> searches = co_await offload(
      context.runtime, priority, [searches = searches_for(asked, pulled, values_max), values_max] mutable {
        narrow(searches, values_max);
        std::erase_if(searches, [](const Search& search) { return !search.narrowed; });
        return std::move(searches);
      });
  for (const Search& search : searches) {
    ask_again(asked, pulled, search.set, search.range, again).set = search.narrowed;
    for (const Batch& keys : search.keys)
      context.runtime.metrics()["window_cells_read_again_total"] += keys.rows;
  }
  std::vector<PanesFound> found;
  if (!searches.empty()) found = co_await read(context, again);

  std::set<std::pair<size_t, size_t>> settled;
  for (size_t i = 0; i < found.size(); ++i) {
    if (!is_whole(found[i])) continue;
    // A gatherer that has yet to activate layout 9 passes on no part, and all the groups come. More groups do
    // no harm, but other shares' values would.
    if (const Pull::Set& one = again.sets[i]; one.part->is_by_value) {
      found[i].panes = co_await offload(context.runtime, priority, [one, panes = found[i].panes] mutable {
        for (PackedPane& pane : panes) pane = part_of(one.set->def, std::move(pane), *one.part);
        return std::move(panes);
      });
    }
    for (const size_t place : searches[i].removals) {
      Removal& removal = pulled.sets[searches[i].set].changes.removals[place];
      removal.read_again = starting_in(found[i].panes, removal.stretch);
      settled.emplace(searches[i].set, place);
    }
  }
  for (size_t set = 0; set < pulled.sets.size(); ++set) {
    size_t place = 0;
    give_up_if(asked.sets[set], pulled.sets[set], [&](const Removal& removal) {
      return !settled.contains({set, place++}) && has_lost_cells(removal);
    });
  }
}

}  // namespace

void plan_rejoins(const Pull::Set& asked, PanesFound& found) {
  ChangesFound& changes = found.changes;
  TimeRanges rest = std::exchange(changes.rejoined, {});
  for (const TimeRange range : auto(rest.list)) {
    // Only the stretches at its ends can have other time.
    for (const Timestamp time : {range.begin, range.end - 1us}) {
      const TimeRange stretch = intersection(asked.set->between_edges(time), asked.held.range);
      const TimeRanges some = rest.within(stretch);
      if (some.empty() || changes.marked.overlaps(stretch) ||
          kStretchPerRejoinMin * length_of(some) > stretch.end - stretch.begin)
        continue;
      changes.rejoined.add(hull(some.list.front(), some.list.back()));
      rest.remove(stretch);
    }
  }
  for (const TimeRange range : rest.list) changes.marked.add(widened_to_edges(*asked.set, range));
}

void plan_removals(const MergedPanes& panes, const Pull::Set& asked, bool is_busy, PanesFound& found) {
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

  // A final that is soon due waits for no long search of history. As with stale time, that is dropped
  // instead.
  const Timestamp sealed = asked.held.range.end;
  if (!is_busy || is_empty(asked.held.range) || asked.set->between_edges(sealed).end > sealed + kShortErrand)
    return;
  const Timestamp needed_from = asked.set->needed_from(sealed);
  if (length_of(time_to_search(changes, needed_from)) > kShortErrand) {
    give_up_if(asked, found, [&](const Removal& removal) {
      return has_lost_cells(removal) && removal.stretch.end <= needed_from;
    });
  }
}

std::optional<Errand> errand_for(const PanesFound& found) {
  const ChangesFound& changes = found.changes;
  if (!changes.rejoined.empty())
    return {{Errand::Kind::kRejoin, 2 * length_of(changes.rejoined) > kShortErrand}};
  const TimeRanges time = time_to_search(changes);
  if (time.empty()) return std::nullopt;
  return {{Errand::Kind::kSearch, length_of(time) > kShortErrand}};
}

Task<> Errands::run(Errand errand, const Pull& asked, Pulled& pulled) {
  Pull again = pull_for(errand, asked.terms);
  if (errand.kind == Errand::Kind::kRejoin)
    co_return co_await read_rejoined(context_, asked, pulled, std::move(again));
  // A long search leaves some for those that come meanwhile.
  const size_t left = listed_values_max(context_.runtime.memory()) - listed_values_;
  const size_t values = std::min(values_to_list(pulled), errand.is_long ? left / 4 * 3 : left);
  listed_values_ += values;
  const std::shared_ptr<void> listed = on_release([this, values] { listed_values_ -= values; });
  co_await read_lost_cells(context_, asked, pulled, std::move(again), values);
}

}  // namespace millrace::window
