// Lets a few tasks at a time go ahead, in the order in which they asked.
#pragma once

#include <list>

#include "base/async.h"
#include "base/handle.h"

namespace millrace::window {

// It must outlive its turns.
class Turns {
 public:
  using Turn = std::shared_ptr<void>;

  // `may_start` can hold the next task back. Call admit() when its answer may have changed.
  Turns(
      Runtime& runtime, size_t count, std::function<bool()> may_start = [] { return true; })
      : runtime_(runtime), left_(count), may_start_(std::move(may_start)) {}

  // The turn lasts as long as the result.
  Task<Turn> take() {
    const auto place = queue_.emplace(queue_.end(), runtime_);
    const std::shared_ptr<void> leave = on_release([this, place] {
      queue_.erase(place);
      admit();
    });
    while (place != queue_.begin() || !has_room()) {
      *place = Future<>(runtime_);
      co_await *place;
    }
    --left_;
    co_return on_release([this] {
      ++left_;
      admit();
    });
  }

  size_t waiting() const { return queue_.size(); }
  void admit() {
    if (!queue_.empty() && has_room()) queue_.front().set();
  }

 private:
  bool has_room() const { return left_ > 0 && may_start_(); }

  Runtime& runtime_;
  size_t left_;
  std::function<bool()> may_start_;
  std::list<Future<>> queue_;
};

}  // namespace millrace::window
