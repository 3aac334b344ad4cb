// Keeps a table's records from retention while a statement works on them.
#pragma once

#include "partition/clock/client.h"
#include "partition/routing/router.h"

namespace millrace::partition {

// The hold is in the clock's log, and lapses a minute after its process has gone.
class RetentionHold {
 public:
  // `reason` is for ClockReading::retention_held_by.
  RetentionHold(Router& router, TableId table, std::string reason);
  // Releases it without waiting.
  ~RetentionHold();

  // The cutoff then stays at or before the retained_from() of these marks.
  Task<ClockState> take();
  // Returns whether it did. The records then stay until the roll-ups have saved the changes made so far.
  Task<bool> release();

 private:
  Task<> keep_renewing();

  Router& router_;
  TableId table_;
  std::string reason_;
  uint64_t holder_ = 0;  // Zero unless the clock may have the hold.
  Timestamp from_ = kEndOfTime;
  TaskScope renewal_;
};

}  // namespace millrace::partition
