#include "window/scan/timeline.h"

#include "column/flags.h"

namespace millrace::window {
namespace {

constexpr size_t kRecentStretches = 1024;
constexpr size_t kFewTimes = 16;

}  // namespace

uint32_t Timeline::number_of(Timestamp time) {
  const auto next = std::ranges::upper_bound(by_end_, std::pair(time, UINT32_MAX));
  if (next != by_end_.end() && stretches_[next->second].contains(time)) return next->second;
  stretches_.push_back(cuts_(time));
  return by_end_.emplace(next, stretches_.back().end, size() - 1)->second;
}

void Timeline::find_numbers(std::span<const int64_t> times, uint32_t* numbers) {
  // Records that are still in the order of their arrival are mostly in one stretch.
  const uint32_t usual = number_of(timestamp(times[times.size() / 2]));
  std::fill_n(numbers, times.size(), usual);
  const auto is_other = [times = times.data(), begin = micros(stretches_[usual].begin),
                         end = micros(stretches_[usual].end)](size_t row) {
    return times[row] < begin || times[row] >= end;
  };
  const Rows others = rows_where(times.size(), is_other);
  if (recent_.empty() && others.size() <= kFewTimes) {
    for (const uint32_t row : others) numbers[row] = number_of(timestamp(times[row]));
    return;
  }
  if (recent_.empty()) {
    recent_shift_ = std::bit_width(
        static_cast<uint64_t>(micros(stretches_[usual].end) / 32 - micros(stretches_[usual].begin) / 32));
    recent_.assign(kRecentStretches, usual);
  }
  for (const uint32_t row : others) {
    uint32_t& number = recent_[static_cast<uint64_t>(times[row] >> recent_shift_) % kRecentStretches];
    if (!stretches_[number].contains(timestamp(times[row]))) number = number_of(timestamp(times[row]));
    numbers[row] = number;
  }
}

size_t Timeline::memory_bytes() const {
  return stretches_.capacity() * (sizeof(TimeRange) + sizeof(by_end_[0])) + recent_.size() * sizeof(uint32_t);
}

}  // namespace millrace::window
