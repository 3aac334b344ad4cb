// What a table's records say the time is, while its clock is in doubt.
#pragma once

#include <deque>

#include "partition/clock/protocol.h"

namespace millrace::partition {

// A single request may come from a wrong clock, however many records it has. So records are heard in rounds,
// each of which gives the time that half of its records have reached. The least of the last few counts.
class Witnesses {
 public:
  static constexpr Duration kRound = 40s;  // From the first report after the previous one.
  static constexpr size_t kRounds = 3;

  void hear(const FeedReport& report, Instant now);
  // Ends a round whose time is up.
  void advance(Instant now);

  // As the steady clock has carried it on. kBeginningOfTime until enough rounds have ended.
  Timestamp time_at(Instant now) const;

 private:
  struct Round {
    Instant ends_at;
    TimeSample records;
    // A request that states its progress gives only a median, which cannot be weighed against the others'
    // records. So these are judged apart, and both kinds must agree.
    TimeSample medians;
  };

  // All times here are taken back to the steady clock's epoch.
  std::optional<Round> round_;
  std::deque<Timestamp> verdicts_;
};

}  // namespace millrace::partition
