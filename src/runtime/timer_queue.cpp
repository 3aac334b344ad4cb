#include "runtime/timer_queue.h"

namespace millrace {

struct TimerQueue::Entry {
  ~Entry() {
    if (queue) queue->erase(place);
  }

  Entries* queue = nullptr;  // Null once it has fired.
  Entries::iterator place;
  Callback callback;
};

TimerQueue::~TimerQueue() {
  for (const auto& [due, entry] : entries_) entry->queue = nullptr;
}

Timer TimerQueue::add(Instant due, Callback callback) {
  auto entry = std::make_shared<Entry>();
  entry->queue = &entries_;
  entry->place = entries_.emplace(due, entry.get());
  entry->callback = std::move(callback);
  arm();
  return entry;
}

void TimerQueue::arm() {
  if (entries_.empty() || entries_.begin()->first >= armed_for_) return;
  armed_for_ = entries_.begin()->first;
  alarm_.expires_at(armed_for_);
  alarm_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) fire();
  });
}

void TimerQueue::fire() {
  armed_for_ = Instant::min();  // Callbacks that add timers need not arm the alarm each.
  const auto now = std::chrono::steady_clock::now();
  while (!entries_.empty() && entries_.begin()->first <= now) {
    Entry& entry = *entries_.extract(entries_.begin()).mapped();
    entry.queue = nullptr;
    std::exchange(entry.callback, {})();
  }
  armed_for_ = Instant::max();
  arm();
}

}  // namespace millrace
