#include "window/merging/publisher.h"

#include "base/finalized.h"
#include "base/stoppable.h"
#include "window/definition/marks.h"
#include "window/merging/assembly_room.h"
#include "window/merging/slow_view.h"
#include "window/panes/one_window.h"
#include "window/panes/sweep.h"

namespace millrace::window {
namespace {

// A pane set with very many groups revises fewer windows.
constexpr size_t kRevisedGroupsMax = 2 << 20;
constexpr size_t kRevisedWindowsMin = 5;
// Of the windows whose revisions come in pages, the one at each such step of event time is revised. It is
// revised again if that stays the same. With the waits for a slice and for a final, either takes under 30 s.
constexpr Duration kPagedStep = 15s;
constexpr Duration kPagedAgainAfter = 18s;
constexpr Duration kPagedRestMin = 5s;
constexpr Duration kPagedKnownFor = 1min;
// A backlog of small finals is published many at a time, since every step on their way costs more than they
// do.
constexpr size_t kStepWindowsMax = 16;
constexpr size_t kStepGroupsMax = 512 << 10;

const View& view_of(const Served& served) { return *served.binding->view; }

std::map<WindowSpec, std::vector<Served>> by_window(std::vector<Served> views) {
  std::map<WindowSpec, std::vector<Served>> alike;
  for (Served& view : views) alike[view_of(view).plan.window].push_back(std::move(view));
  return alike;
}

template <class Test>
std::vector<const Served*> those(std::span<const Served> views, Test test) {
  std::vector<const Served*> chosen;
  for (const Served& view : views) {
    if (test(view.outlet->result_log)) chosen.push_back(&view);
  }
  return chosen;
}

std::vector<SharedBinding> bindings_of(std::span<const Served* const> views) {
  std::vector<SharedBinding> bindings;
  for (const Served* view : views) bindings.push_back(view->binding);
  return bindings;
}

// Whether an earlier piece agrees with all that a new one would, so that no other shard's waits for that.
bool stands_for(const AsOf& earlier, const AsOf& now) {
  return earlier == now || (earlier.open_series == now.open_series &&
                            std::max(earlier.last_move, now.last_move) <= earlier.restated);
}

// Of `ends`, the newest windows that have records, and those that may have lost all that they were given out
// with. The logs give up the older ones.
std::set<Timestamp> choose_revised(const Panes& panes, TimeRange ends, std::span<const Served> views) {
  const Windows& windows = view_of(views[0]).windows;
  const size_t count =
      std::clamp(kRevisedGroupsMax / (panes.keys.rows + 1), kRevisedWindowsMin, kRevisedWindowsMax);
  std::set<Timestamp> chosen;
  for (TimeRange left = ends;
       const std::optional<TimeRange> window = last_with_records(panes, windows, left);) {
    if (chosen.size() == count) {
      for (const Served& view : views) view.outlet->result_log.stop_revising_before(left.end);
      ends.begin = left.end;
      break;
    }
    chosen.insert(left.end = window->end);
  }
  bool has_unknown = false;
  for (const Served& view : views) {
    has_unknown |= std::exchange(view.outlet->has_unknown_revisions, false);
    for (const Timestamp end : std::views::keys(view.outlet->result_log.provisional())) {
      if (end >= ends.begin) chosen.insert(end);
    }
  }
  TimeRange window = windows.last_ending_by(ends.end - 1us);
  for (size_t i = 0; has_unknown && i < count && window.end >= ends.begin;
       ++i, window = windows.previous(window))
    chosen.insert(window.end);
  return chosen;
}

}  // namespace

bool pass_over(ResultLog& result_log, const Windows& windows, const partition::ClockState& marks) {
  const Timestamp closed = closed_through(windows, marks.seal());
  const uint32_t restated = marks.restatements_done();
  const uint32_t loss = last_loss(restated, marks);
  if (std::pair(loss, closed) < std::pair(result_log.last_loss(), result_log.through())) return false;
  if (closed == result_log.through() && restated <= result_log.restated()) return false;
  result_log.skip_to(closed, loss);
  result_log.narrow_cover({.exact_after = restated});
  result_log.restate(restated);
  return true;
}

std::optional<Timestamp> Publisher::Paged::due(const Windows& windows, const std::set<Timestamp>& ends,
                                               Timestamp event_time, Instant now) const {
  const Timestamp last =
      windows.first_ending_after(floor_to(std::max(event_time, kUsableTime.begin), kPagedStep)).end;
  std::optional<Timestamp> chosen;
  for (const Timestamp end : ends) {
    if (starts.contains(windows.last_ending_by(end).begin) && (!chosen || end <= last)) chosen = end;
  }
  return now - revised_at >= (chosen == revised_end ? kPagedAgainAfter : kPagedRestMin) ? chosen
                                                                                        : std::nullopt;
}

Publisher::Publisher(const Context& context, ResultLogSet& log_set, size_t piece_bytes_max,
                     SharedSetCost cost, For audience)
    : context_(context),
      log_set_(log_set),
      piece_bytes_max_(piece_bytes_max),
      cost_(std::move(cost)),
      audience_(audience) {}

Publisher::~Publisher() = default;

void Publisher::clear() {
  drop_sums();
  slow_.clear();
}

template <class Work>
auto Publisher::compute(const PaneSnapshot& holding, Priority usual, Work work) const {
  const Priority priority = holding.priority(usual);
  auto job = timed(cost_, usual == Priority::kRevision ? SetCost::Work::kRevising : SetCost::Work::kMerging,
                   std::move(work));
  return audience_ == For::kSet ? offload_stoppable(context_.runtime, priority, std::move(job))
                                : context_.slow_work->run(priority, std::move(job));
}

std::shared_ptr<ResultCpuBudget> Publisher::dear_results() const {
  return audience_ == For::kSet ? context_.slow_work->dear_results() : nullptr;
}

SlowView& Publisher::set_aside(const Served& view) {
  std::unique_ptr<SlowView>& slow = slow_[view_of(view).id()];
  if (!slow) slow = std::make_unique<SlowView>(context_, log_set_, piece_bytes_max_);
  return *slow;
}

std::shared_ptr<Publisher::Track> Publisher::track_for(const PaneSet& set, std::span<const Served> views) {
  std::set<uint32_t> needed;
  for (const Served& view : views) needed.insert(view.binding->states.begin(), view.binding->states.end());
  std::shared_ptr<Track>& track = tracks_[view_of(views[0]).plan.window];
  if (track && std::ranges::all_of(needed, [&](uint32_t state) { return track->slider.has_state(state); }))
    return track;
  for (uint32_t state = 0; track && state < set.def.states.size(); ++state) {
    if (track->slider.has_state(state)) needed.insert(state);
  }
  return track = std::make_shared<Track>(Slider(set, std::vector(needed.begin(), needed.end())));
}

Task<> Publisher::publish_finals(PaneSnapshot holding, partition::ClockState marks,
                                 std::vector<Served> views) {
  std::erase_if(slow_, [&](const auto& slow) {
    return std::ranges::none_of(views, [&](const Served& view) { return view_of(view).id() == slow.first; });
  });
  std::erase_if(views, [&](const Served& view) {
    if (!is_slow(view_of(view).id())) return false;
    set_aside(view).publish_finals(view, holding, marks);
    return true;
  });
  const std::map<WindowSpec, std::vector<Served>> alike = by_window(std::move(views));
  std::erase_if(tracks_, [&](const auto& track) { return !alike.contains(track.first); });
  std::vector<Task<>> tasks;
  tasks.reserve(alike.size());
  for (const auto& [spec, some] : alike) tasks.push_back(publish_finals(holding, marks, std::span(some)));
  co_await when_all(context_.runtime, std::move(tasks));
}

Task<> Publisher::publish_finals(const PaneSnapshot& holding, const partition::ClockState& marks,
                                 std::span<const Served> all) {
  const Windows& windows = view_of(all[0]).windows;
  const Timestamp settled = closed_through(windows, marks.seal());
  const Timestamp closed = std::min(closed_through(windows, holding.sealed.end), settled);
  const Timestamp unheld = std::min(holding.unheld_through(windows), settled);
  const uint32_t loss = holding.changes.last_loss;
  co_await patch_sum(holding, windows.spec());
  Timestamp through = closed;
  for (const Served& view : all) {
    ResultLog& result_log = view.outlet->result_log;
    if (result_log.last_loss() > loss) continue;
    if (result_log.last_loss() < loss || result_log.through() < unheld) {
      result_log.skip_to(std::max(unheld, std::min(result_log.through(), settled)), loss);
      log_set_.announce();
    }
    through = std::min(through, result_log.through());
  }
  if (through == closed) co_return;

  // A view that has just moved here may still get finals from its old set.
  std::set<const Served*> left_out;
  const auto those_before = [&](Timestamp end) {
    std::vector<const Served*> views = those(all, [&](const ResultLog& result_log) {
      return result_log.last_loss() == loss && result_log.through() >= through && result_log.through() < end;
    });
    std::erase_if(views, [&](const Served* view) { return left_out.contains(view); });
    return views;
  };
  const std::shared_ptr<Track> track = track_for(*holding.panes->set, all);
  while (const auto first = first_with_records(*holding.panes, windows, {through + 1us, closed + 1us})) {
    const std::shared_ptr<void> room =
        co_await reserve_assembly(context_, assembly_bytes(*holding.panes, all));
    const std::vector<const Served*> waiting = those_before(first->end);
    const Timestamp last = waiting.size() == those_before(closed).size() ? closed : first->end;
    const auto assemble = [track, holding, panes = holding.panes, windows,
                           ends = TimeRange{first->end, last + 1us}, marks, bindings = bindings_of(waiting),
                           paging = Paging{piece_bytes_max_, context_.tuning.page_rows},
                           shared = dear_results()] mutable {
      std::vector<SharedWindowVersion> window_versions;  // Null for a view that is slow.
      std::set<size_t> failed;
      for (size_t count = 0, groups = 0; count < kStepWindowsMax && groups < kStepGroupsMax; ++count) {
        const std::optional<TimeRange> window = first_with_records(*panes, windows, ends);
        if (!window) break;
        WindowResult label{*window};
        annotate(label, marks, {});
        const Basis basis = holding.basis_of(*window);
        const AsOf as_of = holding.as_of(*window, marks);
        for (std::optional<WindowResult>& result : assemble_window(
                 track->finals, track->slider, *panes, *window, label.status, bindings, shared.get())) {
          SharedWindowVersion& window_version = window_versions.emplace_back();
          if (!result) continue;
          if (result->error) failed.insert(window_versions.size() - 1);
          result->missing_feeds = label.missing_feeds;
          const View& view = *bindings[(window_versions.size() - 1) % bindings.size()]->view;
          if (const auto more = Dependencies::of(view); !more.empty()) annotate(*result, marks, more);
          groups += result->rows.rows;
          window_version = encoded(std::move(*result), basis, paging, as_of);
        }
        groups += panes->keys.rows;
        ends.begin = window->end + 1us;
        if (!shared || std::ranges::count(window_versions, nullptr) > 0) break;
      }
      track->finals_bytes = track->slider.memory_bytes() + track->finals.memory_bytes();
      return std::tuple(std::move(window_versions), std::move(failed), ends.begin - 1us);
    };
    const auto [window_versions, failed, reached] = co_await compute(holding, Priority::kPane, assemble);
    for (size_t i = 0; i < window_versions.size(); ++i) {
      const Served& view = *waiting[i % waiting.size()];
      if (!window_versions[i]) {
        left_out.insert(&view);
        set_aside(view).publish_finals(view, holding, marks);
      } else if (view.outlet->result_log.last_loss() == loss) {
        if (failed.contains(i)) view.outlet->failed_through = window_versions[i]->result.window.end;
        view.outlet->result_log.add_final(window_versions[i], context_.runtime.now());
      }
    }
    through = reached;
    log_set_.announce();
  }
  for (const Served* view : those_before(closed)) view->outlet->result_log.advance(closed);
  log_set_.announce();
}

// The store keeps only its last patch, so this cannot wait for the next final.
Task<> Publisher::patch_sum(const PaneSnapshot& holding, const WindowSpec& window) {
  const auto track = tracks_.find(window);
  if (track == tracks_.end() || !track->second->slider.lacks_patch(*holding.panes)) co_return;
  co_await compute(holding, Priority::kPane,
                   [track = track->second, panes = holding.panes] { track->slider.follow_patch(*panes); });
}

Task<std::vector<Publisher::Revision>> Publisher::prepare(const PaneSet& set, std::vector<Served> views) {
  std::vector<Revision> revisions;
  std::vector<std::shared_ptr<Track>> tracks;
  for (auto& [spec, some] : by_window(std::move(views))) {
    tracks.push_back(track_for(set, some));
    revisions.push_back({std::move(some), tracks.back()});
  }
  if (revisions.empty()) co_return revisions;
  const auto copy = [tracks] {
    std::vector<std::shared_ptr<Slider>> copies;
    copies.reserve(tracks.size());
    for (const auto& track : tracks) copies.push_back(std::make_shared<Slider>(track->slider));
    return copies;
  };
  for (size_t i = 0; auto& ahead : co_await offload(context_.runtime, Priority::kPane, copy))
    revisions[i++].ahead = std::move(ahead);
  co_return revisions;
}

Task<std::set<ViewId>> Publisher::revise(PaneSnapshot holding, Timestamp event_time, bool is_whole,
                                         std::vector<Revision> revisions) {
  std::vector<std::pair<const Served*, SharedWindowVersion>> window_versions;
  std::erase_if(paged_, [this](const auto& one) {
    return one.second.revised_at + kPagedKnownFor <= context_.runtime.now();
  });
  for (Revision& revision : revisions) {
    co_await revise(holding, event_time, is_whole, revision, window_versions);
    revision.ahead = nullptr;
  }
  std::set<ViewId> changed;
  for (const Revision& revision : revisions) {
    for (const Served& view : revision.views) {
      if (paged_.contains(view_of(view).id())) changed.insert(view_of(view).id());
      if (!is_slow(view_of(view).id())) continue;
      set_aside(view).revise(view, holding, event_time, is_whole);
      changed.insert(view_of(view).id());
    }
  }
  for (auto& [view, window_version] : window_versions) {
    changed.insert(view_of(*view).id());
    // 0.5.1 would take it for a window without rows.
    if (!window_version->is_paged() || is_finalized())
      view->outlet->result_log.revise(std::move(window_version));
  }
  if (!changed.empty()) log_set_.announce();
  co_return changed;
}

Task<> Publisher::revise(const PaneSnapshot& holding, Timestamp event_time, bool is_whole,
                         const Revision& revision,
                         std::vector<std::pair<const Served*, SharedWindowVersion>>& window_versions) {
  const Windows& windows = view_of(revision.views[0]).windows;
  const TimeRange ends{std::max(holding.sealed.end, holding.unheld_through(windows)) + 1us,
                       windows.first_ending_after(event_time).end + 1us};
  const std::shared_ptr<partition::ClockFollower> clock =
      context_.partitions.clock(holding.panes->set->def.table);
  const std::set<Timestamp> chosen = choose_revised(*holding.panes, ends, revision.views);
  const Instant now = context_.runtime.now();
  for (const Timestamp end : chosen) {
    const TimeRange window = windows.last_ending_by(end);
    // A stale pane may have a changed record's new values beside its old ones.
    if (holding.changes.stale.overlaps(window) || holding.mixes_dimensions(window)) continue;
    Basis basis = holding.basis_of(window);
    // Or each restatement would have every open window revised.
    basis.restated = std::max(holding.changes.last_loss, holding.last_erasure);
    basis.is_whole = is_whole;
    const AsOf as_of = holding.as_of(window, clock->reading().marks);
    std::vector<const Served*> stale = those(revision.views, [&](const ResultLog& result_log) {
      const auto last = result_log.provisional().find(window.end);
      return result_log.through() < window.end &&
             (last == result_log.provisional().end() || last->second->basis != basis ||
              !stands_for(last->second->pieces[0].as_of, as_of));
    });
    std::erase_if(stale, [&](const Served* view) {
      const auto paged = paged_.find(view_of(*view).id());
      return (paged != paged_.end() && paged->second.starts.contains(window.begin) &&
              (!is_finalized() || paged->second.due(windows, chosen, event_time, now) != end)) ||
             is_slow(view_of(*view).id());
    });
    if (stale.empty()) continue;
    std::vector<SharedWindowVersion> made = co_await compute(
        holding, Priority::kRevision,
        [track = revision.track, ahead = revision.ahead, panes = holding.panes, window, basis, as_of,
         bindings = bindings_of(stale), paging = Paging{piece_bytes_max_, context_.tuning.page_rows},
         shared = dear_results()] {
          std::vector<SharedWindowVersion> made;
          for (std::optional<WindowResult>& result : assemble_window(
                   track->revisions, *ahead, *panes, window, Status::kProvisional, bindings, shared.get()))
            made.push_back(result ? encoded(std::move(*result), basis, paging, as_of) : nullptr);
          track->revisions_bytes = track->revisions.memory_bytes();
          return made;
        });
    for (size_t i = 0; i < stale.size(); ++i) {
      if (!made[i]) {
        set_aside(*stale[i]);
        continue;
      }
      const ViewId id = view_of(*stale[i]).id();
      if (made[i]->is_paged()) {
        const TimeRange starts{window.begin, window.end - (window.end - window.begin) / 2};
        paged_[id] = {paged_.contains(id) ? hull(paged_[id].starts, starts) : starts, end, now};
      } else if (paged_.contains(id) && paged_[id].starts.contains(window.begin)) {
        paged_.erase(id);
      }
      window_versions.emplace_back(stale[i], std::move(made[i]));
    }
  }
}

size_t Publisher::memory_bytes() const {
  size_t bytes = 0;
  for (const auto& [spec, track] : tracks_) bytes += track->finals_bytes + track->revisions_bytes;
  for (const auto& [id, slow] : slow_) bytes += slow->memory_bytes();
  return bytes;
}

}  // namespace millrace::window
