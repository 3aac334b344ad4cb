#include "query/exec/core/fair_queue.h"

#include "base/handle.h"

namespace millrace::query {

bool FairQueue::has_place_for(const std::string& user) const {
  const auto known = users_.find(user);
  return known == users_.end() ? has_place_for(User()) : has_place_for(known->second);
}

size_t FairQueue::waiting_of(const std::string& user) const {
  const auto known = users_.find(user);
  return known == users_.end() ? 0 : known->second.line.size();
}

Task<FairQueue::Turn> FairQueue::enter(std::string user, size_t held_max) {
  const auto entry = users_.try_emplace(std::move(user), User{.last_served = ++served_}).first;
  entry->second.held_max = held_max;
  const Future<> admitted(runtime_);
  const auto place = entry->second.line.insert(entry->second.line.end(), admitted);
  ++waiting_;
  const Turn turn = on_release([this, entry, place, admitted] {
    User& leaving = entry->second;
    if (admitted.ready()) {
      --leaving.held;
      --held_;
    } else {
      leaving.line.erase(place);
      --waiting_;
    }
    if (leaving.held == 0 && leaving.line.empty()) users_.erase(entry);
    admit();
  });
  admit();
  co_await admitted;
  co_return turn;
}

void FairQueue::admit() {
  while (true) {
    User* next = nullptr;
    for (auto& [name, user] : users_) {
      if (user.line.empty() || user.held >= user.held_max) continue;
      if (!next || std::pair(user.held, user.last_served) < std::pair(next->held, next->last_served))
        next = &user;
    }
    if (!next || !has_place_for(*next)) return;
    next->line.front().set();
    next->line.pop_front();
    next->last_served = ++served_;
    ++next->held;
    ++held_;
    --waiting_;
  }
}

}  // namespace millrace::query
