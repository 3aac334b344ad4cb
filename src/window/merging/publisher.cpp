#include "window/merging/publisher.h"

#include "window/marks.h"
#include "window/panes/sweep.h"

namespace millrace::window {
namespace {

// How soon to look again after finding that nothing has changed.
constexpr Duration kIdleRound = 1s;
// A pane set with very many groups revises fewer windows.
constexpr size_t kRevisedGroupsMax = 2 << 20;
constexpr size_t kRevisedWindowsMin = 5;

// Rounds that follow the cluster's clock are a period apart only give or take a little.
Duration nearly(Duration period) { return period - period / 32; }

const View& view_of(const Served& served) { return *served.binding->view; }

std::vector<SharedBinding> bindings_of(std::span<const Served> views) {
  std::vector<SharedBinding> bindings;
  for (const Served& view : views) bindings.push_back(view.binding);
  return bindings;
}

template <class Test>
std::vector<Served> those(std::span<const Served> views, Test test) {
  std::vector<Served> chosen;
  std::ranges::copy_if(views, std::back_inserter(chosen),
                       [&](const Served& view) { return test(view.outlet->bulletin); });
  return chosen;
}

}  // namespace

bool pass_over(Bulletin& bulletin, const Windows& windows, const partition::Marks& marks) {
  const Timestamp closed = closed_through(windows, marks.seal());
  const uint32_t restated = std::max(bulletin.restated(), marks.restatements_done());
  if (closed <= bulletin.through() && restated == bulletin.restated()) return false;
  bulletin.skip_to(closed, restated);
  return true;
}

void Publisher::pass_over(const partition::Marks& marks) {
  for (const Served& view : views_) {
    if (window::pass_over(view.outlet->bulletin, view_of(view).windows, marks)) news_.notify();
  }
}

Publisher::ByWindow Publisher::followed() const {
  ByWindow followed;
  const Instant now = runtime_.now();
  for (const Served& view : views_) {
    if (view.outlet->followed_until > now) followed[view_of(view).plan.window].push_back(view);
  }
  return followed;
}

std::shared_ptr<Publisher::Track> Publisher::track_for(const PaneSet& set, std::span<const Served> views) {
  std::set<uint32_t> needed;
  for (const Served& view : views) needed.insert(view.binding->states.begin(), view.binding->states.end());
  std::shared_ptr<Track>& track = tracks_[view_of(views[0]).plan.window];
  if (!track ||
      !std::ranges::all_of(needed, [&](uint32_t state) { return track->slider.has_state(state); })) {
    track = std::make_shared<Track>(Slider(set, std::vector(needed.begin(), needed.end())));
  }
  return track;
}

Task<> Publisher::publish_finals(Holding holding, partition::Marks marks) {
  ByWindow by_window = followed();
  std::erase_if(tracks_, [&](const auto& track) { return !by_window.contains(track.first); });
  std::vector<Task<>> tasks;
  for (auto& [spec, views] : by_window) tasks.push_back(publish_finals(holding, marks, std::move(views)));
  co_await when_all(runtime_, std::move(tasks));
}

Task<> Publisher::publish_finals(const Holding& holding, const partition::Marks& marks,
                                 std::vector<Served> views) {
  const Windows& windows = view_of(views[0]).windows;
  const Timestamp closed = closed_through(windows, std::min(holding.sealed.end, marks.seal()));
  const Timestamp unheld = std::min(holding.unheld_through(windows), closed_through(windows, marks.seal()));
  Timestamp through = kEndOfTime;
  for (const Served& view : views) {
    Bulletin& bulletin = view.outlet->bulletin;
    if (bulletin.restated() > holding.restated) co_return;
    if (bulletin.restated() < holding.restated || bulletin.through() < unheld) {
      bulletin.skip_to(unheld, holding.restated);
      news_.notify();
    }
    through = std::min(through, bulletin.through());
  }
  if (through >= closed) co_return;

  // An outlet may start again while a window is being assembled.
  const auto is_current = [&](const Bulletin& bulletin) {
    return bulletin.restated() == holding.restated && bulletin.through() >= through;
  };
  const std::shared_ptr<Track> track = track_for(*holding.panes->set, views);
  while (const auto window = first_with_records(*holding.panes, windows, {through + 1us, closed + 1us})) {
    const std::vector<Served> waiting =
        those(views, [&](const Bulletin& bulletin) { return bulletin.through() < window->end; });
    std::vector<WindowResult> results = co_await offload(
        runtime_, Priority::kPane,
        [track, panes = holding.panes, window = *window, bindings = bindings_of(waiting)] {
          track->slider.move_to(*panes, window);
          auto results = track->assembler.assemble(*panes, track->slider, window, Status::kFinal, bindings);
          track->memory_bytes = track->slider.memory_bytes() + track->assembler.memory_bytes();
          return results;
        });
    for (size_t i = 0; i < waiting.size(); ++i) {
      Bulletin& bulletin = waiting[i].outlet->bulletin;
      annotate(results[i], marks);
      if (is_current(bulletin))
        bulletin.add_final(std::make_shared<Edition>(std::move(results[i])), runtime_.now());
    }
    views = those(views, is_current);
    std::erase_if(views, [&](const Served& view) { return view.outlet->bulletin.through() < window->end; });
    through = window->end;
    news_.notify();
  }
  for (const Served& view : those(views, is_current)) view.outlet->bulletin.advance(closed);
  news_.notify();
}

Instant Publisher::revision_due(const Served& view) const {
  const auto round = next_rounds_.find(view_of(view).revise_every());
  return view.outlet->revised_at && round != next_rounds_.end() ? round->second : Instant();
}

std::optional<Instant> Publisher::revisions_due() const {
  std::optional<Instant> due;
  const Instant now = runtime_.now();
  for (const Served& view : views_) {
    if (view.outlet->revised_until > now) due = std::min(due.value_or(Instant::max()), revision_due(view));
  }
  return due;
}

Task<> Publisher::publish_revisions(Holding holding, Timestamp event_time,
                                    std::vector<partition::PartitionId> missing, Instant round,
                                    Cadence cadence) {
  const Status status = missing.empty() ? Status::kProvisional : Status::kIncomplete;
  const bool status_changed = std::exchange(last_status_, status) != status;
  // Followers are told once, since each answer to them costs as much as going through all their views.
  bool has_news = false;
  std::map<Duration, bool> rounds;  // Those that are due, and whether anything changed.
  for (auto& [spec, views] : followed()) {
    track_for(*holding.panes->set, views);
    std::map<Duration, std::vector<Served>> due;
    for (Served& view : views) {
      const Outlet& outlet = *view.outlet;
      const Duration period = view_of(view).revise_every();
      if (outlet.revised_until <= round || (revision_due(view) > round && !status_changed)) continue;
      if (next_rounds_[period] <= round) rounds.try_emplace(period);
      // One that joined between two rounds sits out the next.
      if (!outlet.revised_at || *outlet.revised_at + nearly(period) <= round || status_changed)
        due[period].push_back(std::move(view));
    }
    for (const auto& [period, some] : due) {
      const bool changed = co_await revise(holding, event_time, status, some);
      for (const Served& view : some) view.outlet->revised_at = changed ? round : round - period;
      if (changed && rounds.contains(period)) rounds[period] = true;
      has_news |= changed;
    }
  }
  for (const Served& view : views_) {
    if (view.outlet->bulletin.missing() == missing) continue;
    view.outlet->bulletin.set_missing(missing);
    has_news = true;
  }
  if (has_news) news_.notify();
  for (const auto& [period, changed] : rounds) {
    next_rounds_[period] = cadence.clock_offset ? cadence.next(round + nearly(period), period)
                                                : round + (changed ? period : std::min(period, kIdleRound));
  }
}

// True if any window had changed.
Task<bool> Publisher::revise(const Holding& holding, Timestamp event_time, Status status,
                             std::vector<Served> views) {
  const Windows& windows = view_of(views[0]).windows;
  TimeRange ends{std::max(holding.sealed.end, holding.unheld_through(windows)) + 1us,
                 windows.first_ending_after(event_time).end + 1us};
  std::vector<TimeRange> newest_first;
  const size_t count =
      std::clamp(kRevisedGroupsMax / (holding.panes->keys.rows + 1), kRevisedWindowsMin, kRevisedWindowsMax);
  while (const std::optional<TimeRange> window = last_with_records(*holding.panes, windows, ends)) {
    if (newest_first.size() == count) {
      for (const Served& view : views) view.outlet->bulletin.stop_revising_before(ends.end);
      break;
    }
    newest_first.push_back(*window);
    ends.end = window->end;
  }

  const std::shared_ptr<Track> track = track_for(*holding.panes->set, views);
  const auto ahead = std::make_shared<std::optional<Slider>>();
  bool changed = false;
  for (; !newest_first.empty(); newest_first.pop_back()) {
    const TimeRange window = newest_first.back();
    const Basis basis{holding.panes->records_within(window), status};
    const std::vector<Served> stale = those(views, [&](const Bulletin& bulletin) {
      const auto last = bulletin.provisional().find(window.end);
      return last == bulletin.provisional().end() || last->second->basis != basis;
    });
    if (stale.empty()) continue;
    changed = true;
    std::vector<WindowResult> results = co_await offload(
        runtime_, Priority::kPane,
        [track, ahead, panes = holding.panes, window, status, bindings = bindings_of(stale)] {
          if (!*ahead) ahead->emplace(track->slider);
          (*ahead)->move_to(*panes, window);
          return track->assembler.assemble(*panes, **ahead, window, status, bindings);
        });
    for (size_t i = 0; i < stale.size(); ++i) {
      stale[i].outlet->bulletin.revise(std::make_shared<Edition>(std::move(results[i]), basis));
    }
  }
  co_return changed;
}

size_t Publisher::memory_bytes() const {
  size_t bytes = 0;
  for (const auto& [spec, track] : tracks_) bytes += track->memory_bytes;
  return bytes;
}

}  // namespace millrace::window
