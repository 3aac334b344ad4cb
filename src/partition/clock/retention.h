// Which of a table's records are to be deleted, and which its views still need.
#pragma once

#include <deque>

#include "partition/clock/confirmed_time.h"
#include "partition/clock/record.h"

namespace millrace::partition {

// A part of Timekeeper, which describes the calls that they share.
class Retention {
 public:
  Retention(ClockRecord& record, Instant now);

  void hear(const FeedReport& report) { time_.hear(report); }
  void hear_of_node(const NodeReport& report);
  void follow_views(const ViewDemands& views);
  void review_dropped_view(const Moment& moment);
  void advance(const Moment& moment);
  std::string held_by(const Moment& moment) const;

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

 private:
  void raise_cutoff(Timestamp cutoff);
  Timestamp published_through(const Moment& moment, Duration step);
  Timestamp lately_restated_from(const Moment& moment);

  ClockRecord& record_;
  bool forgets_dropped_view_ = false;
  Instant expired_at_;
  ConfirmedTime time_;
  std::deque<std::pair<Instant, Timestamp>> recent_watermarks_;
  uint32_t restatements_seen_;
  std::vector<std::pair<Instant, Timestamp>> lately_restated_;
};

}  // namespace millrace::partition
