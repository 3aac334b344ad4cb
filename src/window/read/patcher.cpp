#include "window/read/patcher.h"

#include <deque>

#include "base/stoppable.h"
#include "window/definition/listed_groups.h"
#include "window/read/recomputation.h"
#include "window/sharing/sharing.h"

namespace millrace::window {
namespace {

constexpr size_t kWindowsAtOnce = 256;

// Those of a paged window that are of the groups in `keys`.
Task<WindowResult> rows_of(const Context& context, SharedView view, SharedWindowVersion window_version,
                           Batch keys) {
  std::vector<WindowResult> parts;
  for (SavedPageReader pages(context, view, window_version); pages.has_more();) {
    WindowResult all = co_await pages.next();
    parts.push_back(co_await offload(context.runtime, Priority::kScan, [part = std::move(all), keys] {
      const Rows own = rows_among(part.keys, keys);
      return WindowResult{part.window, part.status, part.rows.take(own), part.keys.take(own)};
    }));
  }
  co_return co_await offload(context.runtime, Priority::kScan,
                             [parts = std::move(parts)] { return united(parts); });
}

}  // namespace

struct Patcher::Touched {
  void apply_changes(const View& view, uint32_t changes_after);
  // `added_since` and `removed_since` are the later changes that `stored` has.
  void take_stored(const View& view, const GroupStates& stored, const GroupStates& added_since,
                   const GroupStates& removed_since, uint32_t last);
  void make_patch(const View& view);

  TimeRange window;
  GroupStates added;
  GroupStates removed;
  Batch keys;  // Of both.

  bool needs_computing = false;
  std::optional<SavedWindow> saved;  // Nothing if it needs no patch.
  WindowResult before;               // Its rows of those groups, and perhaps of others.

  GroupStates after;       // Of the groups that still have records.
  Batch to_read;           // The keys of the groups that this lacks so far.
  bool can_undo = false;   // Whether changes after the patch's own may be taken out of what is read.
  bool is_undone = false;  // They have been.
  uint32_t counted_through = 0;
  Batch patch;
};

void Patcher::Touched::apply_changes(const View& view, uint32_t changes_after) {
  const Rows own = rows_among(before.keys, keys);
  before.keys = before.keys.take(own);
  before.rows = before.rows.take(own);
  to_read = keys;
  if (saved->head.counted_through > changes_after) return;

  GroupStates base{before.keys, {.rows = own.size()}};
  ViewPlan plan = view.plan;
  for (const uint32_t output : own.empty() ? Rows() : show_states(plan))
    base.states.columns.push_back(before.rows.columns[output]);
  after = adjusted(plan, base, added, removed).groups;
  // A group that HAVING left out may have records.
  if (view.having) after = after.take(rows_among(after.keys, base.keys));
  // One that has lost records but has no saved row may have been blanked by an erasure.
  after = after.take(rows_not_among(after.keys, removed.keys.take(rows_not_among(removed.keys, base.keys))));
  to_read = keys.take(rows_not_among(keys, after.keys));
}

void Patcher::Touched::take_stored(const View& view, const GroupStates& stored,
                                   const GroupStates& added_since, const GroupStates& removed_since,
                                   uint32_t last) {
  const auto own = [&](const GroupStates& all) { return all.take(rows_among(all.keys, to_read)); };
  GroupStates found = own(stored);
  std::optional<Adjusted> undone;
  if (can_undo) undone = adjusted(view.plan, found, own(removed_since), own(added_since));
  if (undone && undone->unknown.rows == 0) {
    found = std::move(undone->groups);
    is_undone = true;
  } else {
    counted_through = std::max(counted_through, last);
  }
  after = concatenated(after, found);
}

void Patcher::Touched::make_patch(const View& view) {
  const SavedLayout layout(view.plan);
  const WindowResult result = result_of(view, window, after);
  patch = layout.newest(std::array{layout.removals_of(before.keys), layout.rows_of(result)});
}

Patcher::Patcher(const Context& context, SharedView view, partition::TableId saved_in,
                 const CollectedChanges& changes, const partition::ClockState& marks, ReadDemands of_source,
                 uint32_t fence)
    : context_(context),
      view_(std::move(view)),
      saved_in_(saved_in),
      changes_(changes),
      marks_(marks),
      of_source_(std::move(of_source)),
      fence_(fence),
      reader_(context, view_, false) {}

Task<> Patcher::for_each(Work work, std::function<void(Touched&)> step) const {
  co_await offload_stoppable(context_.runtime, Priority::kScan, [work, step = std::move(step)] {
    for (Touched& touched : *work) {
      try {
        if (touched.saved && !touched.needs_computing) step(touched);
      } catch (const Error&) {
        touched.needs_computing = true;  // Which finds the error that readers would.
      }
    }
    return true;
  });
}

Task<Patcher::Stretch> Patcher::patch_some(TimeRange ends) {
  const Work work = co_await find_touched(ends);
  if (work->empty()) co_return {.rest = {ends.end, ends.end}};
  co_await load_saved(work);
  co_await for_each(work, [view = view_, after = changes_.after()](Touched& touched) {
    touched.apply_changes(*view, after);
  });
  if (is_held_) co_await leave_to_mergers(work);
  co_await (view_->is_stacked() ? read_source_again(work) : read_again(work));
  co_await give_up_if_records_moved(work);
  co_await for_each(work, [view = view_](Touched& touched) { touched.make_patch(*view); });
  Stretch stretch{.rest = {work->back().window.end + 1us, ends.end}};
  for (Touched& touched : *work) {
    if (touched.needs_computing) {
      to_compute_.add_windows({touched.window.end, touched.window.end + 1us}, view_->windows);
    } else if (touched.saved) {
      stretch.patches.push_back(
          {std::move(*touched.saved), std::move(touched.patch), touched.counted_through});
    }
  }
  co_return stretch;
}

Task<Patcher::Work> Patcher::find_touched(TimeRange ends) {
  if (!changes_.set()) co_return std::make_shared<std::vector<Touched>>();
  if (!sweepers_) {
    sweepers_ = co_await offload(context_.runtime, Priority::kScan,
                                 [view = changes_.states_view(), set = changes_.set(),
                                  added = changes_.added(), removed = changes_.removed()] {
                                   const auto both = std::make_shared<std::vector<StateSweeper>>();
                                   both->emplace_back(view, set, added);
                                   both->emplace_back(view, set, removed);
                                   return both;
                                 });
  }
  const size_t rows_max = std::min(Patch::kRowsMax, listed_values_max(context_.runtime.memory()));
  co_return co_await offload(
      context_.runtime, Priority::kScan, [sweepers = sweepers_, ends, rows_max]() mutable {
        const auto work = std::make_shared<std::vector<Touched>>();
        for (size_t groups = 0; work->size() < kWindowsAtOnce && groups < rows_max / 4;) {
          TimeRange window{kEndOfTime, kEndOfTime};
          for (const StateSweeper& sweeper : *sweepers)
            window = std::min(window, sweeper.first_in(ends).value_or(window));
          if (is_empty(window)) break;
          ends.begin = window.end + 1us;
          Touched& touched = work->emplace_back(window);
          try {
            touched.added = sweepers->front().states_in(window);
            touched.removed = sweepers->back().states_in(window);
            touched.keys = distinct_keys(std::array{touched.added.keys, touched.removed.keys});
            touched.needs_computing = touched.keys.rows > rows_max;
          } catch (const Error&) {
            touched.needs_computing = true;
          }
          groups += touched.keys.rows;
        }
        return work;
      });
}

Task<> Patcher::load_saved(Work work) {
  std::map<Timestamp, Touched*> wanted;
  std::vector<Batch> keys;
  for (Touched& touched : *work) {
    if (touched.needs_computing) continue;
    wanted[touched.window.end] = &touched;
    keys.push_back(touched.keys);
  }
  if (wanted.empty()) co_return;
  const GroupTerms groups = co_await offload(context_.runtime, Priority::kScan, [keys = std::move(keys)] {
    return terms_passing(distinct_keys(keys));
  });
  const uint32_t restated = changes_.through();
  for (TimeRange ends{wanted.begin()->first, wanted.rbegin()->first + 1us}; !is_empty(ends);) {
    SavedReader::Stretch stretch = co_await reader_.list(saved_in_, ends, fence_);
    std::vector<SavedWindow> windows;
    std::vector<Touched*> theirs;
    for (SavedWindow& window : stretch.windows) {
      const auto found = wanted.extract(window.record.window_end);
      if (!found || window.record.restated() >= restated) continue;
      Touched& touched = *found.mapped();
      touched.needs_computing = window.record.is_old() || window.head.error;
      if (touched.needs_computing || touched.keys.rows == 0) continue;
      touched.can_undo = !changes_.has_pending() && window.head.counted_through <= restated;
      touched.counted_through = std::max(window.head.counted_through, restated);
      theirs.push_back(&touched);
      windows.push_back(std::move(window));
    }
    const std::vector<SharedWindowVersion> loaded = co_await reader_.load(saved_in_, windows, groups);
    for (size_t i = 0; i < theirs.size(); ++i) {
      theirs[i]->needs_computing = loaded.empty();
      if (loaded.empty()) continue;
      theirs[i]->saved = std::move(windows[i]);
      theirs[i]->before = loaded[i]->result;
      if (loaded[i]->is_paged())
        theirs[i]->before = co_await rows_of(context_, view_, loaded[i], theirs[i]->keys);
    }
    ends = intersection(stretch.rest, {.begin = reader_.cutoff()});
  }
  // These had no records before.
  for (const auto& [end, touched] : wanted) touched->needs_computing = touched->keys.rows > 0;
}

// Such a patch would have all the rows written anew too.
Task<> Patcher::leave_to_mergers(Work work) {
  for (Touched& touched : *work) {
    if (touched.saved && !touched.needs_computing &&
        touched.to_read.rows > touched.saved->head.rows.count / 2)
      touched.needs_computing = co_await is_held_(touched.window);
  }
}

Task<> Patcher::read_again(Work work) {
  std::optional<TimeRange> range;
  std::vector<Batch> keys;
  for (const Touched& touched : *work) {
    if (touched.needs_computing || touched.to_read.rows == 0) continue;
    widen(range, touched.window);
    keys.push_back(touched.to_read);
    context_.runtime.metrics()["window_groups_read_again_total"] +=
        static_cast<int64_t>(touched.to_read.rows);
  }
  if (!range) co_return;
  const auto [narrow, set] =
      co_await offload(context_.runtime, Priority::kScan,
                       [view = view_, table = context_.router.table(view_->table()), keys = std::move(keys)] {
                         const SharedView states =
                             only_states(*narrowed(view, terms_passing(distinct_keys(keys)), *table), *table);
                         return std::pair(states, unshared(states));
                       });
  const uint32_t restated = changes_.through();
  std::vector<PanesFound> found = co_await pull_changes(
      context_, set, *range,
      {std::nullopt, ChangesWanted{restated}, ChangesWanted{.after = restated, .removed = true}}, marks_,
      of_source_.pin.get());
  const bool is_too_much = std::ranges::any_of(found, &PanesFound::is_too_much);
  const auto sweepers = std::make_shared<std::vector<StateSweeper>>();
  co_await for_each(
      work, [view = view_, narrow, set, found = std::move(found), is_too_much, sweepers](Touched& touched) {
        if (touched.to_read.rows == 0) return;
        touched.needs_computing = is_too_much;
        if (is_too_much) return;
        while (sweepers->size() < found.size())
          sweepers->emplace_back(narrow, set, found[sweepers->size()].panes);
        const TimeRange window = touched.window;
        for (const PanesFound& some : found) touched.can_undo &= !some.changes.marked.overlaps(window);
        touched.take_stored(*view, (*sweepers)[0].states_in(window), (*sweepers)[1].states_in(window),
                            (*sweepers)[2].states_in(window), found[1].changes.last);
      });
}

// Windows that touch each other are read together, since each read has to go through all the views below.
Task<> Patcher::read_source_again(Work work) {
  std::deque<Touched*> unread;
  std::vector<Batch> keys;
  for (Touched& touched : *work) {
    if (touched.needs_computing || touched.to_read.rows == 0) continue;
    unread.push_back(&touched);
    keys.push_back(touched.to_read);
    context_.runtime.metrics()["window_groups_read_again_total"] +=
        static_cast<int64_t>(touched.to_read.rows);
  }
  if (unread.empty()) co_return;
  const SharedView narrow = co_await offload(
      context_.runtime, Priority::kScan,
      [view = view_, table = context_.router.table(view_->table()), keys = std::move(keys)] {
        return only_states(*narrowed(view, terms_passing(distinct_keys(keys)), *table), *table);
      });
  const auto are_apart = [](const Touched* a, const Touched* b) { return a->window.end < b->window.begin; };
  for (std::optional<Recomputation> recomputation; !unread.empty();) {
    if (!recomputation)
      recomputation.emplace(context_, narrow, Recomputation::Options{.of_source = of_source_});
    const auto gap = std::ranges::adjacent_find(unread, are_apart);
    const Timestamp first = unread.front()->window.end;
    const TimeRange ends{first, (gap == unread.end() ? unread.back() : *gap)->window.end + 1us};
    const auto lacks_first = [first](const Chunk& chunk) { return chunk.rest.contains(first); };
    Chunk chunk = co_await recomputation->take(ends, marks_);
    // If a dimension has changed meanwhile, it reads the source at a pinned moment the second time.
    if (lacks_first(chunk)) chunk = co_await recomputation->take(chunk.rest, marks_);
    if (lacks_first(chunk)) {
      unread.front()->needs_computing = true;
      unread.pop_front();
      recomputation.reset();
      continue;
    }
    const Timestamp read_before = is_empty(chunk.rest) ? ends.end : chunk.rest.begin;
    for (; !unread.empty() && unread.front()->window.end < read_before; unread.pop_front()) {
      Touched& touched = *unread.front();
      const auto found = std::ranges::find(chunk.results, touched.window.end,
                                           [](const WindowResult& result) { return result.window.end; });
      if (found == chunk.results.end()) continue;
      touched.needs_computing = found->error.has_value();
      if (touched.needs_computing || found->keys.rows == 0) continue;
      touched.after =
          co_await offload(context_.runtime, Priority::kScan, [result = *found, wanted = touched.to_read] {
            return GroupStates{result.keys, result.rows}.take(rows_among(result.keys, wanted));
          });
    }
    if (read_before == ends.end) recomputation.reset();
  }
}

// The groups that were read again are of a later moment than the others. A record that has gone from the ones
// to the others in between would count twice, or not at all.
Task<> Patcher::give_up_if_records_moved(Work work) {
  std::vector<TimeRange> windows;
  for (const Touched& touched : *work) {
    if (!touched.needs_computing && touched.to_read.rows > 0 && !touched.is_undone)
      windows.push_back(touched.window);
  }
  const std::set<TimeRange> moved = co_await changes_.find_later_moves(std::move(windows), marks_);
  for (Touched& touched : *work) touched.needs_computing |= moved.contains(touched.window);
}

}  // namespace millrace::window
