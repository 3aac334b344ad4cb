#include "partition/clock/record.h"

#include <algorithm>

#include "base/finalized.h"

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

// The watermark moves many times a second, so an entry must not grow with what has happened in the past.
Bytes ClockRecord::entry_for(ClockRecord next) const {
  if (ChangeHistory& history = next.marks.restatements.changes; history == marks.restatements.changes)
    history = {};
  if (!has_layout_8()) return to_stored(next);  // A replica of the last release would take it for whole.

  Omissions& omitted = next.omissions.emplace();
  for (const auto& [name, feed] : feeds) {
    const auto same = next.feeds.find(name);
    if (same == next.feeds.end()) {
      omitted.forgotten_feeds.push_back(name);
    } else if (same->second == feed) {
      next.feeds.erase(same);
    }
  }
  std::vector<Absence>& absences = next.marks.absences;
  const auto first_changed = std::ranges::mismatch(absences, marks.absences).in1;
  omitted.first_absences = static_cast<uint32_t>(first_changed - absences.begin());
  absences.erase(absences.begin(), first_changed);
  return to_stored(next);
}

void ClockRecord::apply(Bytes entry) {
  ClockRecord last = std::exchange(*this, from_saved(std::move(entry)));
  if (ChangeHistory& history = marks.restatements.changes; history.entries.empty())
    history = std::move(last.marks.restatements.changes);
  const std::optional<Omissions> omitted = std::exchange(omissions, std::nullopt);
  if (!omitted) return;

  for (const std::string& name : omitted->forgotten_feeds) last.feeds.erase(name);
  for (const auto& [name, feed] : feeds) last.feeds[name] = feed;
  feeds = std::move(last.feeds);
  last.marks.absences.resize(std::min<size_t>(omitted->first_absences, last.marks.absences.size()));
  std::ranges::move(marks.absences, std::back_inserter(last.marks.absences));
  marks.absences = std::move(last.marks.absences);
}

uint32_t ClockRecord::awaited_by_cutoff() const {
  return change_holds.empty() ? 0 : std::ranges::max(std::views::values(change_holds));
}

uint32_t ClockRecord::awaited_restatement() const {
  return std::max(awaited_by_cutoff(), marks.kept.empty() ? 0 : marks.kept.back().restatement);
}

bool ClockRecord::is_open(const std::string& feed) const {
  if (feed.empty()) return unnamed.has_value();
  const auto known = feeds.find(feed);
  return known != feeds.end() && known->second.state == FeedState::kOpen;
}

Timestamp ClockRecord::writes_before(uint64_t sender) const {
  if (!writing_senders.contains(sender)) return kBeginningOfTime;
  return writer_details.contains(sender) ? writer_details.at(sender).before : kEndOfTime;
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
