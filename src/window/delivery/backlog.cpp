#include "window/delivery/backlog.h"

namespace millrace::window {
namespace {

// About what one reader of history holds, if its windows are large.
constexpr size_t kTurnBytes = size_t{16} << 20;
constexpr size_t kTurnsMin = 2;

size_t bytes_of(const Event& event) {
  return sizeof(Event) + event.json.size() + event.rows.memory_bytes() + event.removed.memory_bytes();
}

}  // namespace

Backlog::Account::Account(Backlog& backlog, std::function<void()> evict)
    : backlog_(backlog), evict_(std::move(evict)) {}

Backlog::Account::~Account() { settle(events_.size()); }

void Backlog::Account::add(EventPtr event) {
  MemoryCharge& charge = backlog_.charge_;
  if (backlog_.holders_[event.get()]++ == 0) charge.set(charge.bytes() + bytes_of(*event));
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
    const auto holders = backlog_.holders_.find(event.get());
    if (--holders->second > 0) continue;
    backlog_.holders_.erase(holders);
    charge.set(charge.bytes() - bytes_of(*event));
  }
  events_.erase(events_.begin(), events_.begin() + count);
  std::list<Account*>& debtors = backlog_.debtors_;
  if (events_.empty()) {
    debtors.erase(*std::exchange(place_, std::nullopt));
  } else {
    owing_since_ = backlog_.runtime_.now();
    debtors.splice(debtors.end(), debtors, *place_);
  }
  backlog_.turns_.admit();
}

Backlog::Backlog(Runtime& runtime)
    : runtime_(runtime),
      limit_bytes_(runtime.memory().windows_bytes_max() / 2),
      turns_(runtime, std::max(kTurnsMin, limit_bytes_ / kTurnBytes), [this] { return !is_over_limit(); }),
      charge_(runtime.memory()) {}

Task<> Backlog::evict_stalled() {
  // Not from within Account::add().
  co_await sleep(runtime_, 1ms);
  while (is_over_limit()) {
    Account& account = *debtors_.front();
    if (const Duration left = account.owing_since_ + kStall - runtime_.now(); left > 0us) {
      co_await sleep(runtime_, left);
      continue;
    }
    ++runtime_.metrics()["window_subscribers_evicted_total"];
    account.settle(account.events_.size());
    account.evict_();
  }
}

}  // namespace millrace::window
