#include "window/export/unheard_changes.h"

#include "catalog/model/rollups.h"
#include "window/definition/erasures.h"
#include "window/definition/marks.h"
#include "window/definition/view.h"
#include "window/source/protocol.h"

namespace millrace::window {
namespace {

// A history that has been folded names changes from before `restated` again, so those windows were computed
// once more. That took any erased share that 0.5.1 had left in them, which it did only in the `expired` time.
std::optional<TimeRange> repeated_times(const partition::RestatementLog& log, uint32_t restated,
                                        TimeRange expired) {
  std::optional<TimeRange> times;
  for (const partition::ChangeHistory* history : {&log.changes, &log.erased_windows}) {
    for (const partition::Change& change : history->after(restated, restated)) {
      if (const TimeRange some = intersection(change.times, expired); !is_empty(some)) widen(times, some);
    }
  }
  // The newest entry is never folded, so subscribers have heard of all that it names.
  const uint32_t newest = log.erased_windows.last();
  const auto covers = [&](const partition::Change& change) {
    return hull(change.times, *times) == change.times;
  };
  if (times && newest > restated && std::ranges::any_of(log.erased_windows.after(newest - 1), covers))
    return std::nullopt;
  return times;
}

}  // namespace

std::optional<TimeRange> find_unheard_changes(const catalog::State& state, const View& view,
                                              const partition::ClockState& marks, uint32_t restated,
                                              std::optional<Timestamp> former_cutoff, Timestamp cutoff) {
  const partition::RestatementLog& log = marks.restatements;
  if (!view.is_stacked() ||
      (log.erased_windows.entries.empty() && !catalog::has_restored_windows(state, view.table())) ||
      !is_total(state, *view.def))
    return std::nullopt;
  // Where the source has expired before the saver got to an erasure, the total has gone back to how it was
  // saved.
  const TimeRange doubted = former_cutoff ? TimeRange{first_whole_end(view.windows, *former_cutoff),
                                                      first_whole_end(view.windows, cutoff)}
                                          : TimeRange();
  const EndSet erased = changed_windows(state, view, marks, {restated, log.done}, Copy::kSaved)
                            .ends(ChangedWindows::kSavedRows)
                            .within(doubted);
  std::optional<TimeRange> times =
      repeated_times(log, restated, {cutoff, view.def->whole_from(marks.cutoff)});
  if (!erased.empty() && !is_empty(view.windows.trimmed(erased.hull())))
    widen(times, view.windows.covered_by(erased.hull()));
  return times;
}

}  // namespace millrace::window
