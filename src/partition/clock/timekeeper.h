// The rules of a table clock: from feeds' reports to the watermark. It does no I/O.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "partition/clock/holds.h"
#include "partition/clock/node_reports.h"

namespace millrace::partition {

// All that a table clock replicates. Each log entry replaces it whole.
struct ClockRecord {
  enum class FeedState : uint8_t { kOpen, kSilent, kClosed };

  struct Feed {
    FeedState state = FeedState::kOpen;
    std::optional<Timestamp> progress;
    Since<5> since_5;
    bool is_retired = false;  // It was closed by RetireFeeds.

    bool operator==(const Feed&) const = default;
  };

  uint64_t version = 1;
  ClockState marks;
  std::optional<Timestamp> event_time;
  std::map<std::string, Feed> feeds;
  std::optional<Feed> unnamed;  // From the first unnamed write.
  Duration window_size_max{};
  uint64_t restate_token = 0;

  Since<2> since_2;
  // With `window_size_max`, the newest ViewDemands heard.
  uint64_t catalog_version = 0;
  std::string longest_view;
  consensus::Term last_loss = 0;  // The last of Moment's that `marks` tell of.

  Since<3> since_3;
  HoldingSenders holding_senders;
  // With a retention: about the last time that was believed, and for how long a leap from it has been
  // doubted.
  std::optional<Timestamp> believed_time;
  Duration doubted_for{};
  // A watermark, and for how long in all, between faults, the windows that it closed could be published.
  std::optional<Timestamp> publishing;
  Duration publishing_for{};
  Timestamp outlived_before = kBeginningOfTime;  // See ClockCommand::NoteOutlived.
  // How far the feeds had come when one was closed. A write under way may have kept the watermark from there.
  std::optional<Timestamp> reached_by_closed;

  Since<4> since_4;
  LossDetector landmarks;
  // The subscribers of a view whose windows became shorter have yet to read those since their last final. So
  // its old size still holds retention back, until the windows through that time have been published.
  Duration replaced_size{};
  Timestamp replaced_size_until = kBeginningOfTime;

  static ClockRecord from_saved(Bytes saved);

  // Up to 0.2.0, `window_size_max` never fell. Its user may have come to rely on the records that this kept.
  bool keeps_for_dropped_view() const { return longest_view.empty() && window_size_max > Duration::zero(); }
  bool is_open(const std::string& feed) const;
  bool holds_watermark(const Feed& feed) const {
    return feed.state == FeedState::kOpen && feed.progress <= marks.watermark;
  }
  std::vector<FeedStatus> feed_status() const;
  bool operator==(const ClockRecord&) const = default;
};

// The circumstances of one step.
struct Moment {
  Instant now;
  Timestamp cluster_time;
  TableOptions options;
  bool partitions_available = true;
  Timestamp sealed_through = kEndOfTime;  // See NodeReports.
  bool time_is_sure = true;
  bool time_may_be_ahead = false;  // See ClusterTime, also for the next.
  Duration time_doubt{};
  ViewDemands views;                 // From the same catalog as the retention in `options`.
  consensus::Term last_loss = 0;     // In which the clock's own group gave replicas up.
  bool saves_windows = false;        // The table is a roll-up's.
  bool catalog_is_confirmed = true;  // Since this node began to lead the clock.
  bool disks_are_full = false;       // For some partition.
};

// Lives for one term of leadership. What it holds besides the record is lost with that term, which can only
// delay the watermark.
class Timekeeper {
 public:
  static constexpr size_t kFeedsMax = 20'000;
  static constexpr size_t kAbsencesMax = 4'000;
  // Of those that are done, and likewise of those that wait.
  static constexpr size_t kRestatementsMax = 32;

  Timekeeper(ClockRecord record, Instant now);

  const ClockRecord& record() const { return record_; }

  // Both throw Error on a request that is refused whole.
  Refusals hear(const FeedReport& report, const Moment& moment);
  void perform(const ClockCommand::Action& action, const Moment& moment);

  void hear_of_node(const NodeReport& report);
  // A node has had a reading with this version, which is later than any that is committed here.
  void hear_of_later_reading(uint64_t version);

  // Whether the reports show that a partition or this clock has gone back, unannounced. They also do if
  // another leader has replaced this one.
  bool has_found_loss() const;
  // Restates what that may have changed, and now and then notes how far the partitions have come.
  void record_findings(const Moment& moment);

  // Derives the watermark, and what is to expire, from all that has been heard.
  void advance(const Moment& moment);
  // Marks the running restatement done, if every partition has finished it.
  void note_restated(const NodeReports& node_reports);

  // Whether the watermark would be further on, but for unnamed writes or transactions.
  bool waits_for_writes() const { return waits_for_writes_; }
  // As in ClockReading.
  std::string retention_held_by(const Moment& moment) const;

 private:
  // What has been heard of one feed in this term.
  struct Activity {
    std::deque<std::pair<Instant, TimeSample>> last_second;
    TimeSample last_records;
    Duration delivery_at_last_word{};          // delivery_ when it was last heard.
    std::optional<Instant> passed_stalled_at;  // When times last came from beyond a stalled request.
  };

  void open(const std::string& name);
  void raise_progress(const std::string& name, Timestamp to, std::optional<Timestamp> incomplete_through);
  void follow_median(const std::string& name, Timestamp median, const Moment& moment);
  void close(const std::string& name, Instant now);
  bool take_small_load(const std::string& name, const Moment& moment);
  void defer_last_median(const std::string& name, const Moment& moment);
  void follow_feeds(const Moment& moment);
  void move_watermark(std::optional<Timestamp> to);
  void add_absences(const std::vector<std::string>& names, Timestamp through = kEndOfTime);
  void extend_absence(const std::string& name, Timestamp through);
  Timestamp absent_after(const std::string& name) const;
  void end_absences(const std::function<bool(const Absence&)>& is_back);
  void end_absences_of(const std::string& name);
  void note_delivery(const Moment& moment);
  void take_median(const std::string& name, const Moment& moment);
  void give_up_on_silent_feeds(const Moment& moment);
  std::optional<Timestamp> least_progress() const;
  void raise_cutoff(Timestamp cutoff);
  bool doubts_time(const Moment& moment) const;
  bool believe_time(const Moment& moment);
  Timestamp published_through(const Moment& moment, Duration step);
  void follow_views(const ViewDemands& views);
  void review_dropped_view(const Moment& moment);
  Timestamp lately_restated_from(const Moment& moment);
  void follow_retention(const Moment& moment);

  void add_loss(Timestamp seal, uint32_t restated, const Moment& moment);
  void add_precaution(const Moment& moment);
  bool is_taking_precaution() const;

  void apply(const ClockCommand::Read& /*read*/, const Moment& /*moment*/) {}
  void apply(const ClockCommand::OpenFeed& command, const Moment& moment);
  void apply(const ClockCommand::CloseFeed& command, const Moment& moment);
  void apply(const ClockCommand::RetireFeeds& command, const Moment& moment);
  void apply(const ClockCommand::FollowViews& command, const Moment& /*moment*/) {
    follow_views(command.views);
  }
  void apply(const ClockCommand::NoteSaved& command, const Moment& /*moment*/) {
    record_.marks.rollups.note_saved(command.saved_in, command.saved);
  }
  void apply(const ClockCommand::NoteOutlived& command, const Moment& /*moment*/) {
    record_.outlived_before = std::max(record_.outlived_before, command.before);
  }
  void apply(const ClockCommand::ForgetDroppedViews& /*command*/, const Moment& /*moment*/) {
    forgets_dropped_view_ = true;
  }
  void apply(const ClockCommand::KeepForDroppedView& command, const Moment& moment);
  void apply(const ClockCommand::Expire& command, const Moment& moment);
  void apply(const ClockCommand::Seal& command, const Moment& moment);
  void apply(const ClockCommand::Restate& command, const Moment& moment);
  void apply(const ClockCommand::Lose& command, const Moment& moment);

  ClockRecord record_;
  Instant holds_renewed_at_;
  std::map<std::string, Activity> activity_;
  std::set<std::string> with_new_times_;
  std::map<std::string, Instant> closed_at_;
  Holds holds_;
  bool was_held_ = false;  // When the watermark last tried to move.
  bool waits_for_writes_ = false;
  TimeSample last_loaded_;  // The last records of feeds that have closed.
  // What the record's `reached_by_closed` rises to, once no partition is missing.
  std::optional<Timestamp> deferred_by_closed_;

  // The time in this term during which feeds were delivering and could be heard. Silence is measured in it.
  Duration delivery_{};
  Instant delivered_at_;
  Duration delivery_at_oldest_word_{};  // At most that of any open feed, which spares looking at each.

  LossDetector landmarks_;  // Ahead of the record's.
  Instant landmarks_recorded_at_;
  std::optional<ClockCommand::Lose> partitions_lost_;
  bool has_gone_back_ = false;

  bool forgets_dropped_view_ = false;
  Instant expired_at_;
  // The last reading of the cluster's clock that was not doubted, and when it was taken.
  std::optional<std::pair<Instant, Timestamp>> believed_;
  std::deque<std::pair<Instant, Timestamp>> recent_watermarks_;
  // Of restatements that this clock issued and forgot. Beyond those that were logged, some may have waited.
  uint32_t numbers_lost_through_ = 0;
  uint32_t restatements_seen_;
  std::vector<std::pair<Instant, Timestamp>> lately_restated_;
};

}  // namespace millrace::partition
