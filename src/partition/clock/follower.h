// A node's running copy of one table clock's reading.
#pragma once

#include "partition/clock/protocol.h"

namespace millrace::partition {

// Keeps one request waiting at the clock's leader, so that it hears of a change at once. The same request
// tells the clock this node's wall time and the partitions that it leads. In a large cluster only the head of
// each branch does so, and the others follow it in the same way.
//
// The clock of a table that nobody uses rests, and is then asked only every kRestPeriod.
class ClockFollower {
 public:
  using Describe = std::function<NodeReport()>;

  static constexpr Duration kRestPeriod = 1min;

  ClockFollower(Router& router, TableId table, Describe describe);

  // Version 0 until the clock first answers.
  const ClockReading& reading() const { return reading_; }
  // Notified at each answer: on every change, and about twice a second while the clock has a leader and does
  // not rest. Also when a rest ends.
  Signal& changed() { return changed_; }
  // False while the clock has not answered lately, as when it has no majority.
  bool in_touch() const;
  // What the clock's answers say of the present time. It is unknown before the first, and outlasts the clock.
  ClusterTime time() const;

  bool rests() const { return reading_.rests; }
  // Ends a rest, and puts off the next one. For whatever this node's report may have to tell of.
  void note_use();
  // Only ends it.
  void wake();

  // For when the table is dropped while others still hold this.
  void stop();

  // It must outlive the call.
  Task<FollowHead::Reply> serve(FollowHead request);

  // The agent to follow, if not the clock's leader.
  std::optional<PartitionId> head();

 private:
  Task<> follow();
  Task<std::optional<ClockReading>> next_reading();
  FollowClock make_request();
  bool is_unused() const;

  Router& router_;
  TableId table_;
  Describe describe_;
  ClockReading reading_;
  Instant asked_at_;
  std::optional<Instant> heard_at_;
  ClusterTime time_;                            // At `heard_at_`.
  std::optional<Timestamp> wall_time_at_rest_;  // Likewise, if that answer began a rest.
  Instant used_at_;
  Instant is_head_until_;
  std::map<Address, std::pair<Instant, NodeReport>> to_pass_on_;  // With when each came.
  Signal changed_;
  Signal woken_;
  TaskScope tasks_;
};

}  // namespace millrace::partition
