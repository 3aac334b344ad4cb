// A limit on what all clients together can make a node hold, as the text and the parse trees of their
// statements.
#pragma once

#include "base/error.h"
#include "base/runtime.h"

namespace millrace::server {

inline constexpr std::string_view kTooMuchInput = "53400";

class InputCharge {
 public:
  explicit InputCharge(Runtime& runtime)
      : held_(runtime.metrics()["large_statement_bytes"]), held_max_(runtime.memory().limit_bytes() / 10) {}
  InputCharge(const InputCharge&) = delete;
  ~InputCharge() { held_ -= bytes_; }

  // Throws if large statements hold too much already. Small ones are never refused, nor is one that is alone.
  void set(size_t bytes) {
    const int64_t others = held_ - bytes_;
    const int64_t charged = bytes > kFreeBytes ? bytes : 0;
    if (charged > bytes_ && others > 0 && others + charged > held_max_) {
      throw Error(kTooMuchInput, "too many large statements are arriving at once; try again");
    }
    held_ += charged - std::exchange(bytes_, charged);
  }

 private:
  static constexpr size_t kFreeBytes = size_t{1} << 20;

  Metrics::Value& held_;
  int64_t held_max_;
  int64_t bytes_ = 0;
};

}  // namespace millrace::server
