// Runs the short jobs that one turn of the event loop starts on one worker, one after another.
#pragma once

#include "base/async.h"

namespace millrace::partition {

// Waking a worker, and being woken by it, costs as much as searching for several keys, and each of a node's
// leaders has a few to search for at every beat. Jobs that wait for the disk should not wait for each other
// too, so any that has not begun after a few milliseconds gets a worker of its own.
class JobBatcher {
 public:
  static constexpr Duration kPatience = 4ms;

  JobBatcher(Runtime& runtime, Priority priority) : runtime_(runtime), priority_(priority) {}

  // As offload().
  Task<> run(Callback work);

 private:
  struct Batch;

  Runtime& runtime_;
  Priority priority_;
  std::weak_ptr<Batch> open_;  // It takes jobs until it is started.
};

}  // namespace millrace::partition
