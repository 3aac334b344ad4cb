// Decides the rows that may change a stored record: other versions, edits, and rows whose keys have
// tombstones.
#pragma once

#include <deque>

#include "lsm/tree.h"
#include "partition/replica/aside.h"
#include "partition/replica/write_memory.h"

namespace millrace::partition {

// What one log entry does. A key changes at most once in it, however many of its rows were taken.
struct Corrections {
  Batch added;
  Batch removed;
  Batch hidden;                 // The keys of those, as in lsm::LoggedRows.
  std::vector<Part> decided;    // They have their outcomes.
  std::vector<Part> undecided;  // The disk must be searched for them.
};

class CorrectionQueue {
 public:
  // Whether a row with its present verdict belongs here.
  static bool takes(const TableDef& table, const Write& write, uint32_t row);

  bool empty() const { return waiting_.empty(); }
  // `findings` are for its rows, as Tree::look_up takes them.
  void add(Part part, std::vector<lsm::Finding> findings);
  // Their rows are unacknowledged.
  void drop_if(const std::function<bool(const Part&)>& test);

  // Takes the oldest rows, as many as the event loop can decide in a few milliseconds. The values that they
  // replace or delete go to `aside`. Stage the result before anything else.
  // It does nothing if one of them meets a row of the entry at `position`, which no tombstone there can hide.
  std::optional<Corrections> decide(const TableDef& table, lsm::Tree& records, lsm::Position position,
                                    const Limits& limits, const WriteMemory& memory, AsideWriter& aside);

 private:
  struct Waiting {
    Part part;
    std::vector<lsm::Finding> findings;
  };

  std::deque<Waiting> waiting_;
};

}  // namespace millrace::partition
