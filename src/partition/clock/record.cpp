#include "partition/clock/record.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// A sender's clock may be this far ahead of the cluster's before its stated progress is refused.
constexpr Duration kSkewTolerated = 1s;

}  // namespace

ClockRecord ClockRecord::from_saved(Bytes saved) {
  auto record = from_stored<ClockRecord>(std::move(saved));
  // Two holds of earlier releases, which have fields of their own now.
  if (record.longest_view.empty()) record.dropped_size += std::exchange(record.window_size_max, 0s);
  if (const auto [size, until] = std::exchange(record.old_hold, {0s, kBeginningOfTime}); size > 0s)
    record.shortened.push_back({{.former_size = size}, until});
  return record;
}

uint32_t ClockRecord::awaited_restatement() const {
  return change_holds.empty() ? 0 : std::ranges::max(std::views::values(change_holds));
}

bool ClockRecord::is_open(const std::string& feed) const {
  if (feed.empty()) return unnamed.has_value();
  const auto known = feeds.find(feed);
  return known != feeds.end() && known->second.state == FeedState::kOpen;
}

std::vector<FeedStatus> ClockRecord::feed_status() const {
  constexpr std::string_view kStates[] = {"open", "silent", "closed"};
  std::vector<FeedStatus> status;
  status.reserve(feeds.size());
  for (const auto& [name, feed] : feeds) {
    status.push_back(
        {name, std::string(kStates[static_cast<size_t>(feed.state)]), feed.progress, holds_watermark(feed)});
    status.back().is_leased = feed.is_leased;
  }
  return status;
}

Result<Timestamp> not_ahead(Timestamp time, const Moment& moment, std::string_view what) {
  if (!moment.knows_time())
    return fail(sqlstate::kUnavailable, "too few nodes are up to tell whether {} is in the future", what);
  const Duration ahead = std::max(time, moment.cluster_time) - moment.cluster_time;
  if (ahead <= kSkewTolerated) return time;
  // If some node's clock allows it, the fault may be the cluster's, and pass.
  const bool may_pass = ahead <= kSkewTolerated + moment.time_doubt;
  return fail(may_pass ? sqlstate::kUnavailable : sqlstate::kInvalidParameter,
              "{} is {} s ahead of the cluster's clock", what, ahead / 1s);
}

}  // namespace millrace::partition
