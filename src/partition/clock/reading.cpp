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

uint32_t ClockState::restatements_issued() const {
  return recent_restatements.empty() ? 0 : recent_restatements.back().number;
}

uint32_t ClockState::restatements_done() const {
  const auto running = std::ranges::find(recent_restatements, false, &Restatement::done);
  return running == recent_restatements.begin() ? 0 : std::prev(running)->number;
}

const Restatement& ClockState::restatement_after(uint32_t number) const {
  const auto next = std::ranges::upper_bound(recent_restatements, number, {}, &Restatement::number);
  invariant(next != recent_restatements.end(), "a later restatement has been issued");
  return *next;
}

const Restatement* ClockState::running_restatement() const {
  const uint32_t done = restatements_done();
  return done == restatements_issued() ? nullptr : &restatement_after(done);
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
