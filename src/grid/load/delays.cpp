#include "grid/load/delays.h"

#include <algorithm>
#include <ranges>

namespace millrace::grid {
namespace {

double in_ms(Duration duration) { return std::chrono::duration<double, std::milli>(duration).count(); }

}  // namespace

void Delays::add(Instant began, Instant ended, int64_t weight) {
  const std::scoped_lock lock(mutex_);
  samples_.insert(std::ranges::upper_bound(samples_, ended, {}, &Sample::ended),
                  {ended, ended - began, weight});
}

Delays::Summary Delays::summarize(Instant from, Instant to) const {
  std::unique_lock lock(mutex_);
  std::vector samples(std::ranges::lower_bound(samples_, from, {}, &Sample::ended),
                      std::ranges::lower_bound(samples_, to, {}, &Sample::ended));
  lock.unlock();

  if (samples.empty()) return {};
  Summary summary{.first_ended = samples.front().ended, .last_ended = samples.back().ended};
  for (size_t i = 0; i < samples.size(); ++i) {
    summary.weight += samples[i].weight;
    if (i > 0)
      summary.longest_gap_ms =
          std::max(summary.longest_gap_ms, in_ms(samples[i].ended - samples[i - 1].ended));
  }
  std::ranges::sort(samples, {}, &Sample::delay);
  for (int64_t below = 0; const Sample& sample : samples) {
    summary.max_ms = in_ms(sample.delay);
    if (below * 2 < summary.weight) summary.p50_ms = summary.max_ms;
    if (below * 100 < summary.weight * 99) summary.p99_ms = summary.max_ms;
    below += sample.weight;
  }
  return summary;
}

Instant Delays::last_slower_than(Duration delay) const {
  const std::scoped_lock lock(mutex_);
  for (const Sample& sample : std::views::reverse(samples_)) {
    if (sample.delay > delay) return sample.ended;
  }
  return Instant::min();
}

Instant Delays::oldest_pending_at(Instant time) const {
  const std::scoped_lock lock(mutex_);
  Instant oldest = time;
  for (const Sample& sample : samples_) {
    if (sample.ended >= time) oldest = std::min(oldest, sample.ended - sample.delay);
  }
  return oldest;
}

}  // namespace millrace::grid
