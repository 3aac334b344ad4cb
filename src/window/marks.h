// What a table clock's marks mean for windows.
#pragma once

#include "partition/clock/reading.h"
#include "window/event.h"
#include "window/spec.h"

namespace millrace::window {

inline bool is_restated(TimeRange window, const partition::Marks& marks) {
  return std::ranges::any_of(marks.recent_restatements, [&](const partition::Restatement& restatement) {
    return restatement.done && window.end <= restatement.watermark &&
           std::ranges::any_of(restatement.changed,
                               [&](TimeRange changed) { return changed.overlaps(window); });
  });
}

// Adds to a closed window what the clock knows of it. The marks' watermark has reached its end.
inline void annotate(WindowResult& result, const partition::Marks& marks) {
  if (!is_closed(result.status)) return;
  result.missing_feeds = marks.missing_feeds(result.window.end);
  if (result.status == Status::kFinal && is_restated(result.window, marks)) result.status = Status::kRestated;
}

// The end of the oldest window that retention has not cut into.
inline Timestamp first_whole_end(const Windows& windows, Timestamp cutoff) {
  return cutoff == kBeginningOfTime ? cutoff : windows.first_starting_from(cutoff).end;
}

// The end of the newest window that `watermark` closes.
inline Timestamp closed_through(const Windows& windows, Timestamp watermark) {
  return watermark == kBeginningOfTime ? watermark : windows.last_ending_by(watermark).end;
}

}  // namespace millrace::window
