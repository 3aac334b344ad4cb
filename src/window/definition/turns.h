// Lets a few tasks at a time go ahead, by their ranks and then in the order in which they asked.
#pragma once

#include <list>

#include "base/async.h"
#include "base/handle.h"

namespace millrace::window {

// It must outlive its turns.
class Turns {
 public:
  using Turn = std::shared_ptr<void>;

  Turns(Runtime& runtime, size_t count) : runtime_(runtime), left_(count) {}

  // The turn lasts as long as the result.
  Task<Turn> take(int64_t rank = 0) {
    auto next = queue_.end();
    while (next != queue_.begin() && std::prev(next)->rank > rank) --next;
    const auto place = queue_.emplace(next, rank, Future<>(runtime_));
    const std::shared_ptr<void> leave = on_release([this, place] {
      queue_.erase(place);
      admit();
    });
    while (place != queue_.begin() || left_ == 0) {
      place->woken = Future<>(runtime_);
      co_await place->woken;
    }
    --left_;
    co_return on_release([this] {
      ++left_;
      admit();
    });
  }

  size_t waiting() const { return queue_.size(); }

 private:
  struct Waiting {
    int64_t rank;
    Future<> woken;
  };

  void admit() {
    if (!queue_.empty() && left_ > 0) queue_.front().woken.set();
  }

  Runtime& runtime_;
  size_t left_;
  std::list<Waiting> queue_;
};

}  // namespace millrace::window
