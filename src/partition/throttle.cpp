#include "partition/throttle.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace millrace::partition {
namespace {

constexpr double kLagSecondsWanted = 0.9;
// A scan that is long without this much is held up by something that fewer writes would not mend.
constexpr Duration kProcessorTimeMin = 1s;
// Feeds that were held have a backlog, which must not come all at once.
constexpr Duration kOnFor = 10s;
constexpr double kMemorySeconds = 8;
constexpr double kLagMemorySeconds = 4;
constexpr double kShareMax = 1.25;
// No view stops a table's writes, and neither does a large request or a backlog of scans.
constexpr Duration kClosedForMax = 3s;
constexpr double kScannedShareMin = 0.4;
constexpr double kRowsPerSecondMin = 250;

double seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

void Throttle::observe(Instant now, const Strain& strain) {
  const bool is_overloaded = strain.lag >= Strain::kLagMax && strain.processor_time >= kProcessorTimeMin;
  if (!is_on() || now - taken_at_ >= kClosedForMax) rows_left_ = std::max(rows_left_, 1.0);
  if (is_overloaded || is_closed()) on_until_ = now + kOnFor;

  const double passed = seconds(now - std::exchange(seen_at_, now));
  // A long scan is still working on rows that were taken before it began.
  const double kept = std::exp(-passed / std::max(kMemorySeconds, 4 * seconds(strain.lag)));
  const Duration busy = std::max(strain.busy - std::exchange(busy_seen_, strain.busy), Duration());
  rows_ *= kept;
  busy_seconds_ = busy_seconds_ * kept + seconds(busy);
  lag_seconds_ = std::max(std::min(lag_seconds_, kLagMemorySeconds) * std::exp(-passed / kLagMemorySeconds),
                          seconds(strain.lag));

  const double share = std::min(kLagSecondsWanted / std::max(lag_seconds_, 0.001), kShareMax);
  const double rate = std::max({share * rows_ / std::max(busy_seconds_, 0.001),
                                kScannedShareMin * strain.rows_per_second, kRowsPerSecondMin});
  rows_left_ = std::min(rows_left_ + rate * passed, rate / 2);
}

void Throttle::take(size_t rows) {
  taken_at_ = seen_at_;
  rows_ += static_cast<double>(rows);
  rows_left_ -= static_cast<double>(rows);
}

}  // namespace millrace::partition
