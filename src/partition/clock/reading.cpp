#include "partition/clock/reading.h"

#include <algorithm>

namespace millrace::partition {

void coalesce(std::vector<TimeRange>& ranges) {
  constexpr size_t kRangesMax = 64;
  const auto join_within = [&](Duration gap) {
    std::vector<TimeRange> joined;
    for (const TimeRange& range : ranges) {
      if (joined.empty() || range.begin - joined.back().end > gap) joined.push_back(range);
      joined.back().end = std::max(joined.back().end, range.end);
    }
    ranges = std::move(joined);
  };
  std::ranges::sort(ranges);
  join_within(0us);
  for (Duration gap = 1ms; ranges.size() > kRangesMax; gap *= 2) join_within(gap);
}

uint32_t Marks::running_restatement() const {
  const auto running = std::ranges::find(restatements, false, &Restatement::done);
  return running == restatements.end() ? 0 : static_cast<uint32_t>(running - restatements.begin()) + 1;
}

std::vector<std::string> Marks::missing_feeds(Timestamp end) const {
  std::vector<std::string> feeds;
  for (const Absence& absence : absences) {
    if (absence.after < end && end <= absence.through) feeds.push_back(absence.feed);
  }
  std::ranges::sort(feeds);
  return feeds;
}

}  // namespace millrace::partition
