// Limits how many queries a node coordinates at once.
#pragma once

#include <list>

#include "base/async.h"
#include "base/handle.h"

namespace millrace::query {

// First come, first served. A query holds its turn only while it computes, never while its client reads, so
// an idle cursor blocks nobody.
class Admission {
 public:
  static constexpr size_t kRunningMax = 16;
  static constexpr size_t kWaitingMax = 1000;

  explicit Admission(Runtime& runtime) : runtime_(runtime), waiting_(runtime.metrics()["queries_waiting"]) {}

  // The turn lasts as long as the result.
  Task<std::shared_ptr<void>> enter() {
    if (line_.size() >= kRunningMax + kWaitingMax) {
      throw Error(sqlstate::kUnavailable, "{} queries are already waiting on this node", kWaitingMax);
    }
    const auto place = line_.emplace(line_.end(), runtime_);
    const std::shared_ptr<void> turn = on_release([this, place] {
      line_.erase(place);
      admit();
    });
    admit();
    co_await *place;
    co_return turn;
  }

 private:
  void admit() {
    size_t running = 0;
    for (auto next = line_.begin(); next != line_.end() && running < kRunningMax; ++next, ++running)
      next->set();
    waiting_ = static_cast<int64_t>(line_.size() - running);
  }

  Runtime& runtime_;
  Metrics::Value& waiting_;
  std::list<Future<>> line_;  // Those at the front are running.
};

}  // namespace millrace::query
