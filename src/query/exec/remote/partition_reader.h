// The records of one partition that a fragment wants.
#pragma once

#include "partition/replica/aside.h"
#include "query/exec/core/memory.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// Reads newest first, which lets ORDER BY time DESC LIMIT drop the most rows. For a worker.
class PartitionReader {
 public:
  // Leaves out records from `before` on. The fragment and the table must outlive it. So many
  // `readers` may draw on `memory` at once.
  PartitionReader(const Fragment& fragment, const partition::TableDef& table, const partition::Snapshot& view,
                  Timestamp before, const MemoryPtr& memory, size_t readers);

  // Nothing at the end. Before that, a batch may have no rows.
  std::optional<Batch> next();
  // As Cursor::narrow().
  void narrow(lsm::Bound bound);

  // A time such that all records from then on have been given, and no other; if there is one just now. Unlike
  // a place in a file, that means the same on every replica.
  std::optional<Timestamp> boundary() const { return boundary_; }

 private:
  void end_cursor();
  Batch wanted_aside(const Batch& all) const;

  const Fragment& fragment_;
  const partition::TableDef& table_;
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;  // The next is at the back.
  std::vector<Timestamp> ends_;                        // Of each cursor and all those in front of it.
  std::optional<Timestamp> boundary_;
  const partition::AsideReader* aside_ = nullptr;  // If that is the cursor.
  Holding holding_;
};

}  // namespace millrace::query
