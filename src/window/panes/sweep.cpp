#include "window/panes/sweep.h"

#include "window/panes/one_window.h"
#include "window/panes/subset.h"

namespace millrace::window {

std::optional<TimeRange> first_with_records(const Panes& panes, const Windows& windows, TimeRange ends) {
  for (TimeRange window = windows.first_ending_after(ends.begin - 1us); window.end < ends.end;) {
    const std::span<const SharedPane> later = panes.within({.begin = window.begin});
    if (later.empty()) break;
    if (later.front()->range.begin < window.end) return window;
    window = windows.first_ending_after(later.front()->range.begin);
  }
  return {};
}

std::optional<TimeRange> last_with_records(const Panes& panes, const Windows& windows, TimeRange ends) {
  for (TimeRange window = windows.last_ending_by(ends.end - 1us); window.end >= ends.begin;) {
    const std::span<const SharedPane> earlier = panes.within({.end = window.end});
    if (earlier.empty()) break;
    if (earlier.back()->range.begin >= window.begin) return window;
    window = windows.last_starting_by(earlier.back()->range.begin);
  }
  return {};
}

namespace {

// The windows that one sweep takes, ascending. `rest` gets the ends that are left.
std::vector<TimeRange> next_windows(const Panes& panes, const Windows& all, const SweepRequest& request,
                                    TimeRange& rest) {
  constexpr size_t kCellsMax = 1 << 20;
  const size_t count =
      std::clamp<size_t>(kCellsMax / (panes.keys.rows + 1), 1, std::max(request.windows_max, 1U));
  const auto find = request.descending ? last_with_records : first_with_records;

  rest = request.ends;
  std::vector<TimeRange> windows;
  while (windows.size() < count && !is_empty(rest)) {
    const std::optional<TimeRange> window = find(panes, all, rest);
    if (window) windows.push_back(*window);
    if (request.descending) {
      rest.end = window ? window->end : rest.begin;
    } else {
      rest.begin = window ? window->end + 1us : rest.end;
    }
  }
  if (request.descending) std::ranges::reverse(windows);
  return windows;
}

}  // namespace

Chunk sweep_once(const Panes& panes, const SharedBinding& binding, const SweepRequest& request) {
  Chunk chunk;
  const std::vector<TimeRange> windows = next_windows(panes, binding->view->windows, request, chunk.rest);
  if (windows.empty()) return chunk;
  Sweeper sweeper(*panes.set, binding);
  if (Rows groups = groups_of_classes(panes, binding->classes); Subset::pays(panes, groups)) {
    const std::set states(binding->states.begin(), binding->states.end());
    Subset subset(panes.keys, std::move(groups), {states.begin(), states.end()});
    chunk.results =
        sweeper.assemble(subset.of_windows(panes, windows.front(), windows.back()), windows, request);
  } else {
    chunk.results = sweeper.assemble(panes, windows, request);
  }
  return chunk;
}

Chunk Sweeper::sweep(const Panes& panes, const SweepRequest& request) {
  Chunk chunk;
  chunk.results = assemble(panes, next_windows(panes, binding_->view->windows, request, chunk.rest), request);
  return chunk;
}

std::vector<WindowResult> Sweeper::assemble(const Panes& panes, std::span<const TimeRange> windows,
                                            const SweepRequest& request) {
  std::vector<WindowResult> results;
  for (const TimeRange window : windows) {
    const Status status = window.end <= request.sealed_through ? Status::kFinal : request.otherwise;
    results.push_back(
        std::move(*assemble_window(assembler_, slider_, panes, window, status, {&binding_, 1})[0]));
  }
  if (request.descending) std::ranges::reverse(results);
  return results;
}

}  // namespace millrace::window
