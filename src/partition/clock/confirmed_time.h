// The time that a table acts on where it could not take the result back. It does not leap with the clocks.
#pragma once

#include "partition/clock/record.h"
#include "partition/clock/witnesses.h"

namespace millrace::partition {

// Deleted records, final windows and erasures cannot be taken back, and most clocks may share one bad source.
// So this follows the cluster's time only while that keeps pace with the steady clock. After a leap ahead it
// runs on from where it was, until an operator, or most of the records of some minutes, confirm the new
// time. A long outage looks just like a leap.
class ConfirmedTime {
 public:
  static constexpr Duration kLeapMin = ClusterTime::kLeapMin;

  // `last` is what carried_to() gave in an earlier term.
  ConfirmedTime(std::optional<Timestamp> last, Instant now, Duration set_back = 0s)
      : time_(last), at_(now), set_back_(set_back) {}

  void hear(const FeedReport& report, const Moment& moment);
  void advance(const Moment& moment);
  // Takes the cluster's time as right. Throws unless it is about the `stated` one.
  void confirm(Timestamp stated, const Moment& moment);

  // Never later than the cluster's time.
  Timestamp at(const Moment& moment) const;
  // How far it has followed the clocks back, in leaps that no records have confirmed.
  Duration set_back(const Moment& moment) const;
  // What the steady clock alone makes of it. Empty until the cluster's time has been sure.
  std::optional<Timestamp> carried_to(Instant now) const;

 private:
  bool is_in_doubt(const Moment& moment) const;

  std::optional<Timestamp> time_;  // At `at_`.
  Instant at_;
  Duration set_back_;
  Witnesses witnesses_;  // Of the present doubt.
};

}  // namespace millrace::partition
