#include "partition/clock/reading.h"

#include <algorithm>

namespace millrace::partition {

std::vector<std::string> Marks::missing_feeds(Timestamp end) const {
  std::vector<std::string> feeds;
  for (const Absence& absence : absences) {
    if (absence.after < end && end <= absence.through) feeds.push_back(absence.feed);
  }
  std::ranges::sort(feeds);
  return feeds;
}

}  // namespace millrace::partition
