// What a table clock's marks mean for windows.
#pragma once

#include "partition/clock/reading.h"
#include "window/definition/changed_windows.h"
#include "window/definition/event.h"
#include "window/definition/spec.h"

namespace millrace::window {

// Adds to a closed window what the clock knows of it. The marks' watermark has reached its end.
inline void annotate(WindowResult& result, const partition::ClockState& marks, Dependencies dependencies) {
  if (!is_closed(result.status)) return;
  result.missing_feeds = marks.missing_feeds(result.window);
  if (result.status == Status::kFinal && is_restated(result.window, marks, dependencies))
    result.status = Status::kRestated;
}

// The end of the oldest window that retention has not cut into.
inline Timestamp first_whole_end(const Windows& windows, Timestamp cutoff) {
  return cutoff == kBeginningOfTime ? cutoff : windows.first_starting_from(cutoff).end;
}

// The end of the newest window that `watermark` closes.
inline Timestamp closed_through(const Windows& windows, Timestamp watermark) {
  return watermark == kBeginningOfTime ? watermark : windows.last_ending_by(watermark).end;
}

// The number of the last loss among the restatements through `restated`, or zero.
inline uint32_t last_loss(uint32_t restated, const partition::ClockState& marks) {
  uint32_t last = 0;
  for (const partition::Loss& loss : marks.restatements.losses)
    last = loss.number <= restated ? loss.number : last;
  return last;
}

// The restatement that followed the last erasure, or zero. Until it is done, more erasures may get its
// number.
inline uint32_t last_erasure(const partition::ClockState& marks) {
  return std::min(marks.restatements.last_erasure, marks.restatements.done);
}

// Whether panes with that many restatements can give finals. Nobody knows what a loss takes until it is done.
inline bool is_in_step(uint32_t restated, const partition::ClockState& marks) {
  return restated == marks.restatements_done() && !marks.restatements.has_unfinished_loss();
}

}  // namespace millrace::window
