#include "window/read/verify.h"

#include "catalog/model/stacked_views.h"
#include "expr/columns.h"
#include "expr/value_hash.h"
#include "window/definition/changed_windows.h"
#include "window/definition/marks.h"
#include "window/definition/stacking.h"
#include "window/source/survey.h"

namespace millrace::window {
namespace {

constexpr Duration kRetryDelay = 50ms;
constexpr int kTriesOfChangingWindow = 3;

enum class Verdict : uint8_t { kRight, kWrong, kChanging };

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
  const SharedWindowVersion window_version = co_await reader.next_of_any_size();
  if (!window_version) co_return std::nullopt;
  std::vector<WindowResult> parts;
  LastingPages pages = reader.pages_of(window_version);
  do {
    WindowResult part = co_await pages.next();
    parts.push_back(co_await offload(context.runtime, Priority::kScan, [part]() mutable {
      condense(part);
      return part;
    }));
  } while (pages.has_more());
  co_return co_await offload(context.runtime, Priority::kScan,
                             [parts = std::move(parts)] { return united(parts); });
}

Recomputation::Options checking(const View& view) {
  return {.descending = true,
          .each_alone = true,
          .condense = view.ranking ? nullptr : condense,
          .of_source = {.prefers_records = true}};
}

// That a window did not fit in memory says nothing of its rows, so that is thrown.
Task<bool> are_same(const Context& context, SharedView view, WindowResult a, WindowResult b) {
  for (const std::optional<Error>& error : {a.error, b.error}) {
    if (error && error->is(sqlstate::kOutOfMemory)) throw Error(*error);
  }
  co_return co_await offload(context.runtime, Priority::kScan, [=] { return agree(*view, a, b); });
}

Task<WindowResult> recompute(const Context& context, SharedView view, TimeRange ends,
                             const partition::ClockState& marks) {
  for (Recomputation recomputation(context, view, checking(*view)); !is_empty(ends);) {
    Chunk chunk = co_await recomputation.take(ends, marks);
    if (!chunk.results.empty()) co_return std::move(chunk.results[0]);
    ends = chunk.rest;
  }
  co_return {};
}

// Whether late records have altered the window since `marks`. Throws kClockMoved after retention or a loss.
Task<bool> has_changed(const Context& context, const View& view, TimeRange window,
                       const partition::ClockState& marks) {
  const partition::TablePtr table = context.router.table(view.table());
  const uint32_t done = marks.restatements.done;
  const Survey found =
      co_await survey_changes(context, table->id, confirmed_for(*view.def), done, kClockPatience);
  if (!found.missing.empty()) throw partition::unreachable(*table, found.missing);
  const partition::ClockState later = (co_await latest_clock_reading(context, table->id)).marks;
  if (input_cutoff(context, view, later) > window.begin || !later.restatements.losses_after(done).empty())
    throw Error(kClockMoved, "view \"{}\" keeps changing while it is verified", view.def->name);
  co_return changed_windows(view, found.changes, Copy::kSent).ends().contains(window.end);
}

// For a window that differed. A late record may have come between the two computations, so the window is read
// again between two recomputations, and is wrong only if those agree with each other.
Task<Verdict> look_again(const Context& context, SharedView view, TimeRange window,
                         const partition::ClockState& marks) {
  if (!co_await has_changed(context, *view, window, marks)) co_return Verdict::kWrong;
  const TimeRange ends{window.end, window.end + 1us};
  WindowResult before = co_await recompute(context, view, ends, marks);
  for (int tries = 0; tries < kTriesOfChangingWindow; ++tries) {
    WindowReader reader(context, view, {view->def, ends});
    const WindowResult found = (co_await next_published(context, view, reader)).value_or(WindowResult());
    if (co_await are_same(context, view, found, before)) co_return Verdict::kRight;
    WindowResult after = co_await recompute(context, view, ends, marks);
    if (co_await are_same(context, view, found, after)) co_return Verdict::kRight;
    if (co_await are_same(context, view, before, after)) co_return Verdict::kWrong;
    before = std::move(after);
  }
  co_return Verdict::kChanging;
}

// Saved totals stay as they are when a key whose records have expired is erased from a roll-up under them.
Timestamp comparable_from(const Context& context, const View& view, const partition::ClockState& marks) {
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  std::vector<catalog::Views::Ptr> rollups = catalog::views_under(*state, *view.def);
  rollups.insert(rollups.begin(), view.def);
  std::erase_if(rollups, [&](const auto& def) { return marks.rollups.of_view(def->plan_id()) == nullptr; });
  const auto by_key =
      std::ranges::count_if(rollups, [&](const auto& def) { return is_grouped_by_hash_key(*state, *def); });
  return by_key > 0 && by_key < std::ssize(rollups) ? view.def->whole_from(marks.cutoff)
                                                    : input_cutoff(context, view, marks);
}

// Takes each window that it has compared off the end of `ends`. Throws kClockMoved if it must be called
// again.
Task<> compare(const Context& context, SharedView view, TimeRange& ends, int64_t windows_max,
               Verification& verification) {
  const partition::ClockState marks = (co_await latest_clock_reading(context, view->table())).marks;
  const Timestamp retained =
      view->windows.first_starting_from(std::max(comparable_from(context, *view, marks), kUsableTime.begin))
          .end;
  ends = intersection(ends, {retained, marks.seal() + 1us});

  Recomputation recomputation(context, view, checking(*view));
  WindowReader reader(context, view, {view->def, ends, true});
  std::optional<WindowResult> published = co_await next_published(context, view, reader);
  std::optional<WindowResult> recomputed;
  for (TimeRange rest = ends; verification.windows + verification.changing < windows_max;) {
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
    Verdict verdict = Verdict::kRight;
    if (!co_await are_same(context, view, found, expected))
      verdict = co_await look_again(context, view, window, marks);
    ends.end = window.end;
    if (verdict == Verdict::kWrong) verification.wrong.push_back(window);
    if (verdict == Verdict::kChanging) {
      ++verification.changing;
    } else {
      ++verification.windows;
      verification.rows += expected.rows.rows;
    }
    if (was_published && verification.windows + verification.changing < windows_max)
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
