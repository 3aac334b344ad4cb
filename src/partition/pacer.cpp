#include "partition/pacer.h"

#include "base/handle.h"

namespace millrace::partition {
namespace {

// With this many rows waiting, the fixed costs no longer matter.
constexpr size_t kRowsPerBeat = 16'384;
constexpr Duration kDelayMax = 3ms;  // Of a beat, by delay_beat().
// A larger request is worth waking for.
constexpr size_t kQuietRowsMax = 4096;
// A client that has stopped writing may have queries, which should not wait for beats.
constexpr Duration kQuietIdleMax = 2s;
// By this much a request that was held leaves before the beat.
constexpr Duration kLead = 3ms;

}  // namespace

std::shared_ptr<void> Pacer::admit(size_t rows, size_t batch_rows, Timing timing) {
  tempo_.note_request(batch_rows, timing);
  rows_since_beat_ += rows;
  if (rows_since_beat_ >= kRowsPerBeat) beat_now();
  // It does not wait twice if it has come late, or by another clock.
  if (timing == Timing::kHeldForBeat) beat_within(kLead);
  return requests_.add();
}

Timing Pacer::timing_for(size_t batch_rows) const {
  return own_period() >= kFloodPeriod && batch_rows < kRowsPerBeat ? Timing::kHeldForBeat : Timing::kOwn;
}

Task<> Pacer::await_departure(Timing timing) {
  const Duration delay = timing == Timing::kHeldForBeat ? time_to_beat(own_period()) - kLead : 0ms;
  if (delay <= 0ms && held_ == 0) co_return;
  if (delay <= 0ms || !departure_) {
    departure_ = runtime_.after(std::max<Duration>(delay, 0ms), [this] {
      departure_.reset();
      departing_.notify();
    });
  }
  ++held_;
  const std::shared_ptr<void> holding = on_release([this] { --held_; });
  co_await departing_.wait();
}

Duration Pacer::time_to_beat(Duration period) const {
  const Timestamp wall_time = runtime_.wall_time();
  return period > 0ms ? floor_to(wall_time, period) + period - wall_time : 0ms;
}

void Pacer::beat_within(Duration delay) {
  await_beat();
  if (phase_ != Phase::kWaiting || due_ <= runtime_.now() + delay) return;
  due_ = runtime_.now() + delay;
  timer_ = runtime_.after(delay, [this] { collect(); });
}

void Pacer::follow_relay(Duration period) {
  if (period <= 0ms || period < own_period()) return;
  relay_period_ = std::min(period, Tempo::kPeriodMax);
  relayed_at_ = runtime_.now();
  beat_now();
}

void Pacer::beat_now() {
  if (phase_ >= Phase::kDue) return;
  phase_ = Phase::kDue;
  timer_ = runtime_.after(0ms, [this] { collect(); });
}

void Pacer::hear(const Address& sender, size_t rows) {
  if (is_flooded() && rows <= kQuietRowsMax) {
    // Making it quiet takes system calls, which pay only if it comes back.
    if (!quiet_senders_.insert_or_assign(sender, runtime_.now()).second)
      runtime_.network().set_quiet(sender, true);
    await_beat();
  } else if (quiet_senders_.erase(sender) > 0) {
    runtime_.network().set_quiet(sender, false);
  }
}

void Pacer::at_next_beat(std::weak_ptr<Callback> propose) {
  waiting_.push_back(std::move(propose));
  await_beat();
}

Task<> Pacer::next_beat() {
  const Future<> beaten(runtime_);
  const auto on_beat = std::make_shared<Callback>([beaten] { beaten.set(); });
  at_next_beat(on_beat);
  co_await beaten;
}

void Pacer::await_beat() {
  if (phase_ != Phase::kResting) return;
  phase_ = Phase::kWaiting;
  const Duration period = this->period();
  // A relay may have nothing for this node, so it is not awaited for ever.
  const Duration delay = time_to_beat(period) + (relay_period() > 0ms ? period / 4 : 0ms);
  due_ = runtime_.now() + delay;
  if (period > 0ms && relay_period() == 0ms && tempo_.is_watching()) {
    if (delay > period / 2) {
      timer_ = runtime_.after(delay - period / 2, [this, period] { look_halfway(period); });
      return;
    }
    tempo_.note_empty_half();
  }
  timer_ = runtime_.after(delay, [this] { collect(); });
}

void Pacer::look_halfway(Duration period) {
  runtime_.network().collect();
  if (phase_ != Phase::kWaiting) return;
  const Duration delay = due_ - runtime_.now();
  if (delay > period / 4) tempo_.note_halfway();  // Or the loop is late, and has seen more than a half.
  timer_ = runtime_.after(delay, [this] { collect(); });
}

void Pacer::collect() {
  phase_ = Phase::kDue;
  runtime_.network().collect();
  if (delays_ == 0 || !is_flooded()) return beat();
  phase_ = Phase::kDelayed;
  timer_ = runtime_.after(kDelayMax, [this] { beat(); });
}

std::shared_ptr<void> Pacer::delay_beat() {
  ++delays_;
  return on_release([this] {
    if (--delays_ == 0 && phase_ == Phase::kDelayed) timer_ = runtime_.after(0ms, [this] { beat(); });
  });
}

void Pacer::beat() {
  tempo_.note_beat(runtime_.now());
  rows_since_beat_ = 0;
  timer_.reset();
  phase_ = Phase::kResting;
  for (const std::weak_ptr<Callback>& waiting : std::exchange(waiting_, {})) {
    if (const std::shared_ptr<Callback> propose = waiting.lock()) (*propose)();
  }
  release_idle_senders();
  if (!quiet_senders_.empty()) await_beat();
}

void Pacer::release_idle_senders() {
  const Instant now = runtime_.now();
  const bool flooded = is_flooded();
  if (quiet_senders_.empty() || (flooded && now - swept_at_ < kQuietIdleMax)) return;
  swept_at_ = now;
  boost::unordered::erase_if(quiet_senders_, [&](const auto& sender) {
    if (flooded && now - sender.second < kQuietIdleMax) return false;
    runtime_.network().set_quiet(sender.first, false);
    return true;
  });
}

}  // namespace millrace::partition
