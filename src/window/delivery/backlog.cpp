#include "window/delivery/backlog.h"

namespace millrace::window {
namespace {

// About what one reader of history holds, if its windows are large.
constexpr size_t kTurnBytes = size_t{16} << 20;
constexpr size_t kTurnsMin = 2;
constexpr size_t kSmallEventsInLimit = 64;

// Calls `visit(address, bytes)` for each thing that an event holds. Those of one window share their strings.
void for_each_part(const Event& event, auto visit) {
  size_t own_bytes = sizeof(Event) + event.json.size();
  for (const Batch* rows : {&event.rows, &event.removed}) {
    for (const Column& column : rows->columns) {
      const size_t shared_bytes = column.strings.chars.size();
      if (shared_bytes > 0) visit(column.strings.chars.data(), shared_bytes);
      own_bytes += column.memory_bytes() - shared_bytes;
    }
  }
  visit(&event, own_bytes);
}

}  // namespace

Backlog::Account::Account(Backlog& backlog, ReadingTest is_reading, std::function<void()> evict)
    : backlog_(backlog), is_reading_(std::move(is_reading)), evict_(std::move(evict)) {}

Backlog::Account::~Account() { settle(events_.size()); }

void Backlog::Account::add(EventPtr event) {
  MemoryCharge& charge = backlog_.charge_;
  for_each_part(*event, [&](const void* part, size_t bytes) {
    if (backlog_.holders_[{part, bytes}]++ == 0) charge.set(charge.bytes() + bytes);
  });
  events_.push_back(std::move(event));
  if (!place_) {
    owing_since_ = backlog_.runtime_.now();
    place_ = backlog_.debtors_.insert(backlog_.debtors_.end(), this);
  }
  if (backlog_.is_over_limit() && backlog_.tasks_.size() == 0)
    backlog_.tasks_.spawn(backlog_.evict_stalled());
}

void Backlog::Account::settle(size_t count) {
  count = std::min(count, events_.size());
  if (count == 0) return;
  MemoryCharge& charge = backlog_.charge_;
  for (const EventPtr& event : std::span(events_).first(count)) {
    for_each_part(*event, [&](const void* part, size_t bytes) {
      const auto holders = backlog_.holders_.find({part, bytes});
      if (--holders->second > 0) return;
      backlog_.holders_.erase(holders);
      charge.set(charge.bytes() - bytes);
    });
  }
  events_.erase(events_.begin(), events_.begin() + count);
  if (events_.empty()) {
    backlog_.debtors_.erase(*std::exchange(place_, std::nullopt));
  } else {
    renew();
  }
  backlog_.turns_.admit();
  backlog_.turns_with_room_.admit();
}

void Backlog::Account::renew() {
  owing_since_ = backlog_.runtime_.now();
  backlog_.debtors_.splice(backlog_.debtors_.end(), backlog_.debtors_, *place_);
}

Backlog::Backlog(Runtime& runtime)
    : runtime_(runtime),
      limit_bytes_(runtime.memory().windows_bytes_max() / 2),
      turns_(runtime, std::max(kTurnsMin, limit_bytes_ / kTurnBytes),
             [this] { return !is_far_over_limit(); }),
      // Each may pass the limit by a window, and several together would pass twice the limit.
      turns_with_room_(runtime, 1, [this] { return !is_over_limit(); }),
      charge_(runtime.memory()) {}

bool Backlog::admits(std::span<const EventPtr> events) const {
  if (!is_over_limit()) return true;
  size_t new_bytes = 0;
  for (const EventPtr& event : events) {
    for_each_part(*event, [&](const void* part, size_t bytes) {
      if (!holders_.contains({part, bytes})) new_bytes += bytes;
    });
  }
  return admits(new_bytes);
}

bool Backlog::admits(size_t new_bytes) const {
  return !is_over_limit() || new_bytes <= limit_bytes_ / kSmallEventsInLimit;
}

Task<> Backlog::evict_stalled() {
  // Not from within Account::add().
  co_await sleep(runtime_, 1ms);
  while (is_over_limit()) {
    Account& account = *debtors_.front();
    if (const Duration left = account.owing_since_ + kStall - runtime_.now(); left > 0us) {
      co_await sleep(runtime_, left);
      continue;
    }
    // Slow readers that are all at different windows could otherwise take any amount.
    if (!is_far_over_limit() && account.is_reading_()) {
      account.renew();
      continue;
    }
    ++runtime_.metrics()["window_subscribers_evicted_total"];
    account.settle(account.events_.size());
    account.evict_();
  }
}

}  // namespace millrace::window
