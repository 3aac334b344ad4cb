#include "window/read/lost_windows.h"

#include "window/definition/end_set.h"
#include "window/definition/marks.h"
#include "window/read/saved.h"

namespace millrace::window {
namespace {

// Each costs a head. It matters only if no window is left, and no saver had told the clock of the first.
constexpr int64_t kGuessedWindowsMax = 100'000;

// The ends of the windows in the reader's first stretch of `ends` that has any.
Task<TimeRange> first_stretch(HeadReader& reader, partition::TableId saved_in, TimeRange ends) {
  TimeRange found = partition::RollupMark::kNoneWritten;
  while (!is_empty(ends) && is_empty(found)) {
    const SavedReader::Stretch stretch = co_await reader.list(saved_in, ends);
    for (const auto& [record, head] : stretch.windows)
      found = hull(found, {record.window_end, record.window_end + 1us});
    ends = intersection(stretch.rest, {.begin = reader.cutoff()});
  }
  co_return found;
}

// All that may have been.
TimeRange guess_written(const Windows& windows, const partition::RollupMark& rollup, Timestamp cutoff) {
  const Timestamp through = std::max(rollup.saved.through, rollup.needs_records ? cutoff : kBeginningOfTime);
  if (through <= kUsableTime.begin || rollup.from == kEndOfTime) return partition::RollupMark::kNoneWritten;
  return {std::max(kUsableTime.begin, first_whole_end(windows, rollup.from)), through + 1us};
}

}  // namespace

Task<TimeRange> find_written_windows(const Context& context, SharedView view, partition::TableId saved_in) {
  HeadReader oldest_first(context.router, view->plan.window, false);
  HeadReader newest_first(context.router, view->plan.window, true);
  const TimeRange oldest = co_await first_stretch(oldest_first, saved_in, kUsableTime);
  if (is_empty(oldest)) co_return oldest;
  co_return hull(oldest, co_await first_stretch(newest_first, saved_in, kUsableTime));
}

Task<TimeRange> find_lost_windows(const Context& context, SharedView view,
                                  const partition::ClockState& marks) {
  const partition::RollupMark rollup = *marks.rollups.of_view(view->def->plan_id());
  const Timestamp cutoff = view->def->whole_from(marks.cutoff);
  co_await find_saved_table(context, rollup.saved_in);
  co_return co_await find_lost_windows(context.router, view->plan.window, rollup, cutoff);
}

Task<TimeRange> find_lost_windows(partition::Router& router, WindowSpec window, partition::RollupMark rollup,
                                  Timestamp cutoff) {
  const Windows windows(window);
  HeadReader newest_first(router, window, true);
  TimeRange lost = rollup.written ? *rollup.written : guess_written(windows, rollup, cutoff);
  // Records expire only once they are saved, so the clock has gone back too.
  if (rollup.needs_records && rollup.saved.through < cutoff)
    lost.end = std::max(lost.end, first_whole_end(windows, cutoff));
  const TimeRange left = co_await first_stretch(newest_first, rollup.saved_in, lost);
  lost.begin = std::max({lost.begin, newest_first.cutoff(), left.end});
  if (newest_first.last_loss() == 0)
    lost = intersection(lost, rollup.written.value_or(partition::RollupMark::kNoneWritten));
  if (!rollup.written && is_empty(left) && !is_empty(lost)) {
    // With no cutoff, all are computed again.
    if (cutoff <= kUsableTime.begin) co_return partition::RollupMark::kNoneWritten;
    const Duration slide = window.slide;
    if ((cutoff - lost.begin) / slide > kGuessedWindowsMax) lost.begin = cutoff - slide * kGuessedWindowsMax;
  }
  co_return is_empty(lost) ? lost : windows.trimmed(lost);
}

Head lost_head(const catalog::ViewDef& view, TimeRange window) {
  return {window.begin, Status::kFailed,
          Error(sqlstate::kDamaged, "an accepted loss took a saved window of view \"{}\"", view.name)};
}

}  // namespace millrace::window
