#include "window/read/lost_windows.h"

#include "window/definition/end_set.h"
#include "window/definition/marks.h"
#include "window/read/saved.h"

namespace millrace::window {
namespace {

// Each costs a head. It matters only if no window is left, and no saver had told the clock of the first.
constexpr int64_t kGuessedWindowsMax = 100'000;

// The ends of the windows in the reader's first stretch of `ends` that has any.
Task<TimeRange> first_stretch(SavedReader& reader, partition::TableId saved_in, TimeRange ends) {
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
  SavedReader oldest_first(context, view, false);
  SavedReader newest_first(context, view, true);
  const TimeRange oldest = co_await first_stretch(oldest_first, saved_in, kUsableTime);
  if (is_empty(oldest)) co_return oldest;
  co_return hull(oldest, co_await first_stretch(newest_first, saved_in, kUsableTime));
}

Task<TimeRange> find_lost_windows(const Context& context, SharedView view,
                                  const partition::ClockState& marks) {
  SavedReader newest_first(context, view, true);
  const partition::RollupMark rollup = *marks.rollups.of_view(view->def->plan_id());
  const Timestamp cutoff = marks.cutoff;
  TimeRange lost = rollup.written ? *rollup.written : guess_written(view->windows, rollup, cutoff);
  // Records expire only once they are saved, so the clock has gone back too.
  if (rollup.needs_records && rollup.saved.through < cutoff)
    lost.end = std::max(lost.end, first_whole_end(view->windows, cutoff));
  const TimeRange left = co_await first_stretch(newest_first, rollup.saved_in, lost);
  lost.begin = std::max({lost.begin, newest_first.cutoff(), left.end});
  if (newest_first.last_loss() == 0)
    lost = intersection(lost, rollup.written.value_or(partition::RollupMark::kNoneWritten));
  if (!rollup.written && is_empty(left) && !is_empty(lost)) {
    // With no cutoff, all are computed again.
    if (cutoff <= kUsableTime.begin) co_return partition::RollupMark::kNoneWritten;
    const Duration slide = view->windows.spec().slide;
    if ((cutoff - lost.begin) / slide > kGuessedWindowsMax) lost.begin = cutoff - slide * kGuessedWindowsMax;
  }
  co_return is_empty(lost) ? lost : view->windows.trimmed(lost);
}

Error window_is_lost(const View& view) {
  return {sqlstate::kDamaged, "an accepted loss took a saved window of view \"{}\"", view.def->name};
}

}  // namespace millrace::window
