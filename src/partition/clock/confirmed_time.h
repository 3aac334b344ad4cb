// The times by which retention deletes and the watermark moves, which do not leap with the cluster's.
#pragma once

#include "partition/clock/record.h"

namespace millrace::partition {

// What retention deletes cannot be brought back, and most clocks may share one bad source. So this follows
// the cluster's time only while that keeps pace with the steady clock. After a leap ahead it runs on from
// where it was, and catches up only as far as saved records do. A long outage looks like a leap.
class ConfirmedTime {
 public:
  // More than a failover and the record's rounding can lose.
  static constexpr Duration kLeapMin = 10min;

  // `last` is what to_record() gave in an earlier term.
  ConfirmedTime(std::optional<Timestamp> last, Instant now, Duration set_back = 0s)
      : time_(last), at_(now), set_back_(set_back) {}

  void hear(const FeedReport& report);
  void advance(const Moment& moment);
  // Takes a time that another steady clock has counted, if it has none or is well behind that.
  void catch_up(Timestamp counted, Instant now);

  // Never later than the cluster's time.
  Timestamp at(const Moment& moment) const;
  // Coarse, or every round would be a log entry.
  std::optional<Timestamp> to_record() const;
  // How far it has followed the clocks back, in leaps that no saved record has confirmed.
  Duration set_back(const Moment& moment) const;
  // Whether the records that were saved since the last advance() are of about that time.
  bool has_records_of(Timestamp time) const;
  // What the steady clock alone makes of it. Empty until the cluster's time has been sure.
  std::optional<Timestamp> carried_to(Instant now) const;

 private:
  std::optional<Timestamp> time_;  // At `at_`.
  Instant at_;
  Duration set_back_;
  Timestamp newest_saved_ = kBeginningOfTime;  // Since `at_`.
};

// The time by which the watermark moves without records. It could not move back after a leap that was a
// mistake, so this follows one only as far as saved records do, or once it has lasted ten minutes in which no
// record has contradicted it. The machines' times since boot tell a leap from an outage. If all have
// rebooted, nothing does, and it is taken for an outage.
class SteadyTime {
 public:
  // It takes `boot_times` over from an earlier term, and keeps them current.
  SteadyTime(BootTimes& boot_times, Instant now)
      : boot_times_(boot_times), time_(std::nullopt, now), confirmed_at_(now) {}

  void hear(const FeedReport& report, const Moment& moment);
  void advance(const Moment& moment);
  Timestamp at(const Moment& moment) const { return time_.at(moment); }

 private:
  void follow_machines(const Moment& moment);
  void note_boot_times(Timestamp time, const Moment& moment);

  BootTimes& boot_times_;
  ConfirmedTime time_;
  Instant confirmed_at_;  // By the cluster's time or by records.
};

}  // namespace millrace::partition
