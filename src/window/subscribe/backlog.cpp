#include "window/subscribe/backlog.h"

#include "base/handle.h"

namespace millrace::window {
namespace {

// About what one reader of history holds, if its windows are large.
constexpr size_t kTurnBytes = size_t{16} << 20;
constexpr size_t kTurnsMin = 2;
constexpr size_t kSharesInLimit = 64;

// Without the strings, which it may share.
size_t own_bytes(const Event& event) {
  size_t bytes = sizeof(Event) + event.json.size() + event.json_head.blocks.size();
  for (const Batch* rows : {&event.rows, &event.removed}) {
    for (const Column& column : rows->columns) bytes += column.memory_bytes() - column.strings.chars.size();
  }
  return bytes;
}

// Calls `visit(address, bytes)` for each thing that an event holds. Those of one window share their strings.
void for_each_part(const Event& event, auto visit) {
  for (const Batch* rows : {&event.rows, &event.removed}) {
    for (const Column& column : rows->columns) {
      if (!column.strings.chars.empty()) visit(column.strings.chars.data(), column.strings.chars.size());
    }
  }
  visit(&event, own_bytes(event));
}

}  // namespace

Backlog::Account::Account(Backlog& backlog, ReadingTest is_reading, std::function<void()> evict)
    : backlog_(backlog), is_reading_(std::move(is_reading)), evict_(std::move(evict)) {}

Backlog::Account::~Account() {
  set_spooled(0);
  settle(events_.size());
}

void Backlog::Account::count(const Event& event) {
  MemoryCharge& charge = backlog_.charge_;
  for_each_part(event, [&](const void* part, size_t bytes) {
    if (backlog_.holders_[{part, bytes}]++ == 0) charge.set(charge.bytes() + bytes);
  });
}

void Backlog::Account::take_place() {
  if (events_.empty() && spooled_bytes_ == 0) {
    if (place_) backlog_.debtors_.erase(*std::exchange(place_, std::nullopt));
    return;
  }
  if (!place_) {
    owing_since_ = backlog_.runtime_.now();
    place_ = backlog_.debtors_.insert(backlog_.debtors_.end(), this);
  }
  if (backlog_.is_short() && backlog_.tasks_.size() == 0) backlog_.tasks_.spawn(backlog_.evict_stalled());
}

void Backlog::Account::add(EventPtr event) {
  count(*event);
  events_.push_back(std::move(event));
  take_place();
}

void Backlog::Account::add_first(std::span<const EventPtr> events) {
  for (const EventPtr& event : events) count(*event);
  events_.insert(events_.begin(), events.begin(), events.end());
  take_place();
  renew();
}

void Backlog::Account::set_spooled(uint64_t bytes) {
  backlog_.spooled_bytes_ += bytes - std::exchange(spooled_bytes_, bytes);
  take_place();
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
  renew();
  take_place();
  backlog_.freed_.notify();
}

void Backlog::Account::renew() {
  owing_since_ = backlog_.runtime_.now();
  backlog_.debtors_.splice(backlog_.debtors_.end(), backlog_.debtors_, *place_);
}

Backlog::Backlog(Runtime& runtime, const Tuning& tuning)
    : runtime_(runtime),
      limit_bytes_(std::min(runtime.memory().windows_bytes_max() / 2, tuning.backlog_bytes_max)),
      share_bytes_min_(tuning.subscribers_bytes_min),
      turns_(runtime, std::max(kTurnsMin, limit_bytes_ / kTurnBytes)),
      change_turns_(runtime, kTurnsMin),
      memory_turns_(runtime, 1),
      freed_(runtime),
      charge_(runtime.memory()),
      kept_charge_(runtime.memory()),
      baselines_(runtime) {}

Task<Turns::Turn> Backlog::wait_for_memory() {
  Turns::Turn turn = co_await memory_turns_.take();
  const Instant deadline = runtime_.now() + kStall / 2;
  while (is_over(limit_bytes_) && runtime_.now() < deadline) co_await freed_.wait_until(deadline);
  co_return turn;
}

bool Backlog::has_room_for(std::span<const EventPtr> events, bool are_for_all) const {
  return !is_over(are_for_all ? 2 * limit_bytes_ : limit_bytes_) ||
         std::ranges::all_of(events, [&](const EventPtr& event) {
           return holders_.contains({event.get(), own_bytes(*event)});
         });
}

size_t Backlog::share_bytes() const {
  if (!is_over(limit_bytes_)) return SIZE_MAX;
  return is_over(2 * limit_bytes_) ? share_bytes_min_
                                   : std::max(share_bytes_min_, limit_bytes_ / kSharesInLimit);
}

// The newest stays whatever its size, since it is the one that most subscribers are about to ask for.
std::shared_ptr<void> Backlog::keep(std::span<const EventPtr> events, size_t other_bytes,
                                    std::function<void()> drop) {
  size_t bytes = other_bytes;
  for (const EventPtr& event : events) bytes += own_bytes(*event);
  while (!kept_.empty() && kept_charge_.bytes() + bytes > limit_bytes_ / 2) {
    const std::function<void()> drop_oldest = kept_.front();
    drop_oldest();
  }
  kept_charge_.set(kept_charge_.bytes() + bytes);
  return on_release([this, bytes, place = kept_.insert(kept_.end(), std::move(drop))] {
    kept_charge_.set(kept_charge_.bytes() - bytes);
    kept_.erase(place);
  });
}

Task<> Backlog::evict_stalled() {
  // Not from within Account::add().
  co_await sleep(runtime_, 1ms);
  while (is_short()) {
    Account& account = *debtors_.front();
    if (const Duration left = account.owing_since_ + kStall - runtime_.now(); left > 0us) {
      co_await sleep(runtime_, left);
      continue;
    }
    if (account.is_reading_()) {
      account.renew();
      continue;
    }
    ++runtime_.metrics()["window_subscribers_evicted_total"];
    account.set_spooled(0);
    account.settle(account.events_.size());
    account.evict_();
  }
}

}  // namespace millrace::window
