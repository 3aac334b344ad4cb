#include "window/panes/sweep.h"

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

Chunk Sweeper::sweep(const Panes& panes, const SweepRequest& request) {
  constexpr size_t kCellsMax = 1 << 20;
  const size_t count =
      std::clamp<size_t>(kCellsMax / (panes.keys.rows + 1), 1, std::max(request.windows_max, 1U));
  const auto find = request.descending ? last_with_records : first_with_records;

  Chunk chunk{.rest = request.ends};
  std::vector<TimeRange> windows;
  while (windows.size() < count && !is_empty(chunk.rest)) {
    const std::optional<TimeRange> window = find(panes, binding_->view->windows, chunk.rest);
    if (window) windows.push_back(*window);
    if (request.descending) {
      chunk.rest.end = window ? window->end : chunk.rest.begin;
    } else {
      chunk.rest.begin = window ? window->end + 1us : chunk.rest.end;
    }
  }

  if (request.descending) std::ranges::reverse(windows);
  for (const TimeRange window : windows) {
    const Status status = window.end <= request.sealed_through ? Status::kFinal : request.otherwise;
    slider_.move_to(panes, window);
    chunk.results.push_back(
        std::move(*assembler_.assemble(panes, slider_, window, status, {&binding_, 1})[0]));
  }
  if (request.descending) std::ranges::reverse(chunk.results);
  return chunk;
}

}  // namespace millrace::window
