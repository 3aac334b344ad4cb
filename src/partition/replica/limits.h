// Whether a record may be added or changed. A partition's leader decides that, and a statement that must not
// stop half way asks the same beforehand.
#pragma once

#include "partition/clock/reading.h"
#include "partition/routing/snapshot.h"

namespace millrace::partition {

// What the rows of one entry are judged against.
struct Limits {
  struct Record {
    Timestamp time;
    Timestamp version = kBeginningOfTime;  // If versions are times.
    bool is_edited = false;                // Its time has passed max_ahead once, as that was then.
    bool is_restated = false;              // By CALL restate, so allowed_lateness does not keep it out.
  };

  // Of a table that is no dimension.
  static Limits of_table(const TableDef& table, const PartitionState& header, const ClockState& marks,
                         const WindowEnds& window_ends, ClusterTime time);
  // What is closed for the `facts` that are joined with it is closed for a dimension.
  static Limits of_dimension(const TableDef& dimension, const Limits& facts, ClusterTime time);

  // The times whose records a write may add.
  TimeRange open_time(bool is_restated) const {
    return {std::max({expired_before, frozen_before, is_restated ? kBeginningOfTime : late_before}),
            is_of_dimension ? kEndOfTime : saved_before};
  }
  // Why a record may not be added or changed, if so.
  std::optional<Outcome> refusal(const Record& record) const;

  Timestamp expired_before = kBeginningOfTime;
  Timestamp frozen_before = kBeginningOfTime;
  Timestamp late_before = kBeginningOfTime;
  // Records from the one to the other may or may not be from the future, and are left for a retry.
  Timestamp saved_before = kEndOfTime;
  Timestamp future_from = kEndOfTime;
  bool is_of_dimension = false;  // Then only a version can be from the future.
};

}  // namespace millrace::partition
