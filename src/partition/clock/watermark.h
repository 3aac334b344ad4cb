// From feeds' reports to the watermark: the feeds' progress, and the stretches crossed without them.
#pragma once

#include <deque>
#include <set>

#include "partition/clock/confirmed_time.h"

namespace millrace::partition {

// A part of Timekeeper, which describes the calls that they share.
class Watermark {
 public:
  static constexpr size_t kFeedsMax = 20'000;
  // Those that were closed earlier are forgotten.
  static constexpr size_t kClosedFeedsKept = 100;
  // Of those that have an end. Beyond that, the older half are merged.
  static constexpr size_t kAbsencesMax = 4'000;
  // The name in an absence that stands for many feeds.
  static constexpr std::string_view kOtherFeeds = "(other feeds)";
  static constexpr Duration kLease = 30s;

  Watermark(ClockRecord& record, const ConfirmedTime& time, Instant now);

  ReportReceipt hear(const FeedReport& report, const Moment& moment);
  void hear(const UnheardWrites& writes, Instant now);
  void advance(const Moment& moment);
  bool waits_for_writes() const { return waits_for_writes_; }
  Holds& holds() { return holds_; }
  // As in Holds.
  void note_ended(const std::set<uint64_t>& senders, Instant asked_at);

  void apply(const ClockCommand::OpenFeed& command, const Moment& moment);
  void apply(const ClockCommand::CloseFeed& command, const Moment& moment);
  void apply(const ClockCommand::RetireFeeds& command, const Moment& moment);
  void apply(const ClockCommand::Seal& command, const Moment& moment);
  void apply(const ClockCommand::RestoreAbsences& command, const Moment& moment);

 private:
  // What has been heard of one feed in this term.
  struct Activity {
    std::deque<std::pair<Instant, TimeSample>> last_second;
    TimeSample last_records;
    Duration delivery_at_last_word{};          // delivery_ when it was last heard.
    std::optional<Instant> passed_stalled_at;  // When times last came from beyond a stalled request.
  };

  bool take_word(const FeedReport& report, const Moment& moment);
  std::set<uint64_t> hear_of_writes(const FeedReport& report, const Moment& moment);
  Refusals hear_of_progress(const FeedReport& report, const Moment& moment);
  void open(const std::string& name, Instant now);
  std::optional<Timestamp> hear_of_live_rows(const FeedReport& report);
  void judge_standing(const FeedReport& report, const Moment& moment);
  void judge_first_loads(const Moment& moment);
  void raise_progress(const std::string& name, Timestamp to, std::optional<Timestamp> incomplete_through);
  void follow_median(const std::string& name, Timestamp median, const Moment& moment);
  void close(const std::string& name, Instant now);
  bool retire(const std::vector<std::string>& names, Instant now);
  void end_leases(Instant now);
  void forget_closed_feeds(Instant now);
  bool take_small_load(const std::string& name, const Moment& moment);
  void defer_last_median(const std::string& name, const Moment& moment);
  void follow_feeds(const Moment& moment);
  void move_watermark(std::optional<Timestamp> to);
  void add_absences(const std::vector<std::string>& names, Timestamp through = kEndOfTime);
  void add_ended_absence(Absence absence);
  void mark_overtaken(const std::string& name, TimeRange times);
  void mark_incomplete(const std::string& name, Timestamp through);
  Timestamp absent_after(const std::string& name) const;
  void end_absences(const std::function<bool(const Absence&)>& is_back);
  void end_absences_of(const std::string& name);
  void note_delivery(const Moment& moment);
  void take_median(const std::string& name, const Moment& moment);
  void give_up_on_silent_feeds(const Moment& moment);
  void give_up_on_stand_ins(const Moment& moment);
  std::optional<Timestamp> least_progress() const;

  ClockRecord& record_;
  const ConfirmedTime& present_;
  Instant holds_renewed_at_;
  std::map<std::string, Activity> activity_;
  std::set<std::string> with_new_times_;
  std::map<std::string, Instant> closed_at_;  // Also of feeds that were lately forgotten.
  Instant closes_swept_at_;
  std::map<std::string, Instant> lease_renewed_at_;  // Of the leased feeds that are not closed.
  std::map<std::string, Instant> stand_in_left_at_;  // Of the open ones that no load has taken up.
  // Where the last ones that timed out had held the watermark, and since when.
  std::optional<std::pair<std::optional<Timestamp>, Instant>> held_by_stand_ins_;
  Holds holds_;
  bool was_held_ = false;  // A write kept the watermark where it was, when it last followed the feeds.
  bool waits_for_writes_ = false;
  TimeSample last_loaded_;  // The last records of feeds that have closed.

  // The time in this term during which feeds were delivering and could be heard. Silence is measured in it.
  Duration delivery_{};
  Instant delivered_at_;
  Duration delivery_at_oldest_word_{};  // At most that of any open feed, which spares looking at each.
};

}  // namespace millrace::partition
