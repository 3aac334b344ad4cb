#include "window/delivery/verify.h"

#include "column/kernels.h"
#include "window/marks.h"

namespace millrace::window {
namespace {

constexpr Duration kRetryDelay = 50ms;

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

// Takes each window that it has compared off the end of `ends`. Throws kClockMoved if it must be called
// again.
Task<> compare(const Context& context, SharedView view, TimeRange& ends, int64_t windows_max,
               Verification& verification) {
  const partition::Marks marks = (co_await latest_clock_reading(context, view->table())).marks;
  const Timestamp retained = view->windows.first_starting_from(std::max(marks.cutoff, kUsableTime.begin)).end;
  ends = intersection(ends, {retained, marks.seal() + 1us});

  Recomputation recomputation(context, view, {.descending = true, .each_alone = true});
  WindowReader reader(context, view, {view->def, ends, true});
  std::optional<WindowResult> published = co_await reader.next_whole();
  std::optional<WindowResult> recomputed;
  for (TimeRange rest = ends; verification.windows < windows_max;) {
    while (!recomputed && !is_empty(rest)) {
      Chunk chunk = co_await recomputation.take(rest, marks);
      rest = chunk.rest;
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
    if (!is_right) {
      const partition::Marks later = (co_await latest_clock_reading(context, view->table())).marks;
      if (later.cutoff > window.begin || later.restatements_issued() != marks.restatements_done())
        throw Error(kClockMoved, "view \"{}\" keeps changing while it is verified", view->def->name);
      verification.wrong.push_back(window);
    }
    ends.end = window.end;
    ++verification.windows;
    verification.rows += expected.rows.rows;
    if (was_published && verification.windows < windows_max) published = co_await reader.next_whole();
  }
}

}  // namespace

Task<Verification> verify(const Context& context, SharedView view, TimeRange ends, int64_t windows_max) {
  // This fails soonest if a partition has no majority.
  if (!co_await Recomputation(context, view, {}).find_records({})) co_return {};
  Verification verification;
  for (Instant deadline = Instant::max();;) {
    const int64_t before = verification.windows;
    try {
      co_await compare(context, view, ends, windows_max, verification);
      co_return verification;
    } catch (const Error& error) {
      if (!error.is(kClockMoved)) throw;
      const Instant now = context.runtime.now();
      if (verification.windows > before || deadline == Instant::max()) deadline = now + kClockPatience;
      if (now >= deadline) throw Error(sqlstate::kUnavailable, "{}", error.message());
    }
    co_await sleep(context.runtime, kRetryDelay);
  }
}

}  // namespace millrace::window
