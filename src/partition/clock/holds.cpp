#include "partition/clock/holds.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// A sender with a request under way reports four times a second. Nearly every node that dies has short
// requests, and all finals wait for it. A long one is rarer, and has more to lose if its node has only
// paused.
constexpr Duration kPatience = 3s;
constexpr Duration kLongRequest = 2s;
constexpr Duration kLongPatience = 30s;

// The depth from which a write gives way.
constexpr uint64_t kYieldingDepth = 4;

}  // namespace

auto Holds::in_force(bool named) const {
  return senders_ | std::views::values |
         std::views::filter([named](const Sender& sender) { return sender.named == named; }) |
         std::views::transform(&Sender::holds) | std::views::join | std::views::values |
         std::views::filter([](const Hold& hold) { return !hold.expired && !hold.is_behind; });
}

Holds::Holds(const HoldingSenders& senders, Instant now) : term_began_at_(now) {
  for (const auto& [id, patience] : senders) senders_[id] = {now, patience, false, {{0, Hold{now}}}};
}

void Holds::hear(const FeedReport& report, Instant now, std::optional<Timestamp> watermark,
                 std::optional<Timestamp> progress) {
  if (report.running.empty()) {
    senders_.erase(report.sender);
    return;
  }
  uint64_t depth = 0;
  for (const Hold& hold : in_force(false))
    depth = depth == 0 ? hold.depth + 1 : std::min(depth, hold.depth + 1);

  Sender& sender = senders_[report.sender];
  const auto known = std::exchange(sender, {now, kPatience, !report.feed.empty()}).holds;
  for (const uint64_t request : report.running) {
    // A new leader goes by the age, or each failover would begin the timeout again.
    const Duration age = report.ages.contains(request) ? report.ages.at(request) : Duration();
    // It does not know where the feeds were when a write began under the last one.
    const bool yields = depth >= kYieldingDepth && now - age >= term_began_at_;
    const std::optional<Timestamp> limit = yields ? progress : std::nullopt;
    Hold& hold = sender.holds[request] =
        known.contains(request) ? known.at(request) : Hold{sender.named ? now : now - age, limit, depth};
    if (std::max(age, now - hold.began_at) >= kLongRequest && !report.leaving)
      sender.patience = kLongPatience;
    if (report.renewed_ago.contains(request)) hold.began_at = now - report.renewed_ago.at(request);
    // A named feed is waited for until it has been silent for the timeout.
    if (sender.named && report.active) hold = {now};
    hold.is_behind = report.typical.contains(request) && report.typical.at(request) < watermark;
    const auto earliest = report.earliest.find(request);
    if (earliest != report.earliest.end() && earliest->second >= watermark)
      hold.limit = std::min(hold.limit, {earliest->second});
  }
}

void Holds::expire(Instant now, std::optional<Duration> timeout) {
  std::erase_if(senders_,
                [&](const auto& known) { return now - known.second.heard_at > known.second.patience; });
  for (Sender& sender : std::views::values(senders_)) {
    for (Hold& hold : std::views::values(sender.holds))
      hold.expired |= timeout && now - hold.began_at > *timeout;
  }
}

HoldingSenders Holds::senders() const {
  HoldingSenders holding;
  for (const auto& [id, sender] : senders_) {
    if (!std::ranges::all_of(std::views::values(sender.holds), &Hold::expired)) holding[id] = sender.patience;
  }
  return holding;
}

bool Holds::any_named() const { return std::ranges::distance(in_force(true)) > 0; }

std::optional<Timestamp> Holds::limited(std::optional<Timestamp> watermark) const {
  for (const Hold& hold : in_force(false)) watermark = std::min(watermark, hold.limit);
  return watermark;
}

}  // namespace millrace::partition
