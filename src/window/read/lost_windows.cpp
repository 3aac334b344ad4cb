#include "window/read/lost_windows.h"

#include "window/definition/marks.h"
#include "window/read/saved.h"

namespace millrace::window {

Task<TimeRange> find_lost_windows(const Context& context, SharedView view,
                                  const partition::ClockState& marks) {
  SavedReader newest_first(context, view, true);
  const partition::RollupMark rollup = *marks.rollups.of_view(view->def->plan_id());
  TimeRange lost = rollup.written;
  // Records expire only once they are saved, so the clock has gone back too.
  if (rollup.needs_records && rollup.saved.through < marks.cutoff)
    lost.end = std::max(lost.end, first_whole_end(view->windows, marks.cutoff));
  for (TimeRange ends = lost; !is_empty(ends);) {
    const SavedReader::Stretch stretch = co_await newest_first.list(rollup.saved_in, ends);
    lost.begin = std::max(lost.begin, newest_first.cutoff());
    for (const auto& [record, head] : stretch.windows)
      lost.begin = std::max(lost.begin, record.window_end + 1us);
    ends = intersection(stretch.rest, lost);
  }
  if (newest_first.last_loss() == 0) lost = intersection(lost, rollup.written);
  co_return is_empty(lost) ? lost : view->windows.trimmed(lost);
}

Error window_is_lost(const View& view) {
  return {sqlstate::kDamaged, "an accepted loss took a saved window of view \"{}\"", view.def->name};
}

}  // namespace millrace::window
