// The memory that all of a node's scans for views may yet take, in the steps that are running.
#pragma once

#include "window/definition/context.h"

namespace millrace::window {

// What a scan holds is charged only between its steps. Scans that run at the same time must not each count on
// the same room, so every step reserves it here first. Use it only on the event loop.
class Growth {
 public:
  explicit Growth(const Context& context) : memory_(*context.memory), lessened_(context.runtime) {}

  // The reservation lasts as long as the result. Nobody waits while holding one, and a step always runs if no
  // other does, so there is no deadlock. A step that `is_short` waits only for others that are.
  Task<std::shared_ptr<void>> reserve(size_t bytes, bool is_short);

 private:
  const ViewMemory& memory_;
  size_t bytes_ = 0;
  size_t short_steps_ = 0;
  Signal lessened_;
};

}  // namespace millrace::window
