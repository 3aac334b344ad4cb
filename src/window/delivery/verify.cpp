#include "window/delivery/verify.h"

#include "column/kernels.h"
#include "window/marks.h"

namespace millrace::window {
namespace {

// Finals have their rows in the order of their keys.
bool agree(const WindowResult& a, const WindowResult& b) {
  if (a.error.has_value() != b.error.has_value() || a.rows.rows != b.rows.rows) return false;
  for (size_t row = 0; row < a.rows.rows; ++row) {
    for (size_t column = 0; column < a.rows.columns.size(); ++column) {
      if (compare_values(a.rows.columns[column], row, b.rows.columns[column], row) != 0) return false;
    }
  }
  return true;
}

}  // namespace

Task<Verification> verify(const Context& context, SharedView view, TimeRange ends, int64_t windows_max) {
  Recomputation recomputation(context, view, {.descending = true, .each_alone = true});
  // This fails soonest if a partition has no majority.
  if (!co_await recomputation.find_records({})) co_return {};
  const partition::Marks marks = (co_await latest_clock_reading(context, view->table())).marks;
  const Timestamp retained = view->windows.first_starting_from(std::max(marks.cutoff, kUsableTime.begin)).end;
  ends = intersection(ends, {retained, marks.seal() + 1us});

  WindowReader reader(context, view, {view->def, ends, true});

  std::optional<WindowResult> published = co_await reader.next_whole();
  std::optional<WindowResult> recomputed;
  Verification verification;
  while (verification.windows < windows_max) {
    while (!recomputed && !is_empty(ends)) {
      Chunk chunk = co_await recomputation.take(ends, marks);
      ends = chunk.rest;
      if (!chunk.results.empty()) recomputed = std::move(chunk.results[0]);
    }
    if (!published && !recomputed) break;

    // A window that one of the two lacks has no rows there.
    const TimeRange window = !published || (recomputed && recomputed->window > published->window)
                                 ? recomputed->window
                                 : published->window;
    const auto taken = [&](std::optional<WindowResult>& result) {
      return result && result->window == window ? *std::exchange(result, std::nullopt) : WindowResult();
    };
    const bool was_published = published && published->window == window;
    const WindowResult expected = taken(recomputed);
    const bool is_right =
        co_await offload(context.runtime, Priority::kScan,
                         [found = taken(published), expected] { return agree(found, expected); });
    if (!is_right) verification.wrong.push_back(window);
    ++verification.windows;
    verification.rows += expected.rows.rows;
    if (was_published && verification.windows < windows_max) published = co_await reader.next_whole();
  }
  co_return verification;
}

}  // namespace millrace::window
