// What a node measures of one table. It goes with the table, and is used only on the event loop.
#pragma once

#include <algorithm>

#include "partition/table/table.h"

namespace millrace::partition {

struct Histogram {
  static constexpr auto kUpperBounds = std::to_array<Duration>(
      {2500us, 5ms, 10ms, 25ms, 50ms, 100ms, 250ms, 500ms, 1s, 2s, 5s, 10s, 30s, 120s});

  void add(Duration value, uint32_t times = 1) {
    counts[std::ranges::lower_bound(kUpperBounds, value) - kUpperBounds.begin()] += times;
    sum_seconds += std::chrono::duration<double>(value).count() * times;
  }

  std::array<uint64_t, kUpperBounds.size() + 1> counts{};  // Not cumulative. The last has no bound.
  double sum_seconds = 0;
};

// Picks the requests to time, since reading the clock costs more than counting does: all of them while they
// are rare, and otherwise one in 16.
class Sampler {
 public:
  // How many requests the one that has just come stands for. If any, call note_sample() too.
  uint32_t next_weight() { return ++unsampled_ < stride_ ? 0 : std::exchange(unsampled_, 0); }

  void note_sample(Instant now) {
    stride_ = now - std::exchange(sampled_at_, now) < stride_ * kRareGap ? kBusyStride : 1;
  }

 private:
  static constexpr Duration kRareGap = 10ms;
  static constexpr uint32_t kBusyStride = 16;

  uint32_t unsampled_ = 0;
  uint32_t stride_ = 1;
  Instant sampled_at_;
};

// server/http/metrics.txt says what each means.
struct TableMetrics {
  OutcomeCounts records{};
  Sampler writes;
  Histogram acknowledgements;
  Histogram final_delays;
};

// The same, with the gauges of the moment. Each is known only where the clock or a shard is led.
struct TableFigures : TableMetrics {
  std::optional<Duration> watermark_lag;
  std::optional<Duration> finals_behind;
};

}  // namespace millrace::partition
