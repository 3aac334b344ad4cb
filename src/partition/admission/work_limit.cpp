#include "partition/admission/work_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace millrace::partition {
namespace {

// A beat may take in all of it at once, and every step of a final, and every heartbeat, waits for that.
constexpr Duration kMomentMin = 125ms;
constexpr Duration kMomentMax = 2s;
constexpr Duration kOverdueMin = 750ms;

}  // namespace

// Slow disks and distant replicas need more in flight, not less.
Duration WorkLimit::moment() const { return std::clamp(2 * idle_time_, kMomentMin, kMomentMax); }

Duration WorkLimit::overdue_after() const { return std::max(3 * moment(), kOverdueMin); }

double WorkLimit::finished_bytes(Instant now) const {
  return finished_bytes_ * std::exp(-std::chrono::duration<double>(now - finished_at_) / moment());
}

size_t WorkLimit::bytes(Instant now) const {
  return std::max(kBytesMin, static_cast<size_t>(finished_bytes(now)));
}

void WorkLimit::note_finished(size_t bytes, size_t bytes_beside, Instant began, Instant now) {
  finished_bytes_ = finished_bytes(now) + static_cast<double>(bytes);
  // It moves by a tenth of the time that passes, so neither one stall counts, nor one quick sync of a busy
  // disk.
  const Duration step = std::min(now - std::exchange(finished_at_, now), kMomentMax) / 10;
  if (bytes_beside < 2 * kBytesMin)
    idle_time_ = std::clamp(now - began, idle_time_ - step, idle_time_ + step);
}

void WorkLimit::note_turn(Duration time) {
  if (time > kMomentMin) idle_time_ -= std::min(idle_time_, time / 4);
}

}  // namespace millrace::partition
