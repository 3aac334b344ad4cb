#include "window/merging/restater.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "base/stoppable.h"
#include "expr/rewrite.h"
#include "window/definition/marks.h"

namespace millrace::window {
namespace {

// Each holds on to panes that the store has let go.
constexpr size_t kVersionsMax = 64;
// Subscribers then read the windows that have changed, or are told their period.
constexpr Duration kJobTimeMax = 15s;

// Whether one group may make the whole window fail.
bool can_fail(const ViewPlan& plan) {
  return (plan.having && expr::can_fail(*plan.having)) ||
         std::ranges::any_of(plan.outputs, [](const expr::Expr& output) { return expr::can_fail(output); });
}

struct Step {
  std::vector<std::pair<size_t, WindowChange>> changes;  // By view.
  std::map<size_t, Timestamp> failed_through;            // Likewise.
  size_t bytes = 0;
  bool has_more = false;
};

Step take_step(ChangeSweep& sweep, const partition::ClockState& marks, uint32_t restated, size_t bytes_max,
               ResultCpuBudget& budget) {
  Step step;
  std::vector<ChangeSweep::Changed> changed;
  step.has_more = sweep.step(changed, budget);
  for (auto& [view, has_rows, before, after] : changed) {
    WindowChange& change = step.changes.emplace_back(view, WindowChange{after.window}).second;
    if (after.error) step.failed_through[view] = after.window.end;
    const size_t bytes = before.rows.memory_bytes() + before.keys.memory_bytes() + after.rows.memory_bytes() +
                         after.keys.memory_bytes();
    if (!has_rows || step.bytes + bytes > bytes_max) continue;
    step.bytes += bytes;
    annotate(after, marks, {});  // It is restated already.
    change.before = encoded(std::move(before), {});
    change.after = encoded(std::move(after), {.restated = restated});
  }
  return step;
}

}  // namespace

Restater::Restater(Shared& shared, size_t bytes_max)
    : shared_(shared),
      bytes_max_(bytes_max),
      last_job_(shared.context.runtime.random()),
      versions_charge_(shared.context),
      job_charge_(shared.context) {}

void Restater::note_edit(const MergedPanes::Applied& applied, Timestamp sealed_through) {
  const auto& [holding, unpatched, is_replaced, wants_thinning] = applied;
  if (is_replaced || (unpatched && versions_.size() == kVersionsMax)) {
    forget_versions(holding);
  } else if (unpatched) {
    if (!versions_.empty()) versions_.back().own_bytes = bytes_only_in(*versions_.back().panes, *unpatched);
    const TimeRange sealed{versions_.empty() ? kBeginningOfTime : versions_.back().sealed.end,
                           sealed_through + 1us};
    versions_.push_back({unpatched, deltas_.size(), std::exchange(given_, {}), sealed});
    std::ranges::copy(holding.panes->last_patch, std::back_inserter(deltas_));
  }
  if (is_in_doubt_) {
    exact_after_ = std::max(exact_after_, holding.changes.last);
    if (!doubt_through_) doubt_through_ = holding.sealable;
    is_in_doubt_ = !doubt_through_ || holding.sealed.end < *doubt_through_;
  }
  // A change that moves records between groups rewrites whole panes, so each version can have its own.
  const size_t bytes = weigh(holding);
  const ViewMemory& memory = *shared_.context.memory;
  if (versions_.size() > 1 && memory.is_short() && bytes > memory.room_bytes() / 4) forget_versions(holding);
}

void Restater::forget_versions(const PaneSnapshot& holding) {
  versions_.clear();
  deltas_.clear();
  given_.clear();
  versions_charge_.set(0);
  exact_after_ = std::max(exact_after_, holding.changes.last);
}

void Restater::doubt(const PaneSnapshot& holding) {
  is_in_doubt_ = true;
  doubt_through_.reset();
  exact_after_ = std::max(exact_after_, holding.changes.last);
}

size_t Restater::weigh(const PaneSnapshot& holding) {
  if (!versions_.empty()) versions_.back().own_bytes = bytes_only_in(*versions_.back().panes, *holding.panes);
  size_t bytes = 0;
  for (const SharedPane& delta : deltas_) bytes += delta->memory_bytes;
  for (const Version& version : versions_) bytes += version.own_bytes;
  versions_charge_.set(bytes);
  return bytes;
}

void Restater::note_given(const WindowSpec& window, TimeRange ends) {
  if (!versions_.empty() && !is_empty(ends)) given_[window].add(ends);
}

void Restater::publish(const PaneSnapshot& holding, const partition::ClockState& marks,
                       std::vector<Served> views, const Publisher& publisher) {
  const ChangesHeld& changes = holding.changes;
  const bool is_new = changes.restated > restated_;
  // A change without an end is not of records, but of what the views' queries mean.
  const std::vector<partition::Change> known = marks.restatements.changes.after(restated_, changes.restated);
  if (is_new && !known.empty() && known.back().times.end == kEndOfTime)
    exact_after_ = std::max(exact_after_, changes.restated);
  std::erase_if(views, [&](const Served& view) {
    const bool is_compared = view.outlet->wants_changes() && !publisher.is_slow(view.binding->view->id());
    if (is_compared && view.outlet->result_log.skipped_through() > holding.sealed.end) doubt(holding);
    if (is_compared && (is_new || is_busy_)) return false;
    // One that comes to be compared will get the changes since the last job.
    ResultLog& result_log = view.outlet->result_log;
    if (result_log.restated() < changes.restated && result_log.last_loss() == changes.last_loss) {
      result_log.narrow_cover({is_compared ? std::max(last_, exact_after_) : changes.last});
      result_log.restate(changes.restated);
      shared_.log_set.announce();
    }
    return true;
  });
  is_due_ = is_busy_;
  if (is_busy_ || !is_new) return;

  Job job{holding, marks, std::exchange(versions_, {}), std::exchange(deltas_, {})};
  given_.clear();
  const uint64_t job_before = last_job_++;
  for (Served& served : views) {
    const View& view = *served.binding->view;
    const bool has_followed = std::exchange(served.outlet->last_comparison, last_job_) == job_before;
    Cover cover{has_followed ? 0 : last_, holding.unheld_through(view.windows)};
    if (marks.seal() != kBeginningOfTime) cover.narrow({0, marks.seal() - view.restate_within()});
    job.targets.push_back({std::move(served), cover, {}, job.versions.empty()});
  }
  restated_ = changes.restated;
  last_ = changes.last;
  if (views.empty()) siblings_.clear();
  if (job.versions.empty() || job.targets.empty()) return finish(job);
  is_busy_ = true;
  task_.spawn(guarded(shared_.context.runtime, run(std::move(job)), shared_.on_bug));
}

Task<> Restater::run(Job job) {
  Runtime& runtime = shared_.context.runtime;
  {
    const Future<> ended(runtime);
    const auto work = [&]() -> Task<> {
      try {
        co_await compare(job);
      } catch (const std::exception& thrown) {
        const Error error = as_error(runtime, thrown);
        spdlog::warn("the rows that a restatement changed are left to subscribers: {}", error.message());
      }
      ended.set();
    };
    const Timer timer = runtime.after(kJobTimeMax, [ended] { ended.set(); });
    TaskScope working;
    working.spawn(work());
    co_await ended;
  }
  // A worker may still be using them.
  if (!std::ranges::all_of(job.targets, &Target::is_compared)) siblings_.clear();
  finish(job);
  is_busy_ = false;
  if (is_due_) shared_.on_due();
}

Restater::Likeness Restater::likeness_of(const Target& target, const PaneSet& set) {
  const auto& [binding, outlet] = target.served;
  const View& view = *binding->view;
  const Timestamp covered_after = target.cover.covered_after;
  // Such a window is known to be without an error only if this merger has computed all of it.
  const Timestamp unknown_through =
      can_fail(view.plan) ? outlet->result_log.skipped_through() : kBeginningOfTime;
  return {view.plan.window,
          binding->keys,
          rolls_up(set, *binding),
          4 * std::ranges::count(binding->classes, 1) < std::ssize(binding->classes),
          covered_after,
          view.ranking ? kEndOfTime : std::max({covered_after, unknown_through, outlet->failed_through})};
}

Task<> Restater::compare(Job& job) {
  const Turns::Turn turn = co_await shared_.turns.take();
  const SharedPanes& after = job.holding.panes;
  if (std::exchange(numbering_, after->numbering) != after->numbering) siblings_.clear();
  std::map<Likeness, std::vector<Target*>> alike;
  for (Target& target : job.targets) alike[likeness_of(target, *after->set)].push_back(&target);

  // Each kind of window reads the same panes, before and after.
  const auto memo = std::make_shared<BlockMemo>(shared_.context.memory->limit_bytes / 16);
  for (const auto& [likeness, targets] : alike) {
    ChangeSweep::Request request{.after = after, .whole_through = likeness.whole_through, .memo = memo};
    for (const Target* target : targets) request.views.push_back(target->served.binding);
    if (likeness.has_siblings) {
      std::shared_ptr<Siblings>& siblings = siblings_[likeness.keys];
      if (!siblings) siblings = std::make_shared<Siblings>(*after->set, likeness.keys);
      request.siblings = siblings;
    }
    for (Version& version : job.versions) {
      request.before = version.panes;
      request.deltas.assign(job.deltas.begin() + static_cast<ptrdiff_t>(version.first_delta),
                            job.deltas.end());
      TimeRanges ends = version.ends[likeness.window];
      ends.add(version.sealed);
      for (const TimeRange some :
           ends.within({likeness.covered_after + 1us, job.holding.sealed.end + 1us}).list) {
        request.ends = some;
        co_await compare(job, request, targets);
      }
    }
    for (Target* target : targets) target->is_compared = true;
  }
}

Task<> Restater::compare(Job& job, ChangeSweep::Request request, std::span<Target* const> targets) {
  const Context& context = shared_.context;
  const std::shared_ptr<const BlockMemo> memo = request.memo;
  const auto sweep = std::make_shared<ChangeSweep>(std::move(request));
  for (bool has_more = true; has_more;) {
    Step step = co_await offload_stoppable(
        context.runtime, Priority::kScan,
        [sweep, marks = job.marks, restated = job.holding.changes.restated,
         bytes_max = bytes_max_ - job.bytes, budget = context.slow_work->dear_results()] {
          return take_step(*sweep, marks, restated, bytes_max, *budget);
        });
    for (auto& [view, change] : step.changes) targets[view]->windows.push_back(std::move(change));
    for (const auto& [view, end] : step.failed_through) {
      Timestamp& failed_through = targets[view]->served.outlet->failed_through;
      failed_through = std::max(failed_through, end);
    }
    job.bytes += step.bytes;
    job_charge_.set(job.bytes + memo->memory_bytes());
    has_more = step.has_more;
  }
  context.runtime.metrics()["window_groups_restated_total"] += sweep->groups_assembled();
}

void Restater::finish(Job& job) {
  const ChangesHeld& changes = job.holding.changes;
  const AsOf as_of = job.targets.empty() ? AsOf() : job.holding.as_of(job.holding.sealed, job.marks);
  for (auto& [served, cover, windows, is_compared] : job.targets) {
    ResultLog& result_log = served.outlet->result_log;
    if (result_log.last_loss() != changes.last_loss) continue;
    result_log.narrow_cover(cover);
    result_log.narrow_cover({exact_after_});
    // A log that another set or merger has taken further gets no rows that may be older than theirs.
    // Nor does one whose subscribers read all these changes anyway. They may have had the rows long ago.
    if (!is_compared || exact_after_ >= changes.last ||
        (result_log.restated() >= changes.restated && !windows.empty())) {
      result_log.narrow_cover({changes.last});
    } else if (!windows.empty() ||
               (result_log.restated() < changes.restated && as_of.last_move > result_log.restated() + 1)) {
      std::ranges::sort(windows, {}, [](const WindowChange& change) { return change.window.end; });
      const Timestamp through = windows.empty() ? kBeginningOfTime : windows.back().window.end;
      result_log.add_changes(std::make_shared<RowChanges>(result_log.restated() + 1, changes.last, through,
                                                          std::move(windows), Since<7>(), as_of),
                             shared_.context.runtime.now());
    }
    result_log.restate(changes.restated);
  }
  if (!job.targets.empty()) shared_.log_set.announce();
  size_t bytes = 0;
  for (const auto& [keys, siblings] : siblings_) bytes += siblings->memory_bytes();
  job_charge_.set(bytes);
  if (versions_.empty()) versions_charge_.set(0);
}

}  // namespace millrace::window
