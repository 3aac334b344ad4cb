#include "partition/work_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace millrace::partition {
namespace {

constexpr Duration kMomentMin = 250ms;
constexpr Duration kMomentMax = 2s;

}  // namespace

// Slow disks and distant replicas need more in flight, not less.
Duration WorkLimit::moment() const { return std::clamp(2 * least_time_, kMomentMin, kMomentMax); }

double WorkLimit::finished_bytes(Instant now) const {
  return finished_bytes_ * std::exp(-std::chrono::duration<double>(now - finished_at_) / moment());
}

size_t WorkLimit::bytes(Instant now) const {
  return std::max(kBytesMin, static_cast<size_t>(finished_bytes(now)));
}

void WorkLimit::note_finished(size_t bytes, size_t bytes_beside, Instant began, Instant now) {
  finished_bytes_ = finished_bytes(now) + static_cast<double>(bytes);
  // It rises no faster than a tenth of the time that passes, so that one stall does not count.
  const Duration passed = now - std::exchange(finished_at_, now);
  if (bytes_beside < 2 * kBytesMin)
    least_time_ = std::min(now - began, least_time_ + std::min(passed, kMomentMax) / 10);
}

}  // namespace millrace::partition
