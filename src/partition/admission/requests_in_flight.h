// The writes that a node has taken in and not yet answered.
#pragma once

#include "base/handle.h"
#include "base/runtime.h"

namespace millrace::partition {

// Tells a crowd of senders, whose requests are worth gathering, from a lone one.
class RequestsInFlight {
 public:
  explicit RequestsInFlight(Runtime& runtime) : runtime_(runtime) {}

  // Counts a request until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> add() {
    if (count_++ > 0) overlapped_at_ = runtime_.now();
    return on_release([this] { --count_; });
  }

  // Whether, that lately, a request has come before an earlier one was answered.
  bool overlapped_within(Duration time) const { return runtime_.now() - overlapped_at_ <= time; }

 private:
  Runtime& runtime_;
  size_t count_ = 0;
  Instant overlapped_at_;
};

}  // namespace millrace::partition
