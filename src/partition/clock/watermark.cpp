#include "partition/clock/watermark.h"

#include <algorithm>
#include "partition/clock/stand_in.h"

namespace millrace::partition {
namespace {

using FeedState = ClockRecord::FeedState;
using Standing = ClockRecord::Standing;

// The newest holds may not have been replicated, so a new leader gives senders this long to renew them.
constexpr Duration kHoldRenewal = 600ms;
// A feed whose records are this close to the cluster's clock is live.
constexpr Duration kLiveWithin = 1min;
// Longer than a delayed report can take, which would open a forgotten feed anew.
constexpr Duration kCloseRemembered = 10min;

// An empty time is before every other, so std::max never moves back and std::min waits for a first word.
void raise(std::optional<Timestamp>& time, std::optional<Timestamp> to) { time = std::max(time, to); }

bool has_median(std::span<const Timestamp> times) { return times.size() >= TimeSample::kRecordsMin; }

TimeSample sample_of(std::span<const Timestamp> times) {
  TimeSample sample;
  for (const Timestamp time : times) sample.points.push_back({time, 1});
  return sample;
}

// No window loses a name by this, but those between two merged absences gain one.
void merge_old(std::vector<Absence>& absences) {
  constexpr size_t kKept = Watermark::kAbsencesMax / 2;
  const auto has_end = [](const Absence& absence) { return absence.through != kEndOfTime; };
  const size_t ended = std::ranges::count_if(absences, has_end);
  if (ended <= Watermark::kAbsencesMax) return;
  std::ranges::sort(absences, std::greater(), &Absence::through);
  const std::span old = std::span(absences).last(ended - kKept);
  const auto names = std::views::transform(old, &Absence::feed);
  const bool keeps_names = std::set(names.begin(), names.end()).size() <= kKept / 2;
  std::map<std::string, Absence> merged;
  for (Absence& absence : old) {
    if (!keeps_names) absence.feed = Watermark::kOtherFeeds;
    Absence& latest = merged.try_emplace(absence.feed, absence).first->second;
    latest.after = std::min(latest.after, absence.after);
  }
  absences.resize(absences.size() - old.size());
  std::ranges::move(std::views::values(merged), std::back_inserter(absences));
}

}  // namespace

Watermark::Watermark(ClockRecord& record, const ConfirmedTime& time, Instant now)
    : record_(record),
      present_(time),
      holds_renewed_at_(record_.unnamed ? now + kHoldRenewal : now),
      holds_(record_.holding_senders, record_.writing_senders, record_.writer_details, now),
      delivered_at_(now) {
  for (const auto& [name, feed] : record_.feeds) {
    if (feed.is_leased && feed.state != FeedState::kClosed) lease_renewed_at_[name] = now;
    if (name.starts_with(kStandInPrefix) && feed.state == FeedState::kOpen) stand_in_left_at_[name] = now;
  }
  forget_closed_feeds(now);
}

void Watermark::advance(const Moment& moment) {
  holds_.expire(moment.now, moment.options.feed_timeout);
  record_.holding_senders = holds_.holding_senders(moment.options, moment.now);
  std::tie(record_.writing_senders, record_.writer_details) = holds_.writing_senders();
  end_leases(moment.now);
  for (ClockRecord::Feed& feed : std::views::values(record_.feeds)) {
    if (moment.options.allowed_lateness && feed.standing == Standing::kBehind)
      feed.standing = Standing::kHasKeptUp;
  }
  follow_feeds(moment);
}

ReportReceipt Watermark::hear(const FeedReport& report, const Moment& moment) {
  ReportReceipt receipt;
  if (take_word(report, moment)) {
    receipt.deferred = hear_of_writes(report, moment);
    receipt.refusals = hear_of_progress(report, moment);
    receipt.live_from = hear_of_live_rows(report);
  } else if (const auto known = record_.feeds.find(report.feed);
             holds_.knows(report) ||
             (known != record_.feeds.end() && known->second.state == FeedState::kSilent)) {
    hear_of_writes(report, moment);  // Another sender may yet wake the feed, and pass them.
  }
  // The next write may begin before the next round, and so may the one after it.
  if ((was_held_ || waits_for_writes_) && report.feed.empty() && !holds_.pins(record_.marks.watermark))
    follow_feeds(moment);
  receipt.watermark = record_.marks.watermark.value_or(kBeginningOfTime);
  return receipt;
}

void Watermark::hear(const UnheardWrites& writes, Instant now) {
  for (const UnheardWrite& write : writes) {
    // The watermark waits for the progress of a feed's own process anyway, or finals name it. A client may
    // report progress through another node.
    const auto known = record_.feeds.find(write.feed);
    if (write.node.empty() && known != record_.feeds.end() && known->second.state != FeedState::kClosed)
      continue;
    Absence passed = holds_.hear(write, now, record_.marks.watermark.value_or(kBeginningOfTime));
    if (record_.marks.sealing) add_ended_absence(std::move(passed));
  }
}

// Opens the report's feed if need be. Returns false if the report is out of date, or does not wake its feed.
bool Watermark::take_word(const FeedReport& report, const Moment& moment) {
  if (report.feed.empty()) {
    if (!record_.unnamed) record_.unnamed = ClockRecord::Feed{};
    return true;
  }
  if (const auto lease = lease_renewed_at_.find(report.feed); lease != lease_renewed_at_.end())
    lease->second = moment.now;
  const auto known = record_.feeds.find(report.feed);
  // The sender was only paused or cut off.
  if (report.active && known != record_.feeds.end() && known->second.is_leased && known->second.is_retired)
    open(report.feed, moment.now);
  // A report can be overtaken by the close that follows its requests.
  if (const auto closed = closed_at_.find(report.feed);
      closed != closed_at_.end() && moment.now - report.opened_ago < closed->second)
    return false;
  if (!report.opens) {
    // A feed that is unknown may have been closed and forgotten, or its opening may have been lost.
    if (known == record_.feeds.end()) {
      if (closed_at_.contains(report.feed) || (!report.active && !report.has_progress())) return false;
    } else if (const FeedState state = known->second.state;
               state == FeedState::kClosed || (state == FeedState::kSilent && !report.active)) {
      return false;
    }
  }
  open(report.feed, moment.now);
  judge_standing(report, moment);
  return true;
}

std::set<uint64_t> Watermark::hear_of_writes(const FeedReport& report, const Moment& moment) {
  if (const auto feed = record_.feeds.find(report.feed);
      feed != record_.feeds.end() && feed->second.counts()) {
    if (!report.failed.empty() && holds_.was_overtaken(report)) mark_overtaken(report.feed, {});
    if (report.has_progress()) holds_.note_progress(report, feed->second.progress, moment.now);
  }
  return holds_.hear(report, moment.now, moment.options, record_.marks.watermark);
}

Refusals Watermark::hear_of_progress(const FeedReport& report, const Moment& moment) {
  Activity& activity = activity_[report.feed];

  if (report.active || report.opens) {
    note_delivery(moment);
    activity.delivery_at_last_word = delivery_;
    stand_in_left_at_.erase(report.feed);
  }
  if (!report.times.empty() && (!report.repeats || activity.last_second.empty())) {
    activity.last_second.emplace_back(moment.now, report.times);
    while (moment.now - activity.last_second.front().first > 1s) activity.last_second.pop_front();
    activity.last_records.add({.latest = report.times.latest});
    with_new_times_.insert(report.feed);
    if (report.incomplete_through) activity.passed_stalled_at = moment.now;
  }
  if (moment.knows_time()) raise(record_.event_time, std::min(report.event_time, {moment.cluster_time}));
  if (report.caught_up_ago && moment.knows_time()) {
    const Timestamp arrival = present_.at(moment) - std::max(*report.caught_up_ago, Duration::zero());
    raise_progress(report.feed, arrival - moment.options.lateness, report.incomplete_through);
    raise(record_.event_time, arrival);
  }
  Refusals refusals;
  for (const Timestamp stated : report.stated) {
    if (const Result<Timestamp> allowed = not_ahead(stated, moment, "the stated progress")) {
      raise_progress(report.feed, stated, report.incomplete_through);
    } else {
      refusals.emplace(stated, allowed.error());
    }
  }
  return refusals;
}

// Returns ReportReceipt::live_from.
std::optional<Timestamp> Watermark::hear_of_live_rows(const FeedReport& report) {
  if (report.feed.empty()) return std::nullopt;
  ClockRecord::Feed& feed = record_.feeds.at(report.feed);
  feed.has_live_rows |= report.has_live_rows;
  if (feed.has_live_rows || feed.standing == Standing::kHasKeptUp) return std::nullopt;
  return feed.live_from;
}

void Watermark::note_ended(const std::set<uint64_t>& senders, Instant asked_at) {
  for (const Absence& overtaken : holds_.note_ended(senders, asked_at))
    mark_overtaken(overtaken.feed, {overtaken.after, overtaken.through});
}

// A request has ended without these times, which its feed's progress may have passed meanwhile.
void Watermark::mark_overtaken(const std::string& name, TimeRange times) {
  const auto feed = record_.feeds.find(name);
  if (feed == record_.feeds.end() || !feed->second.counts() || !feed->second.progress) return;
  add_ended_absence({name, std::max(times.begin, record_.marks.watermark.value_or(kBeginningOfTime)),
                     std::min(times.end, *feed->second.progress)});
}

void Watermark::judge_standing(const FeedReport& report, const Moment& moment) {
  ClockRecord::Feed& feed = record_.feeds.at(report.feed);
  if (feed.standing == Standing::kHasKeptUp) return;
  const Timestamp live = std::max(record_.marks.watermark.value_or(kBeginningOfTime), feed.live_from);
  std::optional<Timestamp> reached = report.event_time;
  if (!report.times.empty()) raise(reached, TimeSample(report.times).median());
  if (!report.stated.empty()) raise(reached, *report.stated.rbegin());
  if (report.caught_up_ago || moment.options.allowed_lateness) reached = kEndOfTime;

  if (reached) {
    feed.standing = reached < live ? Standing::kBehind : Standing::kHasKeptUp;
  } else if (!report.typical.empty()) {
    // A request that is still running may yet go back.
    feed.standing = report.typical.begin()->second < live ? Standing::kBehind : Standing::kUnknown;
  }
  raise(feed.progress, record_.marks.watermark);
}

// A load that opened before the table had a watermark has only kept up with itself. It is judged again by the
// first feed that is live. Finals name it from then on, since the watermark may pass any of its rows.
void Watermark::judge_first_loads(const Moment& moment) {
  const auto is_unjudged = [&](const std::string& name) {
    return record_.feeds.at(name).live_from == kBeginningOfTime;
  };
  auto loads = std::views::keys(lease_renewed_at_) | std::views::filter(is_unjudged);
  if (loads.empty() || moment.options.allowed_lateness || !moment.knows_time()) return;
  const Timestamp present = moment.cluster_time - moment.options.lateness - kLiveWithin;
  const auto is_live = [&](const ClockRecord::Feed& feed) {
    return feed.counts() && !feed.is_leased && feed.progress >= present;
  };
  if (std::ranges::none_of(std::views::values(record_.feeds), is_live)) return;
  for (const std::string& name : loads) {
    ClockRecord::Feed& load = record_.feeds.at(name);
    load.live_from = present;
    load.has_live_rows = true;
    load.standing = Standing::kUnknown;
  }
}

// Every step of progress that passes a stalled request is marked here, so the mark ends where that does.
void Watermark::raise_progress(const std::string& name, Timestamp to,
                               std::optional<Timestamp> incomplete_through) {
  if (incomplete_through && !name.empty()) mark_incomplete(name, std::min(to, *incomplete_through));
  raise((name.empty() ? *record_.unnamed : record_.feeds.at(name)).progress, to);
}

void Watermark::follow_median(const std::string& name, Timestamp median, const Moment& moment) {
  const Activity& activity = activity_.at(name);
  const bool passes_stalled = activity.passed_stalled_at >= activity.last_second.front().first;
  raise_progress(name, median - moment.options.lateness,
                 passes_stalled ? std::optional(kEndOfTime) : std::nullopt);
}

void Watermark::open(const std::string& name, Instant now) {
  if (!record_.feeds.contains(name) && record_.feeds.size() >= kFeedsMax) {
    std::erase_if(record_.feeds, [](const auto& feed) { return feed.second.state == FeedState::kClosed; });
    if (record_.feeds.size() >= kFeedsMax) {
      throw Error(sqlstate::kLimitExceeded, "a table may have {} feeds that are not closed", kFeedsMax);
    }
  }
  const auto [place, is_new] = record_.feeds.try_emplace(name);
  ClockRecord::Feed& feed = place->second;
  if (feed.is_leased) lease_renewed_at_[name] = now;
  if (!is_new && feed.state == FeedState::kOpen) return;

  end_absences_of(name);
  // What a closed feed promised ended with it. A silent one takes up where it left off.
  if (feed.state == FeedState::kClosed) feed.progress.reset();
  if (is_new || feed.state == FeedState::kClosed) {
    feed.standing = Standing::kUnknown;
    feed.live_from = record_.marks.watermark.value_or(kBeginningOfTime);
    feed.has_live_rows = false;
  }
  feed.state = FeedState::kOpen;
  closed_at_.erase(name);
  raise(feed.progress, record_.marks.watermark);
  activity_[name] = {.delivery_at_last_word = delivery_};
  with_new_times_.erase(name);
}

// Where the feed, or else the watermark, has come, so no window that is final already gains a name.
Timestamp Watermark::absent_after(const std::string& name) const {
  return std::max(record_.feeds.at(name).progress, record_.marks.watermark).value_or(kBeginningOfTime);
}

void Watermark::add_absences(const std::vector<std::string>& names, Timestamp through) {
  if (names.empty()) return;
  std::vector<Absence>& absences = record_.marks.absences;
  std::set<std::string> absent;
  for (const Absence& absence : absences) {
    if (absence.through == kEndOfTime) absent.insert(absence.feed);
  }
  for (const std::string& name : names) {
    if (record_.feeds.at(name).has_only_history()) continue;
    const Timestamp after = absent_after(name);
    // An absence without an end may get one before `through`.
    if (after < through && (through < kEndOfTime || !absent.contains(name)))
      absences.push_back({name, after, through});
  }
  merge_old(absences);
}

// It joins one of the same name that it touches, so that a feed or write which stays absent has only one.
void Watermark::add_ended_absence(Absence absence) {
  if (absence.after >= absence.through) return;
  std::vector<Absence>& absences = record_.marks.absences;
  for (Absence& known : std::views::reverse(absences)) {
    if (known.feed != absence.feed || known.after > absence.through || known.through < absence.after ||
        known.through == kEndOfTime)
      continue;
    known.after = std::min(known.after, absence.after);
    known.through = std::max(known.through, absence.through);
    return;
  }
  absences.push_back(std::move(absence));
  merge_old(absences);
}

void Watermark::mark_incomplete(const std::string& name, Timestamp through) {
  if (!record_.feeds.at(name).has_only_history()) add_ended_absence({name, absent_after(name), through});
}

void Watermark::end_absences(const std::function<bool(const Absence&)>& is_back) {
  const Timestamp watermark = record_.marks.watermark.value_or(kBeginningOfTime);
  std::vector<Absence>& absences = record_.marks.absences;
  for (Absence& absence : absences) {
    if (absence.through > watermark && is_back(absence)) absence.through = watermark;
  }
  std::erase_if(absences, [](const Absence& absence) { return absence.through <= absence.after; });
}

// An absence that has an end is of records that were passed or lost, and stays, unless retiring added it.
void Watermark::end_absences_of(const std::string& name) {
  ClockRecord::Feed& feed = record_.feeds.at(name);
  const bool was_retired = std::exchange(feed.is_retired, false);
  const std::optional<Timestamp> retired_through = std::exchange(feed.retired_through, std::nullopt);
  end_absences([&](const Absence& absence) {
    const bool is_of_retiring = was_retired && absence.through == retired_through.value_or(absence.through);
    return absence.feed == name && (is_of_retiring || absence.through == kEndOfTime);
  });
}

void Watermark::move_watermark(std::optional<Timestamp> to) {
  if (to <= record_.marks.watermark) return;
  // One that has its end already is of a stalled request, which the feed's progress does not make up for.
  end_absences([&](const Absence& absence) {
    if (absence.through != kEndOfTime || !record_.is_open(absence.feed)) return false;
    const ClockRecord::Feed& feed = record_.feeds.at(absence.feed);
    return !feed.counts() || feed.progress >= record_.marks.watermark;
  });
  const TimeRange crossed{record_.marks.watermark.value_or(kBeginningOfTime), *to};
  std::vector<std::string> passed;
  for (const auto& [name, feed] : record_.feeds) {
    if (feed.counts() && feed.progress < to) passed.push_back(name);
    // A stream may have live rows in the rest of its input.
    if (feed.state == FeedState::kOpen && !feed.counts() &&
        (!feed.has_only_history() || holds_.has_stream(name)))
      add_ended_absence({name, crossed.begin, crossed.end});
  }
  add_absences(passed);
  for (Absence& absence : holds_.passed_in(crossed)) add_ended_absence(std::move(absence));
  record_.marks.watermark = to;
}

void Watermark::note_delivery(const Moment& moment) {
  const Duration gap = moment.now - std::exchange(delivered_at_, moment.now);
  if (!moment.partitions_available || !moment.options.feed_timeout) return;
  // A long gap means that nobody was delivering. It still counts a little, or a feed that died beside a
  // sparse one would be waited for without end.
  const Duration timeout = *moment.options.feed_timeout;
  delivery_ += gap <= std::max<Duration>(timeout / 5, 1200ms) ? gap : timeout / 20;
}

void Watermark::apply(const ClockCommand::OpenFeed& command, const Moment& moment) {
  open(command.feed, moment.now);
  if (command.feed.starts_with(kStandInPrefix)) {
    // Its load may have been running when they did.
    const bool takes_over = held_by_stand_ins_ && held_by_stand_ins_->first == record_.marks.watermark;
    stand_in_left_at_[command.feed] = takes_over ? held_by_stand_ins_->second : moment.now;
  }
  if (!command.is_leased) return;
  record_.feeds.at(command.feed).is_leased = true;
  lease_renewed_at_[command.feed] = moment.now;
}

// Jobs may each have a name that never returns, and every round of the clock looks at all feeds.
void Watermark::forget_closed_feeds(Instant now) {
  std::vector<std::pair<Instant, std::string_view>> closed;
  for (const auto& [name, feed] : record_.feeds) {
    // The return of a retired feed ends its absence, so it stays while that lasts.
    if (feed.state != FeedState::kClosed || feed.retired_through > record_.marks.watermark) continue;
    const auto at = closed_at_.find(name);
    closed.emplace_back(at == closed_at_.end() ? Instant::min() : at->second, name);
  }
  std::ranges::sort(closed, std::greater());
  for (const auto& [at, name] : closed | std::views::drop(kClosedFeedsKept))
    record_.feeds.erase(std::string(name));
  if (now - closes_swept_at_ < kCloseRemembered) return;
  closes_swept_at_ = now;
  std::erase_if(closed_at_, [&](const auto& close) {
    return now - close.second > kCloseRemembered && !record_.feeds.contains(close.first);
  });
}

void Watermark::end_leases(Instant now) {
  std::vector<std::string> lapsed;
  for (const auto& [name, renewed_at] : lease_renewed_at_) {
    if (now - renewed_at > kLease) lapsed.push_back(name);
  }
  retire(lapsed, now);
}

void Watermark::apply(const ClockCommand::CloseFeed& command, const Moment& moment) {
  if (!record_.feeds.contains(command.feed))
    throw Error(sqlstate::kInvalidParameter, "the table has no feed \"{}\"", command.feed);
  if (moment.partitions_available) {
    if (take_small_load(command.feed, moment)) advance(moment);
  } else {
    defer_last_median(command.feed, moment);
  }
  if (record_.is_open(command.feed)) raise(record_.reached_by_closed, least_progress());
  close(command.feed, moment.now);
  end_absences_of(command.feed);
  forget_closed_feeds(moment.now);
}

// Returns whether any was not closed yet.
bool Watermark::retire(const std::vector<std::string>& names, Instant now) {
  const Timestamp through = record_.event_time.value_or(kBeginningOfTime);
  std::set<std::string> retired;
  for (const std::string& name : names) {
    const auto known = record_.feeds.find(name);
    if (known == record_.feeds.end() || known->second.state == FeedState::kClosed) continue;
    close(name, now);
    known->second.is_retired = true;
    known->second.retired_through = through;
    retired.insert(name);
  }
  if (retired.empty()) return false;
  end_absences([&](const Absence& absence) {
    return absence.through == kEndOfTime && retired.contains(absence.feed);
  });
  // Other feeds may now take the watermark over records that these had yet to send.
  add_absences({retired.begin(), retired.end()}, through);
  forget_closed_feeds(now);
  return true;
}

void Watermark::apply(const ClockCommand::RetireFeeds& command, const Moment& moment) {
  if (!retire(command.feeds, moment.now)) return;
  // Earlier senders must not take the watermark over what these had yet to send.
  record_.reached_by_closed.reset();
  record_.deferred_by_closed.reset();
  if (record_.unnamed)
    record_.unnamed->progress = std::min(record_.unnamed->progress, record_.marks.watermark);
}

// A feed that is still absent comes back as silent, so that its return or close_feed can end that.
void Watermark::apply(const ClockCommand::RestoreAbsences& command, const Moment& /*moment*/) {
  std::vector<Absence>& absences = record_.marks.absences;
  for (const Absence& absence : command.absences) {
    if (std::ranges::count(absences, absence) == 0) absences.push_back(absence);
    if (absence.through == kEndOfTime)
      record_.feeds.try_emplace(absence.feed, ClockRecord::FeedState::kSilent);
  }
  merge_old(absences);
}

void Watermark::apply(const ClockCommand::Seal& command, const Moment& moment) {
  move_watermark(or_throw(not_ahead(command.through, moment, "the time to seal")));
  record_.marks.sealing = true;
}

void Watermark::close(const std::string& name, Instant now) {
  closed_at_[name] = now;
  lease_renewed_at_.erase(name);
  stand_in_left_at_.erase(name);
  record_.feeds.at(name).state = FeedState::kClosed;
  activity_.erase(name);
  with_new_times_.erase(name);
  holds_.note_closed(name);
}

// A load with too few records for a median of its own takes one together with the loads before it.
bool Watermark::take_small_load(const std::string& name, const Moment& moment) {
  const std::vector<Timestamp> own = activity_[name].last_records.latest;
  last_loaded_.add({.latest = own});
  if (!moment.knows_time() || own.empty() || has_median(own) || !has_median(last_loaded_.latest))
    return false;
  const Timestamp median =
      std::min({sample_of(last_loaded_.latest).median(), std::ranges::max(own), moment.cluster_time});
  follow_median(name, median, moment);
  return true;
}

// Notes how far a closing feed would have taken the watermark, if no partition were missing.
void Watermark::defer_last_median(const std::string& name, const Moment& moment) {
  std::optional<Timestamp>& progress = record_.feeds.at(name).progress;
  const std::optional<Timestamp> standing = progress;
  if (with_new_times_.contains(name)) take_median(name, moment);
  take_small_load(name, moment);
  if (record_.is_open(name)) raise(record_.deferred_by_closed, least_progress());
  progress = standing;
}

void Watermark::follow_feeds(const Moment& moment) {
  was_held_ = holds_.pins(record_.marks.watermark);
  give_up_on_stand_ins(moment);
  judge_first_loads(moment);
  std::optional<Timestamp> watermark;
  if (moment.partitions_available) {
    raise(record_.reached_by_closed, std::exchange(record_.deferred_by_closed, std::nullopt));
    for (const std::string& name : std::exchange(with_new_times_, {})) take_median(name, moment);
    give_up_on_silent_feeds(moment);
    const std::optional<Duration> idle_advance = moment.options.idle_advance;
    if (idle_advance && moment.knows_time() && moment.now - delivered_at_ >= *idle_advance &&
        !holds_.any_named()) {
      watermark = floor_to(present_.at(moment) - moment.options.lateness, 500ms);
    }
  }
  const std::optional<Timestamp> least = least_progress();
  raise(watermark, least);
  if (least && !record_.marks.watermark &&
      std::ranges::any_of(std::views::values(record_.feeds), &ClockRecord::Feed::counts))
    holds_.note_first_progress(*least, moment.now);
  const std::optional<Timestamp> allowed =
      holds_.allow(record_.marks.watermark, watermark, moment.now, moment.options.feed_timeout);
  if (moment.now >= holds_renewed_at_) move_watermark(allowed);
  waits_for_writes_ = allowed < watermark;
}

void Watermark::take_median(const std::string& name, const Moment& moment) {
  const Activity& activity = activity_.at(name);
  TimeSample times;
  for (const auto& [heard_at, sample] : activity.last_second) times.add(sample);
  if (times.records() < TimeSample::kRecordsMin - 0.5) times = sample_of(activity.last_records.latest);
  if (times.empty() || !moment.knows_time()) return;
  const Timestamp median = std::min(times.median(), moment.cluster_time);
  raise(record_.event_time, median);
  if (times.records() < TimeSample::kRecordsMin - 0.5) return;
  follow_median(name, median, moment);
}

void Watermark::give_up_on_silent_feeds(const Moment& moment) {
  if (!moment.options.feed_timeout || delivery_ - delivery_at_oldest_word_ <= *moment.options.feed_timeout)
    return;
  delivery_at_oldest_word_ = delivery_;
  std::vector<std::string> silent;
  for (auto& [name, feed] : record_.feeds) {
    if (feed.state != FeedState::kOpen) continue;
    if (const Duration word = activity_[name].delivery_at_last_word;
        delivery_ - word <= *moment.options.feed_timeout) {
      delivery_at_oldest_word_ = std::min(delivery_at_oldest_word_, word);
      continue;
    }
    feed.state = FeedState::kSilent;
    silent.push_back(name);
  }
  add_absences(silent);
}

// No outage explains their silence, so the gaps between deliveries count in full. They go together, since
// each was left where the one before held the watermark: loads that keep failing would hold it without end.
void Watermark::give_up_on_stand_ins(const Moment& moment) {
  const auto times = std::views::values(stand_in_left_at_);
  if (!moment.partitions_available) std::ranges::fill(times, moment.now);
  const std::optional<Duration> timeout = moment.options.feed_timeout;
  if (times.empty() || !timeout || delivered_at_ - std::ranges::min(times) <= *timeout) return;
  held_by_stand_ins_.emplace(record_.marks.watermark, std::ranges::min(times));
  std::vector<std::string> silent;
  for (const auto& [name, left_at] : std::exchange(stand_in_left_at_, {})) {
    record_.feeds.at(name).state = FeedState::kSilent;
    silent.push_back(name);
  }
  add_absences(silent);
}

std::optional<Timestamp> Watermark::least_progress() const {
  std::optional<Timestamp> least = kEndOfTime;
  for (const auto& [name, feed] : record_.feeds) {
    if (feed.counts()) least = std::min(least, feed.progress);
  }
  if (least != kEndOfTime) return least;
  return std::max(record_.reached_by_closed, record_.unnamed ? record_.unnamed->progress : std::nullopt);
}

}  // namespace millrace::partition
