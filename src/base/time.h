// The two kinds of time: calendar time, which records and clocks carry, and a node's own steady time.
#pragma once

#include <chrono>
#include <cstdint>

namespace millrace {

using namespace std::chrono_literals;

using Duration = std::chrono::microseconds;

// Microseconds since the Unix epoch: event time, watermarks and wall clocks.
using Timestamp = std::chrono::sys_time<Duration>;

// Never jumps, and means nothing on another node.
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr Timestamp timestamp(int64_t micros) { return Timestamp(Duration(micros)); }
constexpr int64_t micros(Timestamp time) { return time.time_since_epoch().count(); }

// Before and after every time that can be stored, with room to add or subtract any window's size.
inline constexpr Timestamp kBeginningOfTime = timestamp(-(int64_t{1} << 62));
inline constexpr Timestamp kEndOfTime = timestamp(int64_t{1} << 62);

// The greatest multiple of `step` since the epoch that is not after `time`.
constexpr Timestamp floor_to(Timestamp time, Duration step) {
  const Duration rest = time.time_since_epoch() % step;
  return time - (rest < Duration::zero() ? rest + step : rest);
}

// [begin, end)
struct TimeRange {
  Timestamp begin = kBeginningOfTime;
  Timestamp end = kEndOfTime;

  bool contains(Timestamp time) const { return begin <= time && time < end; }
  bool overlaps(const TimeRange& other) const { return begin < other.end && other.begin < end; }
  auto operator<=>(const TimeRange&) const = default;
};

}  // namespace millrace
