// A leader's upkeep of its partition's AppliedWrites. See partition/routing/write_id.h.
#pragma once

#include "partition/replica/write.h"

namespace millrace::partition {

class WriteMemory {
 public:
  // `applied` is in the header of the leader's next entry.
  WriteMemory(Runtime& runtime, AppliedWrites& applied);

  // The outcome of a row that must not be judged, because it has taken effect already, or may have.
  std::optional<Outcome> earlier_outcome(const Write& write, uint32_t row) const;
  // The part's rows have their outcomes. Returns whether the header has changed.
  bool note(const Part& part);
  // Call it only when the header is about to be logged.
  void forget_old();

 private:
  bool has_taken_effect(const RowIds& ids, uint32_t row) const;

  Runtime& runtime_;
  AppliedWrites& applied_;
  // By this node's steady clock. What an earlier leader did counts as of this one's election.
  std::map<uint64_t, Instant> noted_at_;
  Instant dropped_for_room_at_;
};

}  // namespace millrace::partition
