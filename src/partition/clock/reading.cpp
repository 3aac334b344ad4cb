#include "partition/clock/reading.h"

#include <algorithm>

namespace millrace::partition {

Timestamp ClockState::cutoff_for_changes_after(uint32_t restated) const {
  const auto awaiting = std::ranges::upper_bound(kept, restated, {}, &KeptRecords::restatement);
  return awaiting == kept.end() ? cutoff : awaiting->from;
}

std::vector<std::string> ClockState::missing_feeds(TimeRange window) const {
  std::vector<std::string> feeds;
  for (const Absence& absence : absences) {
    if (window.overlaps({absence.after, absence.through})) feeds.push_back(absence.feed);
  }
  std::ranges::sort(feeds);
  feeds.erase(std::ranges::unique(feeds).begin(), feeds.end());
  return feeds;
}

}  // namespace millrace::partition
