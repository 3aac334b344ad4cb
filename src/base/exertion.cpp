#include "base/exertion.h"

#include <algorithm>

namespace millrace {
namespace {

constexpr int64_t kUnitsPerCheck = 256 << 10;

constinit thread_local int64_t units_granted = 0;
constinit thread_local WorkLimit* innermost = nullptr;
constinit thread_local Supervisor* supervisor = nullptr;

}  // namespace

void exertion_detail::check(size_t units) {
  WorkLimit::settle();
  const WorkLimit* reached = nullptr;
  for (const WorkLimit* limit = innermost; limit != nullptr; limit = limit->outer_) {
    if (limit->units_left_ < 0 || (limit->stop_ != nullptr && *limit->stop_)) reached = limit;
  }
  if (reached != nullptr) throw Interrupted(*reached);
  if (supervisor != nullptr) supervisor->note_progress(units);
}

WorkLimit::WorkLimit(int64_t units_max, const std::atomic<bool>* stop) : units_left_(units_max), stop_(stop) {
  settle();
  outer_ = innermost;
  innermost = this;
  settle();
}

WorkLimit::~WorkLimit() {
  settle();
  innermost = outer_;
}

// Takes the work since the last call from every limit. The next check is never put off by it.
void WorkLimit::settle() {
  int64_t& until_check = exertion_detail::units_until_check;
  const int64_t spent = units_granted - until_check;
  if (until_check < 0) until_check = kUnitsPerCheck;
  for (WorkLimit* limit = innermost; limit != nullptr; limit = limit->outer_) {
    limit->units_left_ -= spent;
    until_check = std::clamp<int64_t>(limit->units_left_, 0, until_check);
  }
  units_granted = until_check;
}

Supervisor* Supervisor::current() { return supervisor; }
Supervisor::Supervisor() { supervisor = this; }
Supervisor::~Supervisor() { supervisor = nullptr; }

}  // namespace millrace
