// Cuts stored time into the stretches that are pulled one at a time.
//
// A merged file is sorted by key, so one minute of it costs as much reading as all of it. Stretches therefore
// end where files do, and are as long as their replies allow.
#pragma once

#include "window/source/protocol.h"

namespace millrace::window {

class Stretches {
 public:
  explicit Stretches(const PaneSet& set);

  // The part of `range` to pull next.
  TimeRange first_of(TimeRange range) const;
  // The most that that gives now.
  Duration span() const { return span_; }

  // `found` is the reply for `stretch`, from so many partitions.
  void note_reply(TimeRange stretch, const PanesFound& found, size_t partitions);
  // False if no shorter one is worth a try.
  bool note_too_much(TimeRange stretch);

 private:
  Duration pane_width_;  // The least that is usual.
  Duration span_;
  // Each failure wastes a scan, so after each it waits twice as long before it grows again.
  size_t replies_to_wait_ = 0;
  size_t next_wait_ = 1;
};

}  // namespace millrace::window
