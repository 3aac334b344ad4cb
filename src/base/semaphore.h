// Limits how many tasks do something at once.
#pragma once

#include "base/async.h"
#include "base/handle.h"

namespace millrace {

// Use it only on the loop. It must outlive its permits.
class Semaphore {
 public:
  using Permit = std::shared_ptr<void>;

  Semaphore(Runtime& runtime, size_t permits) : free_(permits), released_(runtime) {}

  bool has_free() const { return free_ > 0; }

  Task<Permit> acquire() {
    while (free_ == 0) co_await released_.wait();
    --free_;
    co_return on_release([this] {
      ++free_;
      released_.notify();
    });
  }

 private:
  size_t free_;
  Signal released_;
};

}  // namespace millrace
