// What a table clock's marks mean for windows.
#pragma once

#include "partition/clock/reading.h"
#include "window/definition/event.h"
#include "window/definition/spec.h"

namespace millrace::window {

inline bool is_restated(TimeRange window, const partition::ClockState& marks) {
  return std::ranges::any_of(marks.recent_restatements, [&](const partition::Restatement& restatement) {
    return restatement.done && window.end <= restatement.watermark &&
           std::ranges::any_of(restatement.changed,
                               [&](TimeRange changed) { return changed.overlaps(window); });
  });
}

// Adds to a closed window what the clock knows of it. The marks' watermark has reached its end.
inline void annotate(WindowResult& result, const partition::ClockState& marks) {
  if (!is_closed(result.status)) return;
  result.missing_feeds = marks.missing_feeds(result.window);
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

// The ends of the windows that have closed since an unfinished restatement was issued, and that it may
// change. It will replace no final of theirs, so they can have none yet.
inline TimeRange held_by(const partition::Restatement& restatement, const Windows& windows,
                         Timestamp watermark) {
  const TimeRange period = intersection(restatement.period, {.end = watermark});
  if (restatement.done || is_empty(period)) return {kEndOfTime, kEndOfTime};
  return windows.trimmed({std::max(period.begin, restatement.watermark) + 1us,
                          std::min(windows.last_starting_by(period.end - 1us).end, watermark) + 1us});
}

// The last restatement through which the records of `range` stay as the finished ones have left them.
inline uint32_t last_restatement_sparing(TimeRange range, const partition::ClockState& marks) {
  uint32_t last = marks.restatements_done();
  for (const partition::Restatement& restatement : marks.recent_restatements) {
    if (restatement.done) continue;
    if (restatement.cause == partition::Restatement::Cause::kLoss || restatement.period.overlaps(range))
      break;
    last = restatement.number;
  }
  return last;
}

// Whether a finished restatement after the one numbered `restated` may have changed records of `range`.
inline bool is_changed_after(uint32_t restated, TimeRange range, const partition::ClockState& marks) {
  return std::ranges::any_of(marks.recent_restatements, [&](const partition::Restatement& restatement) {
    return restatement.done && restatement.number > restated &&
           (restatement.cause == partition::Restatement::Cause::kLoss ||
            std::ranges::any_of(restatement.changed,
                                [&](TimeRange changed) { return changed.overlaps(range); }));
  });
}

// Whether panes with that many restatements can give finals. Nobody knows what a loss takes until it is done.
inline bool is_in_step(uint32_t restated, const partition::ClockState& marks) {
  return restated == marks.restatements_done() &&
         std::ranges::none_of(marks.recent_restatements, [](const partition::Restatement& restatement) {
           return !restatement.done && restatement.cause == partition::Restatement::Cause::kLoss;
         });
}

// The end of the newest window up to which all can have their finals.
inline Timestamp settled_through(const Windows& windows, const partition::ClockState& marks) {
  Timestamp through = marks.seal();
  for (const partition::Restatement& restatement : marks.recent_restatements) {
    const TimeRange held = held_by(restatement, windows, marks.seal());
    if (!is_empty(held)) through = std::min(through, held.begin - 1us);
  }
  return closed_through(windows, through);
}

}  // namespace millrace::window
