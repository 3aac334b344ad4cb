#include "partition/clock/timekeeper.h"

#include <algorithm>
#include <cmath>

#include "base/spill_space.h"

namespace millrace::partition {
namespace {

using FeedState = ClockRecord::FeedState;

// The newest holds may not have been replicated, so a new leader gives senders this long to renew them.
constexpr Duration kHoldRenewal = 600ms;
// A sender's clock may be this far ahead of the cluster's before its stated progress is refused.
constexpr Duration kSkewTolerated = 1s;

// Retention keeps out of a window for this long after the watermark has passed it, so that its final can be
// computed even across a failover.
constexpr Duration kPublishingTime = 20s;
// Or for this long in all, if faults keep cutting that time short.
constexpr Duration kBrokenPublishingTime = 90s;

// An empty time is before every other, so std::max never moves back and std::min waits for a first word.
void raise(std::optional<Timestamp>& time, std::optional<Timestamp> to) { time = std::max(time, to); }

Result<Timestamp> not_ahead(Timestamp time, const Moment& moment, std::string_view what) {
  const Duration ahead = std::max(time, moment.cluster_time) - moment.cluster_time;
  if (ahead <= kSkewTolerated) return time;
  // If some node's clock allows it, the fault may be the cluster's, and pass.
  const bool may_pass = ahead <= kSkewTolerated + moment.time_doubt;
  return fail(may_pass ? sqlstate::kUnavailable : sqlstate::kInvalidParameter,
              "{} is {} s ahead of the cluster's clock", what, ahead / 1s);
}

bool has_median(std::span<const Timestamp> times) { return times.size() >= TimeSample::kRecordsMin; }

TimeSample sample_of(std::span<const Timestamp> times) {
  TimeSample sample;
  for (const Timestamp time : times) sample.points.push_back({time, 1});
  return sample;
}

// A reader that had followed neither is then sent the windows of both, and some that lie between.
// The one to fold into the next, which is none of the newest. A cursor between the two is then taken to have
// missed both, so they should span few restatements for their age, and expire at about the same time.
size_t least_missed(std::span<const Restatement> done) {
  const auto harm = [&](size_t place) {
    const Restatement& earlier = done[place];
    const Restatement& later = done[place + 1];
    if (earlier.changed.empty() && earlier.cause != Restatement::Cause::kLoss) return 0.0;
    const double span = later.number - (place == 0 ? 0 : done[place - 1].number);
    const auto first_second = [](const Restatement& one) {
      return micros(one.changed.empty() ? kEndOfTime : one.changed.front().begin) / 1e6;
    };
    const double seconds_apart = std::max(first_second(later) - first_second(earlier), 0.0);
    return span / (done.back().number - later.number + 1) * std::log2(2 + seconds_apart);
  };
  return std::ranges::min(std::views::iota(size_t{0}, done.size() - Timekeeper::kRestatementsMax - 1), {},
                          harm);
}

// Where the records begin that the roll-ups may need, to save restated windows. Those may be waiting for the
// room that earlier records take.
Timestamp needed_for_restatements_from(const ClockState& marks) {
  Timestamp from = kEndOfTime;
  for (const Restatement& restatement : marks.recent_restatements) {
    if (marks.rollups.behind(restatement.number) == nullptr) continue;
    if (restatement.cause == Restatement::Cause::kLoss) return kBeginningOfTime;
    // Which windows of its period it changes is known only when it is done.
    if (!restatement.done) from = std::min(from, restatement.period.begin);
    for (const TimeRange changed : restatement.changed) from = std::min(from, changed.begin);
  }
  return marks.rollups.needed_from(std::max(from, kBeginningOfTime));
}

void fold_into(Restatement& later, const Restatement& earlier) {
  if (later.is_precaution() && !earlier.is_precaution()) later.period = {kEndOfTime, kEndOfTime};
  later.watermark = std::max(later.watermark, earlier.watermark);
  later.retained_from = std::min(later.retained_from, earlier.retained_from);
  later.changed.insert(later.changed.end(), earlier.changed.begin(), earlier.changed.end());
  coalesce(later.changed);
  if (earlier.cause == Restatement::Cause::kLoss) later.cause = earlier.cause;
}

}  // namespace

ClockRecord ClockRecord::from_saved(Bytes saved) {
  auto record = from_stored<ClockRecord>(std::move(saved));
  // In layout 1 a restatement's number is its place in the list.
  for (uint32_t place = 1; Restatement& restatement : record.marks.recent_restatements) {
    restatement.number = std::max(restatement.number, place++);
  }
  return record;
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
  }
  return status;
}

Timekeeper::Timekeeper(ClockRecord record, Instant now)
    : record_(std::move(record)),
      holds_renewed_at_(record_.unnamed ? now + kHoldRenewal : now),
      holds_(record_.holding_senders, now),
      delivered_at_(now),
      landmarks_(record_.landmarks),
      landmarks_recorded_at_(now),
      expired_at_(now),
      restatements_seen_(record_.marks.restatements_done()) {
  // Nothing tells how long the clock had no leader, so a long outage is taken for a leap too.
  if (record_.believed_time) believed_ = {now - record_.doubted_for, *record_.believed_time};
}

Refusals Timekeeper::hear(const FeedReport& report, const Moment& moment) {
  // A report can be overtaken by the close that follows its requests.
  if (const auto closed = closed_at_.find(report.feed);
      closed != closed_at_.end() && moment.now - report.opened_ago < closed->second)
    return {};
  if (report.feed.empty() || moment.options.idle_advance)
    holds_.hear(report, moment.now, record_.marks.watermark,
                report.feed.empty() ? least_progress() : std::nullopt);
  if (report.feed.empty()) {
    if (!record_.unnamed) record_.unnamed = ClockRecord::Feed{};
  } else if (const auto known = record_.feeds.find(report.feed);
             !report.opens && known != record_.feeds.end()) {
    const FeedState state = known->second.state;
    if (state == FeedState::kClosed || (state == FeedState::kSilent && !report.active)) return {};
  }
  if (!report.feed.empty()) open(report.feed);
  Activity& activity = activity_[report.feed];

  if (report.active || report.opens) {
    note_delivery(moment);
    activity.delivery_at_last_word = delivery_;
  }
  if (!report.times.empty() && (!report.repeats || activity.last_second.empty())) {
    activity.last_second.emplace_back(moment.now, report.times);
    while (moment.now - activity.last_second.front().first > 1s) activity.last_second.pop_front();
    activity.last_records.add({.latest = report.times.latest});
    with_new_times_.insert(report.feed);
    if (report.incomplete_through) activity.passed_stalled_at = moment.now;
  }
  raise(record_.event_time, std::min(report.event_time, {moment.cluster_time}));
  if (report.caught_up_ago && !moment.time_may_be_ahead) {
    const Timestamp arrival = moment.cluster_time - std::max(*report.caught_up_ago, Duration::zero());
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
  // The next write may begin before the next round, and so may the one after it.
  if (was_held_ && report.feed.empty() && holds_.limited(kEndOfTime)) follow_feeds(moment);
  return refusals;
}

// Every step of progress that passes a stalled request is marked here, so the mark ends where that does.
void Timekeeper::raise_progress(const std::string& name, Timestamp to,
                                std::optional<Timestamp> incomplete_through) {
  if (incomplete_through && !name.empty()) extend_absence(name, std::min(to, *incomplete_through));
  raise((name.empty() ? *record_.unnamed : record_.feeds.at(name)).progress, to);
}

void Timekeeper::follow_median(const std::string& name, Timestamp median, const Moment& moment) {
  const Activity& activity = activity_.at(name);
  const bool passes_stalled = activity.passed_stalled_at >= activity.last_second.front().first;
  raise_progress(name, median - moment.options.lateness,
                 passes_stalled ? std::optional(kEndOfTime) : std::nullopt);
}

void Timekeeper::open(const std::string& name) {
  if (!record_.feeds.contains(name) && record_.feeds.size() >= kFeedsMax) {
    std::erase_if(record_.feeds, [](const auto& feed) { return feed.second.state == FeedState::kClosed; });
    closed_at_.clear();
    if (record_.feeds.size() >= kFeedsMax) {
      throw Error(sqlstate::kLimitExceeded, "a table may have {} feeds that are not closed", kFeedsMax);
    }
  }
  const auto [place, is_new] = record_.feeds.try_emplace(name);
  ClockRecord::Feed& feed = place->second;
  if (!is_new && feed.state == FeedState::kOpen) return;

  end_absences_of(name);
  // What a closed feed promised ended with it. A silent one takes up where it left off.
  if (feed.state == FeedState::kClosed) feed.progress.reset();
  feed.state = FeedState::kOpen;
  closed_at_.erase(name);
  raise(feed.progress, record_.marks.watermark);
  activity_[name] = {.delivery_at_last_word = delivery_};
  with_new_times_.erase(name);
}

// Where the feed, or else the watermark, has come, so no window that is final already gains a name.
Timestamp Timekeeper::absent_after(const std::string& name) const {
  return std::max(record_.feeds.at(name).progress, record_.marks.watermark).value_or(kBeginningOfTime);
}

void Timekeeper::add_absences(const std::vector<std::string>& names, Timestamp through) {
  if (names.empty()) return;
  std::vector<Absence>& absences = record_.marks.absences;
  std::set<std::string> absent;
  for (const Absence& absence : absences) {
    if (absence.through == kEndOfTime) absent.insert(absence.feed);
  }
  for (const std::string& name : names) {
    const Timestamp after = absent_after(name);
    // An absence without an end may get one before `through`.
    if (after < through && (through < kEndOfTime || !absent.contains(name)))
      absences.push_back({name, after, through});
  }
  if (absences.size() <= kAbsencesMax) return;
  std::ranges::sort(absences, std::greater(), &Absence::through);
  absences.resize(kAbsencesMax);
}

void Timekeeper::extend_absence(const std::string& name, Timestamp through) {
  const Timestamp after = absent_after(name);
  for (Absence& absence : record_.marks.absences) {
    if (absence.feed != name || absence.after > after || absence.through < after ||
        absence.through == kEndOfTime)
      continue;
    absence.through = std::max(absence.through, through);
    return;
  }
  add_absences({name}, through);
}

void Timekeeper::end_absences(const std::function<bool(const Absence&)>& is_back) {
  const Timestamp watermark = record_.marks.watermark.value_or(kBeginningOfTime);
  std::vector<Absence>& absences = record_.marks.absences;
  for (Absence& absence : absences) {
    if (absence.through > watermark && is_back(absence)) absence.through = watermark;
  }
  std::erase_if(absences, [](const Absence& absence) { return absence.through <= absence.after; });
}

// Unless the feed was retired, one that has its end already is of a stalled request, and stays.
void Timekeeper::end_absences_of(const std::string& name) {
  const bool was_retired = std::exchange(record_.feeds.at(name).is_retired, false);
  end_absences([&](const Absence& absence) {
    return absence.feed == name && (was_retired || absence.through == kEndOfTime);
  });
}

void Timekeeper::move_watermark(std::optional<Timestamp> to) {
  if (to <= record_.marks.watermark) return;
  // One that has its end already is of a stalled request, which the feed's progress does not make up for.
  end_absences([&](const Absence& absence) {
    return absence.through == kEndOfTime && record_.is_open(absence.feed) &&
           record_.feeds.at(absence.feed).progress >= record_.marks.watermark;
  });
  std::vector<std::string> passed;
  for (const auto& [name, feed] : record_.feeds) {
    if (feed.state == FeedState::kOpen && feed.progress < to) passed.push_back(name);
  }
  add_absences(passed);
  record_.marks.watermark = to;
}

void Timekeeper::note_delivery(const Moment& moment) {
  const Duration gap = moment.now - std::exchange(delivered_at_, moment.now);
  if (!moment.partitions_available || !moment.options.feed_timeout) return;
  // A long gap means that nobody was delivering. It still counts a little, or a feed that died beside a
  // sparse one would be waited for without end.
  const Duration timeout = *moment.options.feed_timeout;
  delivery_ += gap <= std::max<Duration>(timeout / 5, 1200ms) ? gap : timeout / 20;
}

void Timekeeper::perform(const ClockCommand::Action& action, const Moment& moment) {
  advance(moment);
  std::visit([&](const auto& command) { apply(command, moment); }, action);
  advance(moment);
}

void Timekeeper::apply(const ClockCommand::OpenFeed& command, const Moment& /*moment*/) {
  open(command.feed);
}

void Timekeeper::apply(const ClockCommand::CloseFeed& command, const Moment& moment) {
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
}

void Timekeeper::apply(const ClockCommand::RetireFeeds& command, const Moment& moment) {
  std::set<std::string> retired;
  for (const std::string& name : command.feeds) {
    const auto known = record_.feeds.find(name);
    if (known == record_.feeds.end() || known->second.state == FeedState::kClosed) continue;
    close(name, moment.now);
    known->second.is_retired = true;
    retired.insert(name);
  }
  if (retired.empty()) return;
  end_absences([&](const Absence& absence) { return retired.contains(absence.feed); });
  // Other feeds may now take the watermark over records that these had yet to send.
  add_absences({retired.begin(), retired.end()}, record_.event_time.value_or(kBeginningOfTime));
  // Earlier senders must not.
  record_.reached_by_closed.reset();
  deferred_by_closed_.reset();
  if (record_.unnamed)
    record_.unnamed->progress = std::min(record_.unnamed->progress, record_.marks.watermark);
}

void Timekeeper::close(const std::string& name, Instant now) {
  closed_at_[name] = now;
  record_.feeds.at(name).state = FeedState::kClosed;
  activity_.erase(name);
  with_new_times_.erase(name);
}

// A load with too few records for a median of its own takes one together with the loads before it.
bool Timekeeper::take_small_load(const std::string& name, const Moment& moment) {
  const std::vector<Timestamp> own = activity_[name].last_records.latest;
  last_loaded_.add({.latest = own});
  if (own.empty() || has_median(own) || !has_median(last_loaded_.latest)) return false;
  const Timestamp median =
      std::min({sample_of(last_loaded_.latest).median(), std::ranges::max(own), moment.cluster_time});
  follow_median(name, median, moment);
  return true;
}

// Notes how far a closing feed would have taken the watermark, if no partition were missing.
void Timekeeper::defer_last_median(const std::string& name, const Moment& moment) {
  std::optional<Timestamp>& progress = record_.feeds.at(name).progress;
  const std::optional<Timestamp> standing = progress;
  if (with_new_times_.contains(name)) take_median(name, moment);
  take_small_load(name, moment);
  if (record_.is_open(name)) raise(deferred_by_closed_, least_progress());
  progress = standing;
}

void Timekeeper::hear_of_node(const NodeReport& report) {
  follow_views(report.views);
  ClockState& marks = record_.marks;
  // A partition's is ahead only if this clock has lost its last states. The records are gone all the same.
  raise_cutoff(report.cutoff);
  if (report.last_restated > (marks.running_restatement() != nullptr ? marks.running_restatement()->number
                                                                     : marks.restatements_issued()))
    numbers_lost_through_ =
        std::max<uint32_t>(numbers_lost_through_, report.last_restated + kRestatementsMax);
  has_gone_back_ |=
      landmarks_.raise(report.last_seal > marks.seal() ? report.last_seal : kBeginningOfTime,
                       report.last_restated > marks.restatements_issued() ? report.last_restated : 0);
  for (const Leading& leading : report.logs) {
    if (landmarks_.follow(leading)) continue;
    const ClockCommand::Lose others = partitions_lost_.value_or(ClockCommand::Lose{});
    partitions_lost_ = {std::min(others.seal, leading.first_seal),
                        std::min(others.restated, leading.first_restated)};
  }
  // Its retention may be too short. With the newest catalog an epoch is lower only after an accepted loss.
  if (report.epoch < marks.retention_epoch && report.views.catalog_version < record_.catalog_version) return;
  marks.retention_epoch = report.epoch;
  raise_cutoff(std::min(report.expiring_end, marks.expiring_before));
}

void Timekeeper::hear_of_later_reading(uint64_t version) {
  has_gone_back_ |= version > record_.version;
  record_.version = std::max(record_.version, version);
}

bool Timekeeper::has_found_loss() const {
  return partitions_lost_ || (has_gone_back_ && !is_taking_precaution());
}

void Timekeeper::record_findings(const Moment& moment) {
  // Or every write would cost a log entry here.
  constexpr Duration kPeriod = 1s;
  if (!partitions_lost_ && !has_gone_back_ && moment.now - landmarks_recorded_at_ < kPeriod) return;
  if (std::exchange(has_gone_back_, false) && !is_taking_precaution()) add_precaution(moment);
  if (const auto lost = std::exchange(partitions_lost_, std::nullopt))
    add_loss(lost->seal, lost->restated, moment);
  record_.landmarks = landmarks_;
  landmarks_recorded_at_ = moment.now;
}

void Timekeeper::raise_cutoff(Timestamp cutoff) {
  ClockState& marks = record_.marks;
  if (cutoff <= marks.cutoff) return;
  marks.cutoff = cutoff;
  std::erase_if(marks.absences, [&](const Absence& absence) { return absence.through < cutoff; });
}

void Timekeeper::follow_views(const ViewDemands& views) {
  if (views.catalog_version <= record_.catalog_version) return;
  if (views.window_size > record_.window_size_max) record_.marks.expiring_before = kBeginningOfTime;
  record_.catalog_version = views.catalog_version;
  if (views.window_size < record_.window_size_max && record_.marks.watermark &&
      std::ranges::count(views.replaced_views, record_.longest_view) > 0) {
    record_.replaced_size = std::max(record_.replaced_size, record_.window_size_max);
    record_.replaced_size_until = *record_.marks.watermark + std::min<Duration>(record_.replaced_size, 1h);
  }
  if (views.replaced_views.empty()) record_.replaced_size = {};
  if (!record_.keeps_for_dropped_view() || views.window_size >= record_.window_size_max) {
    record_.longest_view = views.longest_view;
    record_.window_size_max = views.window_size;
  }
  ClockState& marks = record_.marks;
  if (!views.longest_view.empty()) marks.sealing = true;
  marks.rollups.follow(views.rollups, marks.cutoff);
  marks.expiring_before = std::min(marks.expiring_before, marks.rollups.needed_from(kEndOfTime));
}

void Timekeeper::review_dropped_view(const Moment& moment) {
  if (!record_.keeps_for_dropped_view() || moment.views.catalog_version < record_.catalog_version) return;
  const std::optional<Duration> retention = moment.options.retention;
  const bool keeps_records =
      retention && (!moment.time_is_sure ||
                    record_.marks.watermark < moment.cluster_time - *retention + record_.window_size_max);
  if (keeps_records && !forgets_dropped_view_) return;
  record_.longest_view = moment.views.longest_view;
  record_.window_size_max = moment.views.window_size;
}

void Timekeeper::apply(const ClockCommand::KeepForDroppedView& command, const Moment& /*moment*/) {
  if (command.window_size <= record_.window_size_max) return;
  record_.longest_view.clear();
  record_.window_size_max = command.window_size;
  forgets_dropped_view_ = false;
}

void Timekeeper::apply(const ClockCommand::Expire& command, const Moment& moment) {
  record_.marks.cutoff =
      std::max(record_.marks.cutoff, or_throw(not_ahead(command.before, moment, "the retention cutoff")));
}

void Timekeeper::apply(const ClockCommand::Seal& command, const Moment& moment) {
  move_watermark(or_throw(not_ahead(command.through, moment, "the time to seal")));
  record_.marks.sealing = true;
}

void Timekeeper::apply(const ClockCommand::Restate& command, const Moment& moment) {
  if (record_.restate_token == command.token) return;
  // It could not be withdrawn, and views, backups and retention would wait for it.
  if (moment.disks_are_full)
    throw Error(SpillSpace::kDiskFull, "the table's disks are too full for a restatement");
  ClockState& marks = record_.marks;
  const size_t waiting = std::ranges::count(marks.recent_restatements, false, &Restatement::done);
  if (waiting >= kRestatementsMax) {
    throw Error(sqlstate::kLimitExceeded, "{} restatements of the table are waiting already",
                kRestatementsMax);
  }
  record_.restate_token = command.token;
  marks.recent_restatements.push_back({.period = command.period,
                                       .watermark = marks.seal(),
                                       .number = marks.restatements_issued() + 1,
                                       .retained_from = std::max(marks.cutoff, marks.expiring_before)});
}

void Timekeeper::apply(const ClockCommand::Lose& command, const Moment& moment) {
  if (std::exchange(record_.restate_token, command.token) == command.token) return;
  add_loss(command.seal, command.restated, moment);
  if (command.of_saved_windows) record_.marks.recent_restatements.back().period = Restatement::kForgotten;
}

// This clock may itself have lost its last states, whose numbers other nodes still hold. So both numbers go
// on from the time of day. If frequent restatements have outrun that, note_restated() raises the number.
void Timekeeper::add_loss(Timestamp seal, uint32_t restated, const Moment& moment) {
  ClockState& marks = record_.marks;
  const Duration since_epoch = std::max(moment.cluster_time.time_since_epoch(), Duration::zero());
  record_.version = std::max<uint64_t>(record_.version, since_epoch.count());
  Restatement loss{.period = {kEndOfTime, kEndOfTime},
                   .watermark = marks.seal(),
                   .number = std::max<uint32_t>(marks.restatements_issued() + 1, since_epoch / 1s),
                   .cause = Restatement::Cause::kLoss};
  // Only a restatement adds records before a partition's seal.
  if (seal < kEndOfTime) loss.changed.push_back({.begin = std::max(seal, marks.cutoff)});
  for (const Restatement& earlier : marks.recent_restatements) {
    // That one will be told once the partitions have resumed, as this will.
    if (earlier.is_precaution() && !earlier.done) continue;
    if (earlier.number > restated) fold_into(loss, earlier);
  }
  marks.recent_restatements.push_back(std::move(loss));
}

// This clock may have lost a restatement, and that may have changed any window.
void Timekeeper::add_precaution(const Moment& moment) {
  add_loss(kBeginningOfTime, UINT32_MAX, moment);
  record_.marks.recent_restatements.back().period = Restatement::kForgotten;
}

bool Timekeeper::is_taking_precaution() const {
  return std::ranges::any_of(record_.marks.recent_restatements,
                             [](const Restatement& one) { return one.is_precaution() && !one.done; });
}

void Timekeeper::advance(const Moment& moment) {
  if (std::exchange(record_.last_loss, moment.last_loss) != moment.last_loss) add_precaution(moment);
  follow_views(moment.views);
  review_dropped_view(moment);
  holds_.expire(moment.now, moment.options.feed_timeout);
  record_.holding_senders = holds_.senders();
  follow_feeds(moment);
  follow_retention(moment);
}

void Timekeeper::follow_feeds(const Moment& moment) {
  was_held_ = !holds_.limited(kEndOfTime);
  std::optional<Timestamp> watermark;
  if (moment.partitions_available) {
    raise(record_.reached_by_closed, std::exchange(deferred_by_closed_, std::nullopt));
    for (const std::string& name : std::exchange(with_new_times_, {})) take_median(name, moment);
    give_up_on_silent_feeds(moment);
    const std::optional<Duration> idle_advance = moment.options.idle_advance;
    if (idle_advance && !moment.time_may_be_ahead && moment.now - delivered_at_ >= *idle_advance &&
        !holds_.any_named()) {
      watermark = floor_to(moment.cluster_time - moment.options.lateness, 500ms);
    }
  }
  raise(watermark, least_progress());
  if (moment.now >= holds_renewed_at_) move_watermark(holds_.limited(watermark));
  waits_for_writes_ = std::max(holds_.limited(watermark), record_.marks.watermark) < watermark;
}

void Timekeeper::note_restated(const NodeReports& node_reports) {
  std::vector<Restatement>& restatements = record_.marks.recent_restatements;
  const auto running = std::ranges::find(restatements, false, &Restatement::done);
  if (running == restatements.end()) return;
  // A partition would take a number that it has had for done.
  for (uint32_t last = numbers_lost_through_; Restatement& next : std::span(running, restatements.end()))
    last = next.number = std::max(next.number, last + 1);
  const std::optional<std::vector<TimeRange>> changed = node_reports.finished(running->number);
  if (!changed) return;
  running->done = true;
  if (!partitions_lost_ && !has_gone_back_) record_.landmarks = landmarks_;
  running->changed.insert(running->changed.end(), changed->begin(), changed->end());
  coalesce(running->changed);
  for (size_t done = running - restatements.begin() + 1; done > 2 * kRestatementsMax; --done) {
    const size_t earlier = least_missed(std::span(restatements).first(done));
    fold_into(restatements[earlier + 1], restatements[earlier]);
    restatements.erase(restatements.begin() + earlier);
  }
}

void Timekeeper::take_median(const std::string& name, const Moment& moment) {
  const Activity& activity = activity_.at(name);
  TimeSample times;
  for (const auto& [heard_at, sample] : activity.last_second) times.add(sample);
  if (times.records() < TimeSample::kRecordsMin - 0.5) times = sample_of(activity.last_records.latest);
  if (times.empty()) return;
  const Timestamp median = std::min(times.median(), moment.cluster_time);
  raise(record_.event_time, median);
  if (times.records() < TimeSample::kRecordsMin - 0.5) return;
  follow_median(name, median, moment);
}

void Timekeeper::give_up_on_silent_feeds(const Moment& moment) {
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

std::optional<Timestamp> Timekeeper::least_progress() const {
  std::optional<Timestamp> least = kEndOfTime;
  for (const auto& [name, feed] : record_.feeds) {
    if (feed.state == FeedState::kOpen) least = std::min(least, feed.progress);
  }
  if (least != kEndOfTime) return least;
  return std::max(record_.reached_by_closed, record_.unnamed ? record_.unnamed->progress : std::nullopt);
}

// What retention deletes cannot be brought back, and most clocks may share one bad source. So when the
// cluster's clock leaps ahead, there is time to set it right first.
bool Timekeeper::doubts_time(const Moment& moment) const {
  constexpr Duration kLeapMin = 10min;
  constexpr Duration kDoubtMax = 1h;
  const Duration since = believed_ ? moment.now - believed_->first : kDoubtMax;
  return since < kDoubtMax && moment.cluster_time - believed_->second > since + kLeapMin;
}

// The record has it coarsely, or every round would be a log entry.
bool Timekeeper::believe_time(const Moment& moment) {
  const bool believes = !doubts_time(moment);
  if (believes && moment.time_is_sure) {
    believed_ = {moment.now, moment.cluster_time};
  } else if (believes && believed_) {
    // A time that is not sure may be far behind, and the true one would then look like a leap.
    believed_ = {moment.now, believed_->second + (moment.now - believed_->first)};
  }
  const bool matters = moment.options.retention && believed_;
  record_.believed_time = matters ? std::optional(floor_to(believed_->second, 1min)) : std::nullopt;
  record_.doubted_for = matters ? (moment.now - believed_->first) / 5s * 5s : 0s;
  return believes;
}

std::string Timekeeper::retention_held_by(const Moment& moment) const {
  if (!moment.options.retention) return {};
  if (moment.options.retention_in_doubt) return "an accepted loss of the catalog, until it is set again";
  if (!moment.catalog_is_confirmed && moment.now - expired_at_ > 5s) return "the catalog, until it answers";
  if (moment.time_may_be_ahead) return "too few nodes to tell the time";
  if (doubts_time(moment)) return "a leap of the cluster's clock";
  if (record_.keeps_for_dropped_view()) return "a view that 0.2.0 or earlier dropped, until it is changed";
  if (record_.longest_view.empty()) return {};
  const Timestamp due = moment.cluster_time - *moment.options.retention;
  const std::optional<Timestamp> watermark = record_.marks.watermark;
  const RollupMarks& rollups = record_.marks.rollups;
  if (const RollupMark* behind =
          rollups.behind(record_.marks.restatements_issued(), watermark >= due ? due : kBeginningOfTime))
    return fmt::format("view {}, which has yet to save its windows", behind->name);
  if (record_.replaced_size > record_.window_size_max && watermark < due + record_.replaced_size)
    return "a view whose windows were lately made shorter";
  if (watermark >= due + record_.window_size_max)
    return rollups.longest() != nullptr ? "view " + rollups.longest()->name : "";
  std::string view = "view " + record_.longest_view;
  // Its windows alone are the cause if even the freshest watermark would not do.
  if (moment.options.lateness + record_.window_size_max > *moment.options.retention && watermark >= due)
    return view;
  const auto holds = [&](const auto& feed) { return record_.holds_watermark(feed.second); };
  const auto feed = std::ranges::find_if(record_.feeds, holds);
  return view + ", which waits for " +
         (feed == record_.feeds.end() ? "the watermark" : "feed " + feed->first);
}

// A watermark whose finals there has been time to publish. Call it once a `step`.
Timestamp Timekeeper::published_through(const Moment& moment, Duration step) {
  std::optional<Timestamp> watermark = record_.marks.watermark;
  // A partition on a full disk has a leader, and still may log no seal.
  if (moment.sealed_through < record_.marks.seal()) watermark = moment.sealed_through;
  if (watermark) recent_watermarks_.emplace_back(moment.now, *watermark);
  Timestamp published = kBeginningOfTime;
  while (!recent_watermarks_.empty() && moment.now - recent_watermarks_.front().first >= kPublishingTime) {
    published = recent_watermarks_.front().second;
    recent_watermarks_.pop_front();
  }
  if (moment.partitions_available) record_.publishing_for += step;
  if (record_.publishing_for >= kBrokenPublishingTime)
    published = std::max(published, record_.publishing.value_or(published));
  if (record_.publishing <= published) {
    record_.publishing = watermark;
    record_.publishing_for = {};
  }
  return published;
}

// The earliest time whose restated windows there has not been time to publish. Call it once a step.
Timestamp Timekeeper::lately_restated_from(const Moment& moment) {
  while (restatements_seen_ < record_.marks.restatements_done()) {
    const Restatement& next = record_.marks.restatement_after(restatements_seen_);
    restatements_seen_ = next.number;
    if (!next.changed.empty()) lately_restated_.emplace_back(moment.now, next.changed.front().begin);
  }
  std::erase_if(lately_restated_, [&](const auto& one) { return moment.now - one.first >= kPublishingTime; });
  return lately_restated_.empty() ? kEndOfTime : std::ranges::min(std::views::values(lately_restated_));
}

void Timekeeper::follow_retention(const Moment& moment) {
  if (!moment.partitions_available) recent_watermarks_.clear();
  const std::optional<Duration> retention = moment.options.deletes_after();
  Timestamp due = retention ? moment.cluster_time - *retention : kBeginningOfTime;
  ClockState& marks = record_.marks;
  due = marks.rollups.needed_from(due);
  // A window is saved only once, so it stays while its records do: a longer retention could yet want it.
  if (moment.saves_windows) due = std::min(due, record_.outlived_before);
  if (marks.rollups.behind(marks.restatements_issued()) != nullptr)
    due = std::min(due, std::max(marks.expiring_before, needed_for_restatements_from(marks)));
  if (due < marks.expiring_before) marks.expiring_before = std::max(floor_to(due, 1s), kBeginningOfTime);

  if (moment.time_may_be_ahead || !believe_time(moment)) return;
  // A newer catalog than this node has may have lengthened the retention.
  if (!retention || moment.views.catalog_version < record_.catalog_version) return;
  // So may one that this clock has lost all word of, with its replicas' disks.
  if (!moment.catalog_is_confirmed) return;
  const Duration step = std::clamp<Duration>(*retention / 20, 1s, 10s);
  if (moment.now - expired_at_ < step) return;
  expired_at_ = moment.now;

  if (record_.window_size_max > Duration::zero()) {
    const Timestamp published = published_through(moment, step);
    if (published >= record_.replaced_size_until) record_.replaced_size = {};
    due = std::min(due, std::min(published, lately_restated_from(moment)) -
                            std::max(record_.window_size_max, record_.replaced_size));
  }
  if (due > marks.expiring_before) marks.expiring_before = std::max(marks.expiring_before, floor_to(due, 1s));
}

}  // namespace millrace::partition
