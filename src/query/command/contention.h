// Trying again after another transaction came first.
#pragma once

#include "base/async.h"

namespace millrace::query {

class Contention {
 public:
  explicit Contention(Runtime& runtime) : runtime_(runtime), ends_(runtime.now() + kPatience) {}

  bool is_over() const { return losses_ >= kLossesMin && runtime_.now() >= ends_; }

  // Those who lost together would else try together, and the same one would lose each time.
  Task<> pause() {
    if (++losses_ > 1) co_await sleep(runtime_, jittered(runtime_, 1ms * std::min(losses_, kLossesMin)));
  }

 private:
  static constexpr Duration kPatience = 1min;
  static constexpr int kLossesMin = 50;

  Runtime& runtime_;
  Instant ends_;
  int losses_ = 0;
};

}  // namespace millrace::query
