// Limits of views that tests vary, so that a few records take the paths of many.
#pragma once

#include "base/time.h"

namespace millrace::window {

struct Tuning {
  // A table is busy if a slice has this many records. With fewer, a tail costs less than its round.
  uint64_t busy_slice_records = 100'000;
  // On a leader, after its last answer from them. A snapshot holds on to records that have been flushed.
  Duration snapshots_kept_for = 3s;
};

}  // namespace millrace::window
