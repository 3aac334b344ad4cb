// The rules of a table clock. It passes what it hears to its three parts, and does no I/O.
#pragma once

#include "partition/clock/restatements.h"
#include "partition/clock/retention.h"
#include "partition/clock/watermark.h"

namespace millrace::partition {

// Lives for one term of leadership. What it holds besides the record is lost with that term, which can only
// delay the watermark.
class Timekeeper {
 public:
  Timekeeper(ClockRecord record, Instant now);

  const ClockRecord& record() const { return *record_; }
  Restatements& restatements() { return restatements_; }
  Watermark& watermark() { return watermark_; }

  // Both throw Error on a request that is refused whole.
  ReportReceipt hear(const FeedReport& report, const Moment& moment) {
    time_->hear(report, moment);
    return watermark_.hear(report, moment);
  }
  void perform(const ClockCommand::Action& action, const Moment& moment);

  void hear_of_node(const NodeReport& report);
  void hear(const UnheardWrites& writes, Instant now) { watermark_.hear(writes, now); }
  // Derives the watermark, and what is to expire, from all that has been heard.
  void advance(const Moment& moment);

  // Whether the watermark would be further on, but for unnamed writes or transactions.
  bool waits_for_writes() const { return watermark_.waits_for_writes(); }
  // These are as in ClockReading.
  std::string retention_held_by(const Moment& moment) const { return retention_.held_by(moment); }
  Timestamp confirmed_time(const Moment& moment) const { return time_->at(moment); }
  Duration set_back(const Moment& moment) const { return time_->set_back(moment); }
  std::optional<Timestamp> carried_time(Instant now) const { return time_->carried_to(now); }

 private:
  void record_time(const Moment& moment);

  // The parts refer to these two, also after a move.
  std::unique_ptr<ClockRecord> record_;
  std::unique_ptr<ConfirmedTime> time_;
  std::optional<Timestamp> timed_watermark_;  // As it was when the time was last recorded.
  Watermark watermark_;
  Retention retention_;
  Restatements restatements_;
};

}  // namespace millrace::partition
