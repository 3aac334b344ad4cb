// Which of a table's records are to be deleted. Retention waits for what its consumers report: the
// partitions' seals, the mergers' panes and the roll-ups' saved windows.
#pragma once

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
  void advance(const Moment& moment);
  std::string held_by(const Moment& moment) const;

  void apply(const ClockCommand::FollowViews& command, const Moment& /*moment*/) {
    follow_views(command.views);
  }
  void apply(const ClockCommand::NoteSaved& command, const Moment& /*moment*/) {
    record_.marks.rollups.note_saved(command.saved_in, command.saved, command.from);
  }
  void apply(const ClockCommand::NoteOutlived& command, const Moment& /*moment*/) {
    // A newer catalog may have another view that needs them.
    if (command.before < record_.outlived_before || command.catalog_version >= record_.catalog_version)
      record_.outlived_before = command.before;
  }
  void apply(const ClockCommand::Expire& command, const Moment& moment);
  void apply(const ClockCommand::ClaimPublication& command, const Moment& /*moment*/) {
    record_.publications.claim(command.id, command.sender);
  }
  void apply(const ClockCommand::NotePublished& command, const Moment& /*moment*/) {
    record_.publications.note(command.id, command.progress);
  }

 private:
  void raise_cutoff(Timestamp cutoff, const ViewDemands& views);
  void follow_shortened(const std::vector<ShortenedView>& views);
  void review_dropped_view(const Moment& moment);
  Duration former_size() const;
  Timestamp published_through(const Moment& moment, Duration step);
  Timestamp lately_restated_from(const Moment& moment);

  ClockRecord& record_;
  Instant expired_at_;
  ConfirmedTime time_;
  uint32_t restatements_seen_;
  std::vector<std::pair<Instant, Timestamp>> lately_restated_;
  std::string holding_publication_;
};

}  // namespace millrace::partition
