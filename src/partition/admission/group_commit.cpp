#include "partition/admission/group_commit.h"

#include "base/handle.h"

namespace millrace::partition {
namespace {

// With this many rows waiting, the fixed costs no longer matter.
constexpr size_t kRowsPerBeat = 131'072;
// A client that has stopped writing may have queries, which should not wait for beats.
constexpr Duration kQuietIdleMax = 2s;

}  // namespace

std::shared_ptr<void> GroupCommit::admit(size_t rows, size_t batch_rows) {
  commit_interval_.note_request(batch_rows);
  rows_since_beat_ += rows;
  if (rows_since_beat_ >= kRowsPerBeat) beat_now();
  return requests_.add();
}

void GroupCommit::follow_relay(Duration period) {
  if (period <= 0ms || period < own_period()) return;
  relay_period_ = std::min(period, CommitInterval::kPeriodMax);
  relayed_at_ = runtime_.now();
  beat_now();
}

void GroupCommit::beat_now() {
  if (phase_ >= Phase::kDue) return;
  phase_ = Phase::kDue;
  timer_ = runtime_.after(0ms, [this] { collect(); });
}

void GroupCommit::hear(const Address& sender) {
  if (is_flooded()) {
    // Making it quiet takes system calls, which pay only if it comes back.
    if (!quiet_senders_.insert_or_assign(sender, runtime_.now()).second)
      runtime_.network().set_quiet(sender, true);
    await_beat();
  } else if (quiet_senders_.erase(sender) > 0) {
    runtime_.network().set_quiet(sender, false);
  }
}

void GroupCommit::at_next_beat(std::weak_ptr<Callback> propose) {
  waiting_.push_back(std::move(propose));
  await_beat();
}

Task<> GroupCommit::next_beat() {
  const Future<> beaten(runtime_);
  const auto on_beat = std::make_shared<Callback>([beaten] { beaten.set(); });
  at_next_beat(on_beat);
  co_await beaten;
}

void GroupCommit::await_beat() {
  if (phase_ != Phase::kResting) return;
  phase_ = Phase::kWaiting;
  const Duration period = this->period();
  const Timestamp wall_time = runtime_.wall_time();
  Duration delay = period > 0ms ? floor_to(wall_time, period) + period - wall_time : 0ms;
  if (relay_period() > 0ms) {
    delay += period / 4;  // In case the relay has nothing for this node.
  } else if (period > 0ms && commit_interval_.is_watching()) {
    if (delay > period / 2) {
      timer_ = runtime_.after(delay - period / 2,
                              [this, due = runtime_.now() + delay, period] { look_halfway(due, period); });
      return;
    }
    commit_interval_.note_empty_half();
  }
  timer_ = runtime_.after(delay, [this] { collect(); });
}

void GroupCommit::look_halfway(Instant due, Duration period) {
  runtime_.network().collect();
  if (phase_ != Phase::kWaiting) return;
  const Duration delay = due - runtime_.now();
  if (delay > period / 4)
    commit_interval_.note_halfway();  // Or the loop is late, and has seen more than a half.
  timer_ = runtime_.after(delay, [this] { collect(); });
}

void GroupCommit::collect() {
  phase_ = Phase::kDue;
  runtime_.network().collect();
  if (delays_ == 0 || !is_flooded()) return beat();
  // Rows that miss the beat wait a whole period, and take their request with them.
  phase_ = Phase::kDelayed;
  timer_ = runtime_.after(period() / 2, [this] { beat(); });
}

std::shared_ptr<void> GroupCommit::delay_beat() {
  ++delays_;
  return on_release([this] {
    if (--delays_ == 0 && phase_ == Phase::kDelayed) timer_ = runtime_.after(0ms, [this] { beat(); });
  });
}

void GroupCommit::beat() {
  commit_interval_.note_beat(runtime_.now());
  rows_since_beat_ = 0;
  timer_.reset();
  phase_ = Phase::kResting;
  for (const std::weak_ptr<Callback>& waiting : std::exchange(waiting_, {})) {
    if (const std::shared_ptr<Callback> propose = waiting.lock()) (*propose)();
  }
  release_idle_senders();
  if (!quiet_senders_.empty()) await_beat();
}

void GroupCommit::release_idle_senders() {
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
