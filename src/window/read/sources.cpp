#include "window/read/sources.h"

namespace millrace::window {

SourceChoice choose_source(const Sources& sources, TimeRange ends, bool descending) {
  const Timestamp first = descending ? ends.end - 1us : ends.begin;
  if (!sources.whole.contains(first))
    return {Source::kSaved, intersection(ends, {sources.saved.begin, sources.whole.begin})};
  ends = intersection(ends, sources.whole);
  const bool is_held = !sources.unheld.contains(first);
  if (is_held && !sources.prefers_saved) return {Source::kMergers, ends};

  EndSet unsaved = sources.outdated;
  unsaved.add({.end = sources.saved.begin});
  unsaved.add({.begin = sources.saved.end});
  ends = intersection(ends, unsaved.stretch_around(first));
  if (is_held) return {unsaved.contains(first) ? Source::kMergers : Source::kSaved, ends};
  return {unsaved.contains(first) ? Source::kRecords : Source::kSaved, intersection(ends, sources.unheld)};
}

bool lacks_loss(const partition::SavedWindows& saved, const partition::ClockState& marks) {
  return !marks.restatements.losses_after(saved.restated).empty() || saved.restated > marks.restatements.done;
}

}  // namespace millrace::window
