// Takes the records that have fallen due out of reads, and then off the disks, as the holds allow.
//
// A change of a dimension or an erasure reaches the oldest records, so a stream of them would keep those for
// good if every change were waited for. So each step is announced, and waits only for the changes that came
// before its announcement:
//   - ClockState::waiting_before announces the cutoff, which waits until roll-ups have saved them.
//   - The cutoff announces the deletion, which waits until subscribers and publications have been sent them.
#pragma once

#include "partition/clock/hold_table.h"

namespace millrace::partition {

// A part of Retention.
class Cutoff {
 public:
  explicit Cutoff(ClockRecord& record) : record_(record) {}

  // The records before `end` are due, and the last of them is just before it.
  void take_before(Timestamp end, const HoldTable& holds, const ViewDemands& views);
  // A partition has already logged this cutoff, so nothing can hold its records.
  void catch_up(Timestamp cutoff, const HoldTable& holds, const ViewDemands& views);
  // Spares the waiting records that are no longer due, and ends the waits whose work is done or whose time is
  // up.
  void review(const HoldTable& holds);
  // Ends the holds of statements that have died.
  void end_lapsed_holds(const Moment& moment);
  // Takes the records that have waited. `views` are of the newest catalog.
  void advance(const HoldTable& holds, const ViewDemands& views, Timestamp now);
  // Null if no record that has fallen due is waiting.
  const Hold* held_by(const HoldTable& holds) const;

  void apply(const ClockCommand::HoldRecords& command);
  void apply(const ClockCommand::ReleaseRecords& command);

 private:
  Limit cutoff_limit(const HoldTable& holds) const;
  Limit limit_until_finalized(const HoldTable& holds) const;
  Limit disk_limit(const KeptRecords& kept, const HoldTable& holds) const;
  Timestamp kept_for(const Hold& hold, const KeptRecords& kept) const;
  Timestamp unsaved_from(const HoldTable& holds) const;
  bool is_changing() const;
  bool has_published_records() const;
  void hold_until_saved(Timestamp from, uint32_t restatement);
  void raise(Timestamp cutoff, const HoldTable& holds, const ViewDemands& views);
  void keep_on_disk(Timestamp from);
  void free_disk(const HoldTable& holds);
  bool has_expired(const Hold& hold, Timestamp due) const;
  void overtake(const Hold& hold, uint32_t restatement);
  void pass_windows_of_stacks(const HoldTable& holds, const ViewDemands& views, Timestamp now);

  ClockRecord& record_;
};

}  // namespace millrace::partition
