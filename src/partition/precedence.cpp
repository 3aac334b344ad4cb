#include "partition/precedence.h"

#include <algorithm>
#include <cmath>

namespace millrace::partition {
namespace {

constexpr Duration kFadePeriod = 250ms;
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

}  // namespace

Precedence::Age Precedence::age_of(const Line& line) {
  const Request& first = line.requests.front();
  return {line.table, first.time.value_or(kEndOfTime), first.number};
}

Precedence::Share Precedence::share_of(const Line& line) const {
  const Request& first = line.requests.front();
  const double least = line.usage.bytes / (line.is_at_front ? kFrontWeightMax : kWeightMax);
  const double most = line.usage.bytes * kWeightMax;
  return {first.time ? std::clamp(line.usage.event_micros * bytes_per_event_micro_, least, most) : most,
          first.number};
}

void Precedence::amend(Line& line, const auto& change) {
  if (line.may_go()) {
    by_age_.erase(age_of(line));
    by_share_.erase(line.share);
  }
  change();
  if (line.may_go()) {
    by_age_.emplace(age_of(line), &line);
    by_share_.emplace(line.share = share_of(line), &line);
  }
}

Precedence::Line& Precedence::line_of(const FeedKey& feed) {
  Line& line = lines_[feed];
  line.table = feed.table;
  return line;
}

void Precedence::add(const FeedKey& feed, Request request) {
  Line& line = line_of(feed);
  amend(line, [&] {
    line.requests.insert(
        std::ranges::upper_bound(line.requests, request.first_tried_at, {}, &Request::first_tried_at),
        request);
  });
}

void Precedence::withdraw(const FeedKey& feed, uint64_t number) {
  Line& line = line_of(feed);
  amend(line, [&] { std::erase_if(line.requests, [&](const Request& it) { return it.number == number; }); });
}

void Precedence::suspend(const FeedKey& feed) {
  Line& line = line_of(feed);
  amend(line, [&] { ++line.suspensions; });
}

void Precedence::resume(const FeedKey& feed) {
  Line& line = line_of(feed);
  amend(line, [&] { --line.suspensions; });
}

std::optional<uint64_t> Precedence::take(Instant now) {
  if (by_share_.empty()) return std::nullopt;
  if (now - faded_at_ >= kFadePeriod) fade(now);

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
    if (line.reached && request.time > line.reached)
      line.usage.event_micros +=
          weight * (static_cast<double>(micros(*request.time)) - micros(*line.reached));
    line.reached = request.time;
  });
  return request.number;
}

void Precedence::fade(Instant now) {
  const double kept =
      std::exp2(-std::chrono::duration<double>(now - std::exchange(faded_at_, now)) / kHalfLife);
  std::vector<double> densities;
  std::map<TableId, std::optional<Timestamp>> newest;
  for (auto& [feed, line] : lines_) {
    Usage& usage = line.usage = {line.usage.bytes * kept, line.usage.event_micros * kept};
    if (usage.event_micros >= 1) densities.push_back(usage.bytes / usage.event_micros);
    newest[line.table] = std::max(newest[line.table], line.reached);
  }
  if (!densities.empty()) {
    const auto median = densities.begin() + std::ssize(densities) / 2;
    std::ranges::nth_element(densities, median);
    bytes_per_event_micro_ = *median;
  }
  std::erase_if(lines_, [](const auto& entry) {
    const Line& line = entry.second;
    return line.requests.empty() && line.suspensions == 0 && line.usage.bytes < 1;
  });
  for (auto& [feed, line] : lines_)
    amend(line,
          [&] { line.is_at_front = line.reached && *line.reached + kFrontDepth >= newest[line.table]; });
}

}  // namespace millrace::partition
