// Moves a table's cutoff past the records that retention has found due, once no roll-up needs them for a
// change and no statement holds them.
//
// A change of a dimension or an erasure reaches the oldest records, so a stream of them would keep those for
// good. So when due records must wait, ClockState::retained_from() moves past them. Only the changes and
// holds that came before are then waited for, and whoever makes a later one can tell which windows may miss
// it. Publications are waited for whenever their changes came, since each has a limit to its hold.
#pragma once

#include "partition/clock/record.h"

namespace millrace::partition {

// A part of Retention.
class Cutoff {
 public:
  explicit Cutoff(ClockRecord& record) : record_(record) {}

  // The records before `end` are due, and the last of them is just before it.
  void delete_before(Timestamp end, const ViewDemands& views);
  // The same, whatever holds them.
  void raise(Timestamp cutoff, const ViewDemands& views);
  // Ends the holds whose work is done, and spares the waiting records that are no longer due.
  void review(const Moment& moment);
  // Deletes what has waited. `moment` has the newest catalog, and `now` is the time that retention goes by.
  void advance(const Moment& moment, Timestamp now);
  // Retention has taken a step, which would go to `due` but for the publications.
  void note_step(const Moment& moment, Timestamp due, Duration retention) {
    step_ = {moment.unchanged_before, due, retention};
  }
  // As in ClockReading. Empty if no due record waits.
  std::string held_by() const;

  void apply(const ClockCommand::HoldRecords& command);
  void apply(const ClockCommand::ReleaseRecords& command);

 private:
  struct Step {
    Timestamp unchanged_before = kBeginningOfTime;
    Timestamp due = kBeginningOfTime;
    Duration retention{};
  };

  PublicationMarks::Hold needed_by_publications() const;
  Timestamp held_from() const;
  Timestamp unsaved_from() const;
  void hold_until_saved(Timestamp from, uint32_t restatement);
  void pass_windows_of_stacks(const ViewDemands& views, Timestamp now);

  ClockRecord& record_;
  Step step_;
};

}  // namespace millrace::partition
