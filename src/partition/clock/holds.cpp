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
// A sender that has gone may yet come back, so finals name its writes for this many times its patience at
// least. That is all for one that has no node to ask, as those of earlier releases have not.
constexpr int kPatiencesRemembered = 10;
constexpr Duration kAskAfter = 750ms;  // Of silence.
// The log covers so much more than a sender's rows, so that few of its writes wait for an entry.
constexpr Duration kLoggedAhead = 10s;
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

// Nothing if they are not all known.
std::optional<TimeRange> rows_of_unnamed(const FeedReport& report, uint64_t request) {
  const std::optional<Timestamp> earliest = value_of(report.earliest, request);
  const std::optional<Timestamp> latest = value_of(report.typical, request);
  if (!earliest || earliest > latest) return std::nullopt;
  return TimeRange{*earliest, *latest + 1us};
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

Timestamp Holds::Sender::holds_before() const {
  Timestamp before = kBeginningOfTime;
  for (const Hold& hold : std::views::values(holds))
    before = std::max(before, std::min(hold.times.end, hold.named_before));
  return before;
}

Holds::Holds(const HoldingSenders& holding, const WritingSenders& writing, const WriterDetails& details,
             Instant now)
    : term_began_at_(now), order_(now) {
  const auto inherit = [&](uint64_t id) {
    Sender sender{now, value_of(holding, id).value_or(kPatience), true};
    Hold hold{
        .heard_first_at = now, .named_before = kBeginningOfTime, .has_timed_out = !holding.contains(id)};
    if (writing.contains(id)) {
      sender.detail = value_of(details, id).value_or(WriterDetail{});
      hold.named_before = sender.detail.before;
    }
    sender.holds.emplace(kSenderItself, hold);
    feeds_[value_of(writing, id).value_or("")][id] = std::move(sender);
  };
  std::ranges::for_each(std::views::keys(writing), inherit);
  std::ranges::for_each(std::views::keys(holding), inherit);
}

const Holds::Sender* Holds::find(const FeedReport& report) const {
  const auto senders = feeds_.find(report.feed);
  if (senders == feeds_.end()) return nullptr;
  const auto sender = senders->second.find(report.sender);
  return sender == senders->second.end() ? nullptr : &sender->second;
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
                               std::optional<Timestamp> watermark) {
  if (!order_.take_if_latest(report, now, watermark.value_or(kBeginningOfTime))) return {};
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
      hold.times = rows_of_unnamed(report, request).value_or(TimeRange{});
      hold.typical = hold.has_known_rows() ? std::nullopt : value_of(report.typical, request);
      if (!known || hold.is_deferred) hold.live_from = watermark;
      hold.has_asked |= report.waiting.contains(request);
      hold.gives_way_to.reset();
      if (!has_layout_8() && !hold.has_asked && !hold.has_known_rows())
        hold.gives_way_to = value_of(report.earliest, request).value_or(kEndOfTime);
    } else {
      // The feed's progress may have overtaken it under the last leader.
      if (was_holding && now - age < term_began_at_) hold.times = {};
      // A feed's own process has no such request: whoever takes its name sends its records again.
      hold.named_before = report.streams.contains(request)
                              ? kEndOfTime
                              : value_of(report.ends, request).value_or(kBeginningOfTime);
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
  const Timestamp needed = sender.holds_before();
  sender.is_busy = report.is_busy;
  sender.detail = {report.node, needed};
  if (needed > before.detail.before) {
    sender.detail.before = std::min(needed + kLoggedAhead, kEndOfTime);
  } else if (needed > kBeginningOfTime || report.is_busy) {
    sender.detail.before = before.detail.before;
  }
  if (!sender.holds.empty() || sender.detail.before > kBeginningOfTime)
    feeds_[report.feed][report.sender] = std::move(sender);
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
    sender.holds.try_emplace(kSenderItself, Hold{now}).first->second.named_before = kEndOfTime;
    sender.detail = {write.node, kEndOfTime};
  }
  return {write.feed.empty() ? std::string(kWrites) : write.feed, write.taken_at,
          order_.take(write.sender, write.senders_age, now, watermark).unheard_through};
}

void Holds::note_progress(const FeedReport& report, std::optional<Timestamp> progress, Instant now) {
  const auto senders = feeds_.find(report.feed);
  if (senders == feeds_.end()) return;
  for (auto& [id, sender] : senders->second) {
    if (id == report.sender) continue;
    // One that began after this had fallen silent has taken its place, and sends its records again.
    sender.shares_name |= sender.detail.node.empty() && !sender.is_inherited &&
                          value_of(report.renewed_ago, kSenderItself) > now - sender.heard_at;
    for (Hold& hold : std::views::values(sender.holds)) {
      hold.times.begin = std::min(hold.times.begin, progress.value_or(kBeginningOfTime));
      if (sender.shares_name) hold.named_before = kEndOfTime;
    }
  }
}

bool Holds::was_overtaken(const FeedReport& report) const {
  return knows(report) && std::ranges::any_of(find(report)->holds, [&](const auto& numbered) {
           return report.failed.contains(numbered.first) && numbered.second.times != kHoldsNothing;
         });
}

void Holds::note_closed(const std::string& feed) {
  if (!feeds_.contains(feed)) return;
  for (Sender& sender : std::views::values(feeds_.at(feed))) {
    std::erase_if(sender.holds,
                  [](const auto& numbered) { return numbered.second.named_before < kEndOfTime; });
    for (Hold& hold : std::views::values(sender.holds)) {
      hold.times = {};
      hold.is_of_closed_feed = true;
    }
  }
  std::erase_if(feeds_.at(feed), [](const auto& known) { return known.second.holds.empty(); });
}

// The feeds were that much further back when it began.
void Holds::note_first_progress(Timestamp progress, Instant now) {
  if (!feeds_.contains("")) return;
  for (Sender& sender : std::views::values(feeds_.at(""))) {
    for (Hold& hold : std::views::values(sender.holds)) {
      if (!hold.live_from) hold.live_from = progress - (now - hold.heard_first_at);
    }
  }
}

std::map<Address, std::set<uint64_t>> Holds::silent_senders(Instant now) const {
  std::map<Address, std::set<uint64_t>> silent;
  for (const auto& senders : std::views::values(feeds_)) {
    for (const auto& [id, sender] : senders) {
      if (!sender.detail.node.empty() && now - sender.heard_at > kAskAfter)
        silent[sender.detail.node].insert(id);
    }
  }
  return silent;
}

std::vector<Absence> Holds::note_ended(const std::set<uint64_t>& ended, Instant asked_at) {
  std::vector<Absence> overtaken;
  for (auto& [feed, senders] : feeds_) {
    std::erase_if(senders, [&](const auto& known) {
      const auto& [id, sender] = known;
      if (!ended.contains(id) || sender.heard_at >= asked_at) return false;  // It may have begun anew.
      for (const auto& [request, hold] : sender.holds) {
        if (!feed.empty() && request != kSenderItself)
          overtaken.push_back({feed, hold.times.begin, hold.named_before});
      }
      return true;
    });
  }
  return overtaken;
}

void Holds::forget_node(const Address& node) {
  for (auto& senders : std::views::values(feeds_)) {
    for (Sender& sender : std::views::values(senders)) {
      if (sender.detail.node == node) sender.detail.node.clear();
    }
  }
}

void Holds::expire(Instant now, std::optional<Duration> timeout) {
  for (auto& [feed, senders] : feeds_) {
    std::erase_if(senders, [&](const auto& known) {
      const Sender& sender = known.second;
      const Duration silence = now - sender.heard_at;
      if (silence <= kPatiencesRemembered * std::max(sender.patience, kPatience)) return false;
      if (sender.shares_name && timeout) return silence > *timeout;
      return sender.detail.node.empty() || sender.holds_before() == kBeginningOfTime ||
             (timeout && silence > *timeout);
    });
    for (Sender& sender : std::views::values(senders)) {
      sender.is_gone = now - sender.heard_at > sender.patience;
      if (sender.is_gone) sender.detail.before = sender.holds_before();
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
        const Timestamp after = std::max(crossed.begin, hold.times.begin);
        const Timestamp through =
            std::min({crossed.end, hold.times.end, sender.is_gone ? hold.named_before : kEndOfTime});
        if (after < through) passed.push_back({feed.empty() ? std::string(kWrites) : feed, after, through});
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

bool Holds::has_stream(const std::string& feed) const {
  const auto senders = feeds_.find(feed);
  return senders != feeds_.end() &&
         std::ranges::any_of(std::views::values(senders->second), [](const Sender& sender) {
           return std::ranges::any_of(std::views::values(sender.holds),
                                      [](const Hold& hold) { return hold.named_before == kEndOfTime; });
         });
}

// Only the rest of the patience is passed on, or each failover would begin the wait for a dead sender again.
HoldingSenders Holds::holding_senders(const TableOptions& options, Instant now) const {
  HoldingSenders holding;
  for (const auto& [feed, senders] : feeds_) {
    for (const auto& [id, sender] : senders) {
      const auto may_hold = [&](const Hold& hold) {
        return sender.is_waited_for(hold) &&
               (hold.times != kHoldsNothing || options.idle_advance || hold.named_before > kBeginningOfTime);
      };
      const bool may_begin = sender.is_busy && !sender.is_gone && sender.detail.before > kBeginningOfTime;
      if (may_begin || std::ranges::any_of(std::views::values(sender.holds), may_hold))
        holding[id] = sender.patience - (now - sender.heard_at) / kSilenceStep * kSilenceStep;
    }
  }
  return holding;
}

std::pair<WritingSenders, WriterDetails> Holds::writing_senders() const {
  WritingSenders writing;
  WriterDetails details;
  for (const auto& [feed, senders] : feeds_) {
    for (const auto& [id, sender] : senders) {
      if (sender.detail.before == kBeginningOfTime) continue;
      writing[id] = feed;
      details[id] = sender.detail;
    }
  }
  return {std::move(writing), std::move(details)};
}

Timestamp Holds::writes_before(const FeedReport& report) const {
  return knows(report) ? find(report)->detail.before : kBeginningOfTime;
}

}  // namespace millrace::partition
