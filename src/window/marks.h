// What a table clock's marks mean for windows.
#pragma once

#include "partition/clock/reading.h"
#include "window/event.h"
#include "window/spec.h"

namespace millrace::window {

// Adds to a closed window what the clock knows of it. The marks' watermark has reached its end.
inline void annotate(WindowResult& result, const partition::Marks& marks) {
  if (!is_closed(result.status)) return;
  result.missing_feeds = marks.missing_feeds(result.window.end);
  for (const partition::Restatement& restatement : marks.recent_restatements) {
    const bool replaced = restatement.done && result.window.end <= restatement.watermark &&
                          std::ranges::any_of(restatement.changed, [&](TimeRange changed) {
                            return changed.overlaps(result.window);
                          });
    if (replaced && result.status == Status::kFinal) result.status = Status::kRestated;
  }
}

// The end of the newest window that `watermark` closes.
inline Timestamp closed_through(const Windows& windows, Timestamp watermark) {
  return watermark == kBeginningOfTime ? watermark : windows.last_ending_by(watermark).end;
}

}  // namespace millrace::window
