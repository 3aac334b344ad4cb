// The records of one portion that a fragment wants.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "expr/evaluator.h"
#include "partition/replica/aside.h"
#include "query/exec/core/memory.h"
#include "query/exec/core/portion.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// Every scan of a query reads storage through this, on leaders and on followers. It reads newest first, which
// lets ORDER BY time DESC LIMIT drop the most rows. For a worker.
class PortionReader {
 public:
  // The fragment and the table must outlive it. So many `readers` may draw on `memory` at once.
  PortionReader(const Fragment& fragment, const partition::TableDef& table, Portion portion,
                const MemoryPtr& memory, size_t readers);

  // Nothing at the end. Before that, a batch may have no rows.
  std::optional<Batch> next();
  // As Cursor::next_summaries(), for the part that next() reads next.
  std::optional<Batch> next_summaries(const lsm::SummarySpec& spec);
  bool is_at_component() const {
    return !fragment_.aside && !cursors_.empty() && is_sorted_[cursors_.size() - 1];
  }
  // As Cursor::narrow().
  void narrow(lsm::Bound bound);

 private:
  lsm::Bound keep_to(const Portion::Keys& keys);
  void seek(const KeyList& keys, const lsm::ScanSpec& scan, std::span<const lsm::Part> parts);
  Batch with_sought_keys(const Batch& batch) const;
  Batch with_own_keys(Batch batch, size_t key_place);
  Batch wanted_aside(const Batch& all) const;

  const Fragment& fragment_;
  const partition::TableDef& table_;
  std::vector<Bytes> pages_;
  std::vector<std::unique_ptr<lsm::Cursor>> cursors_;  // The next is at the back.
  std::vector<bool> is_sorted_;                        // For each of them.
  lsm::Bound keys_{};
  uint32_t key_place_ = 0;                             // Among the scan's columns.
  std::optional<expr::Evaluator> has_key_;             // One of the portion's.
  const partition::AsideReader* aside_ = nullptr;      // If that is the cursor.
  boost::unordered_flat_set<uint64_t> sought_hashes_;  // If the keys have several columns.
  Holding holding_;
};

}  // namespace millrace::query
