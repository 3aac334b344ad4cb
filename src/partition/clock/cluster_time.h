// The cluster's time, as far as it is known.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace millrace::partition {

// The true time lies between the two, unless most clocks are wrong. Whatever cannot be undone, such as saving
// or deleting a record, goes by `earliest`. No node's own wall clock stands in for an end that is unknown.
struct ClusterTime {
  // Clocks that differ by no more count as equal.
  static constexpr Duration kAgreement = 1s;
  // A larger step is a leap. A failover and the log's coarse record of the time together lose less.
  static constexpr Duration kLeapMin = 10min;

  Timestamp earliest = kBeginningOfTime;
  Timestamp latest = kEndOfTime;

  bool is_known() const { return earliest > kBeginningOfTime; }
  bool is_sure() const { return is_known() && latest <= earliest + kAgreement; }

  // What it has become after at least `least` and at most `most`.
  ClusterTime after(Duration least, Duration most) const {
    return {is_known() ? earliest + least : earliest, latest < kEndOfTime ? latest + most : latest};
  }
  ClusterTime after(Duration time) const { return after(time, time); }

  // What both allow. If they contradict each other, the clocks have been set, and `newer` is right.
  ClusterTime updated_by(const ClusterTime& newer) const {
    const ClusterTime both{std::max(earliest, newer.earliest), std::min(latest, newer.latest)};
    return both.earliest <= both.latest ? both : newer;
  }

  bool operator==(const ClusterTime&) const = default;
};

}  // namespace millrace::partition
