// How much a node should work on at once.
#pragma once

#include <cstddef>

#include "base/time.h"

namespace millrace::partition {

// As much as it finishes in a moment, whatever it is that holds it to that: processors, disks or replicas.
// Given more it would finish no more, and the queue would form where nobody chooses its order.
//
// While work takes less than that moment the limit runs ahead of it, and so it finds the node's pace.
class WorkLimit {
 public:
  // Enough that the fixed costs of a beat do not matter.
  static constexpr size_t kBytesMin = 2 << 20;

  size_t bytes(Instant now) const;
  // Work that takes this long is held up by something other than the load.
  Duration overdue_after() const;

  // `bytes_beside` were being worked on when it began or when it ended, whichever is more.
  void note_finished(size_t bytes, size_t bytes_beside, Instant began, Instant now);
  // The loop took this long over one turn. If that is long, work is slow for want of a processor, and more of
  // it would not help.
  void note_turn(Duration time);

 private:
  Duration moment() const;
  double finished_bytes(Instant now) const;

  double finished_bytes_ = 0;  // They fade by a factor of e in each moment.
  Instant finished_at_;
  Duration idle_time_{};  // That work typically takes when there is little else.
};

}  // namespace millrace::partition
