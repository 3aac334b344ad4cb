// Which of a table's records are to be deleted. Retention keeps what its consumers report, and goes as far as
// their holds allow (hold_table.h).
#pragma once

#include "partition/clock/confirmed_time.h"
#include "partition/clock/cutoff.h"

namespace millrace::partition {

// A part of Timekeeper, which describes the calls that they share.
class Retention {
 public:
  Retention(ClockRecord& record, const ConfirmedTime& time, Instant now);

  void hear_of_node(const NodeReport& report);
  void follow_views(const ViewDemands& views);
  void advance(const Moment& moment);
  std::string held_by(const Moment& moment) const;

  void apply(const ClockCommand::FollowViews& command, const Moment& /*moment*/) {
    follow_views(command.views);
  }
  void apply(const ClockCommand::NoteSaved& command, const Moment& /*moment*/) {
    // Windows that were written in ignorance of a loss would hide the gap before them.
    const bool lacks_loss = !record_.marks.restatements.losses_after(command.saved.restated).empty();
    record_.marks.rollups.note_saved(command.saved_in, command.saved, command.from,
                                     lacks_loss ? std::nullopt : command.written);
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
  void apply(const ClockCommand::BeginErasure& command, const Moment& moment);
  void apply(const ClockCommand::EndErasure& command, const Moment& moment);
  void apply(const ClockCommand::NoteFollowed& command, const Moment& moment);
  void apply(const ClockCommand::HoldRecords& command, const Moment& /*moment*/) { cutoff_.apply(command); }
  void apply(const ClockCommand::ReleaseRecords& command, const Moment& /*moment*/) {
    cutoff_.apply(command);
  }

 private:
  void follow_shortened(const std::vector<ShortenedView>& views);
  void follow_publications_of_saved_windows();
  bool are_due_waiting() const { return record_.marks.waiting_before > record_.marks.cutoff; }
  void review_dropped_view(const Moment& moment);
  void note_published(const Moment& moment, Duration step);
  HoldTable holds() const { return holds_of(record_, outlook_); }

  ClockRecord& record_;
  Cutoff cutoff_;
  Instant began_at_;
  Instant expired_at_;
  const ConfirmedTime& time_;
  Outlook outlook_;  // As of the last advance().
};

}  // namespace millrace::partition
