#include "window/read/verify.h"

#include "expr/columns.h"
#include "expr/value_hash.h"
#include "window/definition/marks.h"

namespace millrace::window {
namespace {

constexpr Duration kRetryDelay = 50ms;

// Leaves just a hash of each row, so that a window need not fit in memory.
void condense(WindowResult& result) {
  if (result.rows.rows == 0) return;
  std::vector<uint64_t> hashes(result.rows.rows);
  for (const Column& column : result.rows.columns) expr::mix_value_hashes(column, hashes);
  const Column column{
      expr::kBigint,
      expr::generate<uint64_t>(hashes.size(), [all = hashes.data()](size_t row) { return all[row]; })};
  result.rows = result.keys = {{column}, hashes.size()};
}

// Both are condensed, unless they are of a top, whose order is part of the result.
bool agree(const View& view, WindowResult a, WindowResult b) {
  if (a.error.has_value() != b.error.has_value() || a.rows.rows != b.rows.rows) return false;
  if (a.rows.rows == 0) return true;
  for (WindowResult* result : {&a, &b}) {
    if (view.ranking) {
      condense(*result);
    } else {
      result->rows = result->rows.take(order_of(result->rows));
    }
  }
  return std::ranges::equal(a.rows.columns[0].as<int64_t>(), b.rows.columns[0].as<int64_t>());
}

Task<std::optional<WindowResult>> next_published(const Context& context, SharedView view,
                                                 WindowReader& reader) {
  if (view->ranking) co_return co_await reader.next_whole();
  const SharedWindowVersion window_version = co_await reader.next_window_version();
  if (!window_version) co_return std::nullopt;
  std::vector<WindowResult> parts;
  PageReader pages(context, view, window_version);
  do {
    WindowResult part = window_version->result;
    if (window_version->is_paged()) part = co_await pages.next();
    parts.push_back(co_await offload(context.runtime, Priority::kScan, [part]() mutable {
      condense(part);
      return part;
    }));
  } while (window_version->is_paged() && pages.has_more());
  co_return co_await offload(context.runtime, Priority::kScan,
                             [parts = std::move(parts)] { return united(parts); });
}

// Takes each window that it has compared off the end of `ends`. Throws kClockMoved if it must be called
// again.
Task<> compare(const Context& context, SharedView view, TimeRange& ends, int64_t windows_max,
               Verification& verification) {
  const partition::ClockState marks = (co_await latest_clock_reading(context, view->table())).marks;
  const Timestamp retained = view->windows.first_starting_from(std::max(marks.cutoff, kUsableTime.begin)).end;
  ends = intersection(ends, {retained, marks.seal() + 1us});

  Recomputation recomputation(
      context, view,
      {.descending = true, .each_alone = true, .condense = view->ranking ? nullptr : condense});
  WindowReader reader(context, view, {view->def, ends, true});
  std::optional<WindowResult> published = co_await next_published(context, view, reader);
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
    const WindowResult found = taken(published);
    // That says nothing of the window's rows.
    for (const std::optional<Error>& error : {found.error, expected.error}) {
      if (error && error->is(sqlstate::kOutOfMemory)) throw Error(*error);
    }
    const bool is_right =
        co_await offload(context.runtime, Priority::kScan, [=] { return agree(*view, found, expected); });
    if (!is_right) {
      const partition::ClockState later = (co_await latest_clock_reading(context, view->table())).marks;
      if (later.cutoff > window.begin || later.restatements_issued() != marks.restatements_done())
        throw Error(kClockMoved, "view \"{}\" keeps changing while it is verified", view->def->name);
      verification.wrong.push_back(window);
    }
    ends.end = window.end;
    ++verification.windows;
    verification.rows += expected.rows.rows;
    if (was_published && verification.windows < windows_max)
      published = co_await next_published(context, view, reader);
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
