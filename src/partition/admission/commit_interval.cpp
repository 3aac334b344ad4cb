#include "partition/admission/commit_interval.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace millrace::partition {
namespace {

constexpr Duration kPeriodMin = 1ms;
// The rate at which the longest period is worth its wait.
constexpr double kBusyRowsPerSecond = 150'000;
constexpr size_t kRequestsToJudge = 16;
// Watching costs a wake-up, so it is rare while all is well.
constexpr int kUnwatchedBeatsMax = 15;

bool came_early(size_t early, size_t late) { return 8 * late < early + late; }

}  // namespace

void CommitInterval::note_request(size_t batch_rows) {
  ++requests_;
  rows_ += batch_rows;
}

void CommitInterval::note_beat(Instant now) {
  unwatched_beats_ = std::max(unwatched_beats_ - 1, 0);
  if (const auto early = std::exchange(requests_by_halfway_, std::nullopt)) judge(*early, requests_ - *early);
  requests_ = 0;

  using Seconds = std::chrono::duration<double>;
  const Duration elapsed = now - std::exchange(beat_at_, now);
  const auto rows = static_cast<double>(std::exchange(rows_, 0));
  rows_per_second_ =
      (rows_per_second_ * Seconds(kMemory).count() + rows) / Seconds(kMemory + elapsed).count();
  const auto worthwhile =
      static_cast<uint64_t>(rows_per_second_ / kBusyRowsPerSecond * (kPeriodMax / kPeriodMin));
  period_ = std::min<Duration>(kPeriodMin * std::bit_floor(worthwhile), fruitful_period_);
}

void CommitInterval::judge(size_t early, size_t late) {
  unwatched_beats_ = fruitful_period_ < kPeriodMax || came_early(early, late) ? 1 : kUnwatchedBeatsMax;
  early_ += early;
  late_ += late;
  if (early_ + late_ < kRequestsToJudge) return;
  if (came_early(early_, late_)) {
    fruitful_period_ = std::max(period_ / 2, kPeriodMin);
  } else if (4 * std::min(early_, late_) >= early_ + late_) {
    fruitful_period_ = std::min(2 * fruitful_period_, kPeriodMax);
  }
  early_ = late_ = 0;
}

}  // namespace millrace::partition
