#include "partition/admission/feed_scheduler.h"

#include <algorithm>
#include <cmath>

namespace millrace::partition {
namespace {

using Cause = Slowdown::Cause;

constexpr Duration kFadePeriod = 125ms;
constexpr Duration kHalfLife = 1s;
// A feed's share is its event time, but within this factor of its bytes. So one whose time stands still
// cannot keep the others out, nor one whose time leaps be kept out.
constexpr double kWeightMax = 4;
// But a feed that is among the newest of its table is not stalled, and may be far larger than the others.
constexpr double kFrontWeightMax = 64;
constexpr Duration kFrontDepth = 10s;
// How much a turn by age counts toward a feed's share. If it counted in full, feeds that are ahead would be
// given as much as the oldest, which would never close the gap.
constexpr double kWeightOfAge = 0.5;
// Late finals never slow a feed below twice the pace of the wall clock, whose usage is about this. So no
// view, however heavy or stuck, can hold up live records.
constexpr Duration kLiveUsage = 3 * kHalfLife;
// Nor do they stop a feed whose event time tells nothing.
constexpr double kReinedShareMin = 64 << 10;
// So the reins leave a node idle for no longer, should the oldest feed be slow for reasons of its own.
constexpr Duration kContentionMemory = 250ms;

}  // namespace

FeedScheduler::Age FeedScheduler::age_of(const Line& line) {
  const Request& first = line.requests.front();
  return {line.table, first.time.value_or(kEndOfTime), first.number};
}

double FeedScheduler::share_of(const Line& line, bool is_awaited) const {
  const double least = line.usage.bytes / (line.is_at_front ? kFrontWeightMax : kWeightMax);
  const double most = line.usage.bytes * kWeightMax;
  return is_awaited ? std::clamp(line.usage.event_micros * bytes_per_event_micro_, least, most) : most;
}

std::optional<Cause> FeedScheduler::reined_by(const Line& line) const {
  const std::optional<Timestamp> time = line.requests.front().time;
  const auto found = reins_.find(line.table);
  if (found == reins_.end() || (time && line.usage.event_micros <= kLiveUsage.count())) return std::nullopt;
  const auto& [for_finals, for_leaders, leaders_after] = found->second;
  if (for_finals && line.share.first > for_finals) return Cause::kFinals;
  if (for_leaders && line.share.first > for_leaders && line.reached > leaders_after) return Cause::kLoad;
  return std::nullopt;
}

void FeedScheduler::amend(Line& line, const auto& change) {
  if (line.may_go()) {
    by_age_.erase(age_of(line));
    by_share_.erase(line.share);
  }
  change();
  if (line.requests.empty()) return;
  line.share = {share_of(line, line.requests.front().time.has_value()), line.requests.front().number};
  line.reined_by = reined_by(line);
  if (line.may_go()) {
    by_age_.emplace(age_of(line), &line);
    by_share_.emplace(line.share, &line);
  }
}

FeedScheduler::Line& FeedScheduler::line_of(const FeedKey& feed) {
  Line& line = lines_[feed];
  line.table = feed.table;
  return line;
}

void FeedScheduler::add(const FeedKey& feed, Request request) {
  Line& line = line_of(feed);
  // Ages leave out the time in a socket, so requests that are read together seem to have been sent in any
  // order.
  const auto stays_ahead = [&](const Request& other) {
    return other.first_tried_at <= request.first_tried_at || (other.time && other.time < request.time);
  };
  amend(line, [&] {
    line.requests.insert(std::find_if(line.requests.rbegin(), line.requests.rend(), stays_ahead).base(),
                         request);
  });
}

void FeedScheduler::withdraw(const FeedKey& feed, uint64_t number) {
  Line& line = line_of(feed);
  amend(line, [&] { std::erase_if(line.requests, [&](const Request& it) { return it.number == number; }); });
}

void FeedScheduler::suspend(const FeedKey& feed) {
  Line& line = line_of(feed);
  amend(line, [&] { ++line.suspensions; });
}

void FeedScheduler::resume(const FeedKey& feed) {
  Line& line = line_of(feed);
  amend(line, [&] { --line.suspensions; });
}

std::optional<Cause> FeedScheduler::reined_by(const FeedKey& feed) const {
  const auto line = lines_.find(feed);
  return line != lines_.end() ? line->second.reined_by : std::nullopt;
}

std::optional<uint64_t> FeedScheduler::take(Instant now) {
  if (now - faded_at_ >= kFadePeriod) fade(now);
  if (by_share_.empty()) return std::nullopt;

  // Event times compare only within a table, so shares choose the table.
  Line& slowest = *by_share_.begin()->second;
  const bool is_for_oldest = bytes_owed_to_oldest_ >= 0;
  Line& line = is_for_oldest ? *by_age_.lower_bound({slowest.table, Timestamp::min(), 0})->second : slowest;
  const Request request = line.requests.front();
  bytes_owed_to_oldest_ += (is_for_oldest ? -1 : 1) * static_cast<int64_t>(request.bytes);
  amend(line, [&] {
    line.requests.pop_front();
    const double weight = is_for_oldest ? kWeightOfAge : 1;
    line.usage.bytes += weight * static_cast<double>(request.bytes);
    if (line.reached && request.time) {
      const double advance = static_cast<double>(micros(*request.time)) - micros(*line.reached);
      line.usage.event_micros = std::max(line.usage.event_micros + weight * advance, 0.0);
    }
    line.reached = request.time;
  });
  if (!by_share_.empty()) contended_until_ = now + kContentionMemory;
  return request.number;
}

void FeedScheduler::fade(Instant now) {
  const double kept =
      std::exp2(-std::chrono::duration<double>(now - std::exchange(faded_at_, now)) / kHalfLife);
  std::vector<double> densities;
  std::map<TableId, std::optional<Timestamp>> newest;
  std::map<TableId, const Line*> oldest;
  std::set<TableId> hurried;  // Those with a feed that could be reined in.
  for (auto& [feed, line] : lines_) {
    Usage& usage = line.usage = {line.usage.bytes * kept, line.usage.event_micros * kept};
    if (usage.event_micros >= 1) densities.push_back(usage.bytes / usage.event_micros);
    newest[line.table] = std::max(newest[line.table], line.reached);
    const bool is_hurried = line.reached ? usage.event_micros > kLiveUsage.count() : usage.bytes > 0;
    if (is_hurried || (reins_.contains(line.table) && !line.requests.empty())) hurried.insert(line.table);
    const Line*& hindmost = oldest.try_emplace(line.table, &line).first->second;
    if (line.reached.value_or(kEndOfTime) < hindmost->reached.value_or(kEndOfTime)) hindmost = &line;
  }
  if (!densities.empty()) {
    const auto median = densities.begin() + std::ssize(densities) / 2;
    std::ranges::nth_element(densities, median);
    bytes_per_event_micro_ = *median;
  }
  // Asking after finals takes a look at every view, which a table of live feeds is spared.
  std::erase_if(reins_, [&](const auto& rein) { return !hurried.contains(rein.first); });
  for (const TableId table : hurried) adjust_reins(table, *oldest.at(table), kept, now);
  std::erase_if(lines_, [](const auto& entry) {
    const Line& line = entry.second;
    return line.requests.empty() && line.suspensions == 0 && line.usage.bytes < 1;
  });
  for (auto& [feed, line] : lines_)
    amend(line,
          [&] { line.is_at_front = line.reached && *line.reached + kFrontDepth >= newest[line.table]; });
}

// For finals, the feed that sets the watermark's pace is slowed to a third, and further the longer that does
// not suffice. Feeds that were slower anyway, as live ones are beside a backlog, feel it last.
void FeedScheduler::adjust_reins(TableId table, const Line& oldest, double kept, Instant now) {
  const double share = share_of(oldest, true);
  const std::optional<double> before = reins_[table].for_finals;
  Reins& reins = reins_[table] = {};
  if (finals_are_late_(table))
    reins.for_finals = std::max(before ? *before * std::sqrt(kept) : share / 3, kReinedShareMin);
  if (now < contended_until_ && oldest.reached && oldest.usage.event_micros > kLiveUsage.count()) {
    reins.for_leaders = share;
    // Those that it will reach in about a second go with it, so the pace of all can rise.
    reins.leaders_after = *oldest.reached + Duration(std::llround(std::min(oldest.usage.event_micros, 1e15)));
  }
}

}  // namespace millrace::partition
