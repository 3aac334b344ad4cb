#include "partition/table/aside_stamps.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// Less than any leap that is doubted, and more than the age of a clock's reading.
constexpr Duration kAgreement = 5min;
// Every header has them.
constexpr size_t kSkippedMax = 16;

}  // namespace

Timestamp AsideStamps::stamp_of(Timestamp time) const {
  for (const TimeRange range : skipped) {
    if (time > range.begin) time += range.end - range.begin;
  }
  return time;
}

Timestamp AsideStamps::time_of(Timestamp stamp) const {
  Timestamp time = stamp;
  for (const TimeRange range : skipped) time -= std::clamp(stamp, range.begin, range.end) - range.begin;
  return time;
}

void AsideStamps::note_use(Timestamp now, Timestamp confirmed) {
  if (confirmed < now - kAgreement) doubted_at = std::max(doubted_at.value_or(confirmed), confirmed);
}

bool AsideStamps::can_settle(Timestamp now, Timestamp confirmed) const {
  return doubted_at && TimeRange{now - kAgreement, now + kAgreement}.contains(confirmed);
}

void AsideStamps::settle(Timestamp now, Timestamp last_stamp) {
  Timestamp present = stamp_of(std::max(now, doubted_at.value_or(now)));
  if (!skipped.empty()) present = std::max(present, skipped.back().end);
  doubted_at.reset();
  if (last_stamp <= present + kAgreement) return;
  skipped.push_back({present, last_stamp});
  if (skipped.size() <= kSkippedMax) return;
  // That can only make rows seem to have come later, so none expires early.
  skipped[1].begin -= skipped[0].end - skipped[0].begin;
  skipped.erase(skipped.begin());
}

}  // namespace millrace::partition
