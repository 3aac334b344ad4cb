// A report that waited behind a cut link can reach the clock after later ones that took another way. What it
// says of running writes is then out of date: it lists some that have ended, and lacks some that have begun.
// So each report has its sender's age, by which the clock tells their order. A leader does not know the ages
// that earlier ones have heard, so it hears only reports that were made in its own term: FeedReport::term.
#pragma once

#include "partition/clock/protocol.h"

namespace millrace::partition {

// The age travels in FeedReport::renewed_ago, under a number that no request has. 0.5.1 takes no notice of
// that, so it works before an upgrade is finalized too.
inline constexpr uint64_t kSenderItself = 0;

inline void note_senders_age(FeedReport& report, Duration age) { report.renewed_ago[kSenderItself] = age; }

class ReportOrder {
 public:
  // What has been heard of a sender, from itself or from partitions.
  struct Latest {
    Duration age = Duration::min();
    Timestamp unheard_through = kBeginningOfTime;  // The watermark when its last silence ended.
  };

  explicit ReportOrder(Instant now) : recent_since_(now) {}

  // Whether no later report of its sender has been heard. A report without an age counts as the latest.
  bool take_if_latest(const FeedReport& report, Instant now, Timestamp watermark) {
    const auto age = report.renewed_ago.find(kSenderItself);
    return age == report.renewed_ago.end() ||
           take(report.sender, age->second, now, watermark).age == age->second;
  }

  Latest take(uint64_t sender, Duration age, Instant now, Timestamp watermark) {
    if (now - recent_since_ >= kRemembered) {
      earlier_ = std::exchange(recent_, {});
      recent_since_ = now;
    }
    recent_.insert(earlier_.extract(sender));
    Latest& latest = recent_[sender];
    if (age > latest.age + kSilenceMin) latest.unheard_through = watermark;
    latest.age = std::max(latest.age, age);
    return latest;
  }

  bool has_heard(uint64_t sender, Duration age) const {
    const auto& some = recent_.contains(sender) ? recent_ : earlier_;
    return some.contains(sender) && some.at(sender).age >= age;
  }

 private:
  // A sender is remembered for at least this long. A link that is silent is closed much sooner.
  static constexpr Duration kRemembered = 1min;
  // A sender tries for longer than this before it writes unheard.
  static constexpr Duration kSilenceMin = 1s;

  std::map<uint64_t, Latest> recent_;
  std::map<uint64_t, Latest> earlier_;
  Instant recent_since_;
};

}  // namespace millrace::partition
