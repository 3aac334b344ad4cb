// The time by which retention deletes.
#pragma once

#include "partition/clock/record.h"

namespace millrace::partition {

// What retention deletes cannot be brought back, and most clocks may share one bad source. So this follows
// the cluster's time only while that keeps pace with the steady clock. After a leap ahead it runs on from
// where it was, and catches up only as far as saved records do. A long outage looks like a leap.
class ConfirmedTime {
 public:
  // `last` is what to_record() gave in an earlier term.
  ConfirmedTime(std::optional<Timestamp> last, Instant now) : time_(last), at_(now) {}

  void hear(const FeedReport& report);
  void advance(const Moment& moment);

  // Never later than the cluster's time.
  Timestamp at(const Moment& moment) const;
  // Coarse, or every round would be a log entry.
  std::optional<Timestamp> to_record() const;

 private:
  std::optional<Timestamp> carried_to(Instant now) const;

  std::optional<Timestamp> time_;  // At `at_`.
  Instant at_;
  Timestamp newest_saved_ = kBeginningOfTime;  // Since `at_`.
};

}  // namespace millrace::partition
