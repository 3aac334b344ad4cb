#include "partition/clock/holds.h"

#include <algorithm>

#include "base/finalized.h"

namespace millrace::partition {
namespace {

// A sender with a request under way reports four times a second. Nearly every node that dies has short
// requests, and all finals wait for it. A long one is rarer, and has more to lose if its node has only
// paused.
constexpr Duration kPatience = 3s;
constexpr Duration kLongRequest = 2s;
constexpr Duration kLongPatience = 30s;
// A sender that has gone may yet come back, so finals name its writes for this many times its patience.
constexpr int kPatiencesRemembered = 10;
// The next leader learns of a sender's silence in steps of this, which one that is reporting never reaches.
constexpr Duration kSilenceStep = 500ms;
// How long a move waits before it takes its turn, and then how long new writes wait for it at most.
constexpr Duration kTurnTime = 1s;
// A turn that fails has made writers wait for nothing. From the second in a row, the pause before the next
// doubles, this often at most.
constexpr int kPauseDoublingsMax = 4;
// A chain of writes times out in so many steps, which bounds the memory.
constexpr int kStepsPerTimeout = 256;

constexpr TimeRange kHoldsNothing{kEndOfTime, kEndOfTime};

template <class T>
std::optional<T> value_of(const std::map<uint64_t, T>& values, uint64_t request) {
  const auto found = values.find(request);
  return found == values.end() ? std::nullopt : std::optional(found->second);
}

TimeRange times_of_unnamed(const FeedReport& report, uint64_t request,
                           std::optional<Timestamp> history_before) {
  const std::optional<Timestamp> earliest = value_of(report.earliest, request);
  const std::optional<Timestamp> typical = value_of(report.typical, request);
  if (earliest && earliest <= typical) return {*earliest, *typical + 1us};
  return typical && typical < history_before ? kHoldsNothing : TimeRange{};
}

}  // namespace

void Holds::for_each_in_force(const auto& visit) const {
  for (const auto& [feed, senders] : feeds_) {
    for (const Sender& sender : std::views::values(senders)) {
      for (const Hold& hold : std::views::values(sender.holds)) {
        if (sender.is_waited_for(hold)) visit(feed, hold);
      }
    }
  }
}

Holds::Holds(const HoldingSenders& holding, const WritingSenders& writing, Instant now)
    : term_began_at_(now), order_(now) {
  for (const auto& [id, feed] : writing)
    feeds_[feed][id] = {now, kPatience, true, false, {{0, {.heard_first_at = now, .has_timed_out = true}}}};
  for (const auto& [id, patience] : holding) {
    const Hold hold{.heard_first_at = now, .is_named_if_passed = writing.contains(id)};
    feeds_[value_of(writing, id).value_or("")][id] = {now, patience, true, false, {{0, hold}}};
  }
}

// The last leader may not have told its feed.
Holds::Sender Holds::take_sender(const FeedReport& report) {
  for (const std::string& feed : {report.feed, std::string()}) {
    const auto senders = feeds_.find(feed);
    if (senders == feeds_.end()) continue;
    if (auto known = senders->second.extract(report.sender)) return std::move(known.mapped());
  }
  return {};
}

std::set<uint64_t> Holds::hear(const FeedReport& report, Instant now, const TableOptions& options,
                               Timestamp watermark, std::optional<Timestamp> history_before) {
  if (!order_.take_if_latest(report, now, watermark)) return {};
  const Sender before = take_sender(report);
  const bool was_holding = before.is_inherited && !before.holds.begin()->second.has_timed_out;
  Sender sender{now, kPatience};
  std::set<uint64_t> deferred;
  for (const uint64_t request : report.running) {
    // A new leader goes by the age, or each failover would begin the timeout again.
    const Duration age = value_of(report.ages, request).value_or(0s);
    const std::optional<Hold> known = value_of(before.holds, request);
    Hold hold = known.value_or(Hold{now, now - age, kHoldsNothing});
    if (report.feed.empty()) {
      hold.times = times_of_unnamed(report, request, history_before);
      hold.is_named_if_passed = true;
      hold.has_asked |= report.waiting.contains(request);
      hold.gives_way_to.reset();
      if (!has_layout_8() && !hold.has_asked && !hold.has_known_rows())
        hold.gives_way_to = value_of(report.earliest, request).value_or(kEndOfTime);
    } else {
      // The feed's progress may have overtaken it under the last leader.
      if (was_holding && now - age < term_began_at_) hold.times = {};
      hold.is_named_if_passed = report.streams.contains(request);
      if (report.active || !known) hold.timed_from = now;
    }
    if (hold.is_deferred) hold.heard_first_at = now;
    hold.is_deferred = (!known || hold.is_deferred) && report.waiting.contains(request) && turn_ &&
                       turn_->is_on(now) && hold.times.begin < turn_->to;
    if (hold.is_deferred) {
      deferred.insert(request);
      hold.times = {turn_->to, std::max(turn_->to, hold.times.end)};
    }
    if (const std::optional<Duration> ago = value_of(report.renewed_ago, request)) {
      hold.timed_from = now - *ago;
      hold.is_renewed = true;
    }
    // A named feed whose node has died goes on through another at once, and its finals should too.
    const bool has_much_to_lose =
        report.feed.empty() ? !hold.has_known_rows() : options.idle_advance.has_value();
    if (has_much_to_lose && std::max(age, now - hold.heard_first_at) >= kLongRequest && !report.leaving)
      sender.patience = kLongPatience;
    sender.holds.emplace(request, hold);
  }
  if (!sender.holds.empty()) feeds_[report.feed][report.sender] = std::move(sender);
  // This may have been the end of an old write, whose client is about to begin another.
  begin_turn_if_due(now);
  return deferred;
}

Absence Holds::hear(const UnheardWrite& write, Instant now, Timestamp watermark) {
  if (!order_.has_heard(write.sender, write.senders_age)) {
    Sender& sender = feeds_[write.feed][write.sender];
    sender.heard_at = now;
    sender.patience = std::max(sender.patience, kPatience);
    sender.is_gone = false;
    sender.holds.try_emplace(kSenderItself, Hold{now});
  }
  return {write.feed.empty() ? std::string(kWrites) : write.feed, write.taken_at,
          order_.take(write.sender, write.senders_age, now, watermark).unheard_through};
}

void Holds::note_progress(const FeedReport& report, std::optional<Timestamp> progress) {
  const auto senders = feeds_.find(report.feed);
  if (senders == feeds_.end()) return;
  for (auto& [id, sender] : senders->second) {
    if (id == report.sender) continue;
    for (Hold& hold : std::views::values(sender.holds))
      hold.times.begin = std::min(hold.times.begin, progress.value_or(kBeginningOfTime));
  }
}

bool Holds::was_overtaken(const FeedReport& report) const {
  const auto senders = feeds_.find(report.feed);
  if (senders == feeds_.end() || !senders->second.contains(report.sender)) return false;
  return std::ranges::any_of(senders->second.at(report.sender).holds, [&](const auto& numbered) {
    return report.failed.contains(numbered.first) && numbered.second.times != kHoldsNothing;
  });
}

void Holds::expire(Instant now, std::optional<Duration> timeout) {
  for (auto& [feed, senders] : feeds_) {
    std::erase_if(senders, [&](const auto& known) {
      return now - known.second.heard_at > kPatiencesRemembered * std::max(known.second.patience, kPatience);
    });
    for (Sender& sender : std::views::values(senders)) {
      sender.is_gone = now - sender.heard_at > sender.patience;
      for (Hold& hold : std::views::values(sender.holds)) {
        if (!sender.is_inherited) hold.has_timed_out = timeout && now - hold.timed_from > *timeout;
      }
    }
  }
  std::erase_if(feeds_, [](const auto& feed) { return feed.second.empty(); });
}

// Writes that overlap without a gap time out together: each may be young, but the watermark waits for them no
// longer than it would for one.
std::optional<Timestamp> Holds::allow(std::optional<Timestamp> watermark, std::optional<Timestamp> due,
                                      Instant now, std::optional<Duration> timeout) {
  const Timestamp reached = watermark.value_or(kBeginningOfTime);
  const Timestamp wanted = std::max(reached, due.value_or(kBeginningOfTime));
  std::erase_if(due_since_, [&](const auto& since) { return since.second <= reached; });
  for (; timeout && !due_since_.empty() && now - due_since_.front().first > *timeout; due_since_.pop_front())
    overdue_ = due_since_.front().second;

  Timestamp allowed = wanted;
  Timestamp allowed_by_feeds = wanted;
  for_each_in_force([&](const std::string& feed, const Hold& hold) {
    const bool times_out_with_others = feed.empty() && !hold.is_renewed;
    Timestamp limit = std::max({reached, hold.times.begin, times_out_with_others ? overdue_ : reached});
    if (reached >= hold.times.end) return;
    if (hold.gives_way_to && turn_ && turn_->is_on(now))
      limit =
          std::max(limit, std::min(turn_->to, hold.gives_way_to < reached ? kEndOfTime : *hold.gives_way_to));
    allowed = std::min(allowed, limit);
    if (!feed.empty()) allowed_by_feeds = std::min(allowed_by_feeds, limit);
  });
  if (!timeout || allowed == wanted) {
    due_since_.clear();
    overdue_ = kBeginningOfTime;
  } else if (due_since_.empty() || (wanted > due_since_.back().second &&
                                    now - due_since_.back().first >= *timeout / kStepsPerTimeout)) {
    due_since_.emplace_back(now, wanted);
  }
  follow_turn(allowed, allowed_by_feeds, now);
  return allowed > kBeginningOfTime ? std::optional(allowed) : std::nullopt;
}

bool Holds::Turn::is_on(Instant now) const { return began_at && now - *began_at < kTurnTime; }

void Holds::follow_turn(Timestamp allowed, Timestamp wanted, Instant now) {
  if (allowed >= wanted || (turn_ && allowed >= turn_->to)) {
    turns_failed_ = 0;
    turn_.reset();
  } else if (turn_ && turn_->began_at && !turn_->is_on(now)) {
    turns_failed_ = std::min(turns_failed_, kPauseDoublingsMax) + 1;
    turn_.reset();
  } else if (turn_ && wanted < turn_->to) {
    turn_.reset();
  }
  if (allowed >= wanted) return;
  if (!turn_) turn_ = {wanted, now};
  turn_->last_wanted = wanted;
  begin_turn_if_due(now);
}

// A turn is of no use while a write that is already old is still in the way.
void Holds::begin_turn_if_due(Instant now) {
  const Duration pause = kTurnTime * (1 << std::max(turns_failed_ - 1, 0));
  if (!turn_ || turn_->began_at || now - turn_->wanted_at < pause) return;
  bool has_old_write = false;
  for_each_in_force([&](const std::string& /*feed*/, const Hold& hold) {
    has_old_write |= hold.times.begin < turn_->last_wanted && now - hold.heard_first_at >= kTurnTime;
  });
  if (has_old_write) return;
  turn_->to = turn_->last_wanted;
  turn_->began_at = now;
}

bool Holds::pins(std::optional<Timestamp> watermark) const {
  bool is_pinned = false;
  const Timestamp reached = watermark.value_or(kBeginningOfTime);
  for_each_in_force(
      [&](const std::string& /*feed*/, const Hold& hold) { is_pinned |= hold.times.contains(reached); });
  return is_pinned;
}

std::vector<Absence> Holds::passed_in(TimeRange crossed) const {
  std::vector<Absence> passed;
  for (const auto& [feed, senders] : feeds_) {
    for (const Sender& sender : std::views::values(senders)) {
      for (const Hold& hold : std::views::values(sender.holds)) {
        if (!hold.times.overlaps(crossed) || (sender.is_gone && !hold.is_named_if_passed)) continue;
        passed.push_back({feed.empty() ? std::string(kWrites) : feed,
                          std::max(crossed.begin, hold.times.begin), std::min(crossed.end, hold.times.end)});
      }
    }
  }
  return passed;
}

bool Holds::any_named() const {
  bool has_one = false;
  for_each_in_force([&](const std::string& feed, const Hold& /*hold*/) { has_one |= !feed.empty(); });
  return has_one;
}

// Only the rest of the patience is passed on, or each failover would begin the wait for a dead sender again.
HoldingSenders Holds::holding_senders(const TableOptions& options, Instant now) const {
  HoldingSenders holding;
  for (const auto& [feed, senders] : feeds_) {
    for (const auto& [id, sender] : senders) {
      for (const Hold& hold : std::views::values(sender.holds)) {
        const bool may_hold = hold.times != kHoldsNothing ||
                              (!feed.empty() && (options.idle_advance || hold.is_named_if_passed));
        if (may_hold && sender.is_waited_for(hold))
          holding[id] = sender.patience - (now - sender.heard_at) / kSilenceStep * kSilenceStep;
      }
    }
  }
  return holding;
}

WritingSenders Holds::writing_senders() const {
  WritingSenders writing;
  for (const auto& [feed, senders] : feeds_) {
    for (const auto& [id, sender] : senders) {
      for (const Hold& hold : std::views::values(sender.holds)) {
        const bool may_hold = hold.times != kHoldsNothing || (!feed.empty() && sender.is_waited_for(hold));
        if (may_hold && hold.is_named_if_passed) writing[id] = feed;
      }
    }
  }
  return writing;
}

}  // namespace millrace::partition
