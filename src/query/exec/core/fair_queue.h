// Limits how many do something at once, and shares the places among users.
#pragma once

#include <list>

#include "base/async.h"

namespace millrace::query {

// A free place goes to the user who holds fewest, and among those to the one who was served longest ago. One
// user's requests keep their order. Use it only on the loop. It must outlive its turns.
class FairQueue {
 public:
  using Turn = std::shared_ptr<void>;

  // The `spare` places are only for users who hold none. It adds those who wait to `waiting`.
  FairQueue(Runtime& runtime, size_t places, size_t spare, Metrics::Value& waiting)
      : runtime_(runtime), places_(places), spare_(spare), waiting_(waiting) {}

  bool has_place_for(const std::string& user) const;
  size_t waiting_of(const std::string& user) const;
  // The place is held for as long as the result lives. From now on, the user gets at most `held_max`.
  Task<Turn> enter(std::string user, size_t held_max = SIZE_MAX);

 private:
  struct User {
    size_t held = 0;
    size_t held_max = SIZE_MAX;
    uint64_t last_served = 0;  // Or when they came.
    std::list<Future<>> line;
  };

  bool has_place_for(const User& user) const { return held_ < places_ + (user.held == 0 ? spare_ : 0); }
  void admit();

  Runtime& runtime_;
  size_t places_;
  size_t spare_;
  Metrics::Value& waiting_;
  std::map<std::string, User> users_;  // Who hold a place or wait.
  size_t held_ = 0;
  uint64_t served_ = 0;
};

}  // namespace millrace::query
