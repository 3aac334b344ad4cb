// A report that waited behind a cut link can reach the clock after later ones that took another way. What it
// says of running writes is then out of date: it lists some that have ended, and lacks some that have begun.
// So each report has its sender's age, by which the clock tells their order.
#pragma once

#include "partition/clock/protocol.h"

namespace millrace::partition {

// The age travels in FeedReport::renewed_ago, under a number that no request has. 0.5.1 takes no notice of
// that, so it works before an upgrade is finalized too.
inline constexpr uint64_t kSenderItself = 0;

inline void note_senders_age(FeedReport& report, Duration age) { report.renewed_ago[kSenderItself] = age; }

class ReportOrder {
 public:
  explicit ReportOrder(Instant now) : recent_since_(now) {}

  // Whether no later report of its sender has been heard. A report without an age counts as the latest.
  bool take_if_latest(const FeedReport& report, Instant now) {
    if (now - recent_since_ >= kRemembered) {
      earlier_ = std::exchange(recent_, {});
      recent_since_ = now;
    }
    const auto age = report.renewed_ago.find(kSenderItself);
    if (age == report.renewed_ago.end()) return true;
    recent_.insert(earlier_.extract(report.sender));
    Duration& latest = recent_[report.sender];
    latest = std::max(latest, age->second);
    return latest == age->second;
  }

 private:
  // A sender is remembered for at least this long. A link that is silent is closed much sooner.
  static constexpr Duration kRemembered = 1min;

  // The senders' ages in their latest reports.
  std::map<uint64_t, Duration> recent_;
  std::map<uint64_t, Duration> earlier_;
  Instant recent_since_;
};

}  // namespace millrace::partition
