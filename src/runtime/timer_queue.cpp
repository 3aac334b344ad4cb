#include "runtime/timer_queue.h"

namespace millrace {
namespace {

// Setting the alarm is cheaper than waking for nothing. But a distant one may well be set again before then.
constexpr Duration kNearAlarm = 20ms;

}  // namespace

struct TimerQueue::Entry {
  ~Entry() {
    if (queue) queue->remove(place);
  }

  TimerQueue* queue = nullptr;  // Null once it has fired.
  Entries::iterator place;
  Callback callback;
};

TimerQueue::~TimerQueue() {
  for (const auto& [due, entry] : entries_) entry->queue = nullptr;
}

Timer TimerQueue::add(Instant due, Callback callback) {
  auto entry = std::make_shared<Entry>();
  entry->queue = this;
  entry->place = entries_.emplace(due, entry.get());
  entry->callback = std::move(callback);
  if (due < armed_for_) arm_soon();
  return entry;
}

void TimerQueue::remove(Entries::iterator place) {
  const bool was_armed = place->first == armed_for_;
  entries_.erase(place);
  if (!was_armed || armed_for_ > std::chrono::steady_clock::now() + kNearAlarm) return;
  armed_for_ = Instant::max();
  arm_soon();
}

void TimerQueue::arm_soon() {
  if (!std::exchange(arming_, true)) posts_.add_last([this] { arm(); });
}

void TimerQueue::arm() {
  arming_ = false;
  if (entries_.empty() || entries_.begin()->first >= armed_for_) return;
  if (entries_.begin()->first <= std::chrono::steady_clock::now()) return posts_.add([this] { fire(); });
  armed_for_ = entries_.begin()->first;
  alarm_.expires_at(armed_for_);
  alarm_.async_wait([this](boost::system::error_code cancelled) {
    if (!cancelled) posts_.take_turn([this] { fire(); });
  });
}

void TimerQueue::fire() {
  armed_for_ = Instant::max();
  const auto now = std::chrono::steady_clock::now();
  while (!entries_.empty() && entries_.begin()->first <= now) {
    Entry& entry = *entries_.extract(entries_.begin()).mapped();
    entry.queue = nullptr;
    std::exchange(entry.callback, {})();
    posts_.pulse_if_due();
  }
  arm_soon();
}

}  // namespace millrace
