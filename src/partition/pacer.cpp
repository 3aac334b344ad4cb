#include "partition/pacer.h"

#include <algorithm>

#include "base/handle.h"

namespace millrace::partition {
namespace {

constexpr Duration kLingerMax = 25ms;
// The rate at which the linger reaches its maximum.
constexpr double kBusyRowsPerSecond = 150'000;
// With this many rows waiting, the fixed costs no longer matter.
constexpr size_t kRowsPerBeat = 16'384;
constexpr Duration kDelayMax = 3ms;  // Of a beat, by delay_beat().
constexpr Duration kMemory = 200ms;
// A larger request is worth waking for.
constexpr size_t kQuietRowsMax = kRowsPerBeat / 4;
// Each beat looks at each quiet sender's socket, which stops paying if the sender is this slow.
constexpr Duration kQuietIdleMax = 12 * kLingerMax;

}  // namespace

std::shared_ptr<void> Pacer::admit(size_t rows, size_t batch_rows, size_t bytes) {
  std::shared_ptr<void> admitted = requests_.admit(bytes);
  if (!admitted) return nullptr;
  const bool was_short = rows_since_beat_ < kRowsPerBeat;
  rows_since_beat_ += rows;
  batch_rows_since_beat_ += batch_rows;
  if (was_short && rows_since_beat_ >= kRowsPerBeat && !on_collected_)
    timer_ = runtime_.after(0ms, [this] { collect(); });
  return admitted;
}

void Pacer::hear(const Address& sender, size_t rows) {
  if (linger() == kLingerMax && rows <= kQuietRowsMax) {
    if (quiet_senders_.insert_or_assign(sender, runtime_.now()).second)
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

void Pacer::await_beat() {
  if (timer_) return;
  // Busy nodes beat in step, by their wall clocks, so that one sync takes a node's entries and its peers'.
  const Timestamp wall_time = runtime_.wall_time();
  const Duration delay = linger() == kLingerMax ? floor_to(wall_time, kLingerMax) + kLingerMax - wall_time
                                                : last_beat_ + linger() - runtime_.now();
  timer_ = runtime_.after(delay, [this] { collect(); });
}

Duration Pacer::linger() const {
  if (!requests_.overlapped_within(kMemory)) return 0ms;
  return std::chrono::duration_cast<Duration>(kLingerMax *
                                              std::min(1.0, rows_per_second_ / kBusyRowsPerSecond));
}

void Pacer::collect() {
  if (on_collected_) return;
  on_collected_ = std::make_shared<Callback>([this] { on_collected(); });
  runtime_.network().collect();
  runtime_.post([weak = std::weak_ptr(on_collected_)] {
    if (const std::shared_ptr<Callback> on_collected = weak.lock()) (*on_collected)();
  });
}

void Pacer::on_collected() {
  if (delays_ == 0 || linger() < kLingerMax) return beat();
  delayed_ = true;
  timer_ = runtime_.after(kDelayMax, [this] { beat(); });
}

std::shared_ptr<void> Pacer::delay_beat() {
  ++delays_;
  return on_release([this] {
    if (--delays_ == 0 && delayed_) timer_ = runtime_.after(0ms, [this] { beat(); });
  });
}

void Pacer::beat() {
  using Seconds = std::chrono::duration<double>;
  const Duration elapsed = runtime_.now() - std::exchange(last_beat_, runtime_.now());
  rows_since_beat_ = 0;
  const auto rows = static_cast<double>(std::exchange(batch_rows_since_beat_, 0));
  rows_per_second_ =
      (rows_per_second_ * Seconds(kMemory).count() + rows) / Seconds(kMemory + elapsed).count();

  timer_.reset();
  on_collected_.reset();
  delayed_ = false;
  for (const std::weak_ptr<Callback>& waiting : std::exchange(waiting_, {})) {
    if (const std::shared_ptr<Callback> propose = waiting.lock()) (*propose)();
  }
  release_idle_senders();
  if (!quiet_senders_.empty()) await_beat();
}

void Pacer::release_idle_senders() {
  const Instant heard_since = linger() == kLingerMax ? last_beat_ - kQuietIdleMax : Instant::max();
  std::erase_if(quiet_senders_, [&](const auto& sender) {
    if (sender.second >= heard_since) return false;
    runtime_.network().set_quiet(sender.first, false);
    return true;
  });
}

}  // namespace millrace::partition
