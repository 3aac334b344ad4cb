// Where the process's time and memory go, as metrics.
#pragma once

#include <array>

#include "base/runtime.h"

namespace millrace {

// Allocates nothing.
size_t resident_bytes();
// What the calling thread has used.
Duration thread_cpu_time();

// Make it on the thread that will run the loop.
class CpuMeter {
 public:
  explicit CpuMeter(Metrics& metrics);

  // Counts the calling worker's time since its last charge as work of this class.
  void charge(Priority priority);

 private:
  std::array<Metrics::Value*, static_cast<size_t>(Priority::kMerge) + 1> work_micros_;
};

}  // namespace millrace
