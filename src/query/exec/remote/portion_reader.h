// The records of one portion that a fragment wants.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "expr/evaluator.h"
#include "partition/replica/aside.h"
#include "query/exec/core/memory.h"
#include "query/exec/core/portion.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// Every scan of a query reads storage through this, on leaders and on followers. It reads the parts in their
// order, and opens none before it must: what has been found by then may make it needless. For a worker.
class PortionReader {
 public:
  // The fragment and the table must outlive it. So many `readers` may draw on `memory` at once.
  PortionReader(const Fragment& fragment, const partition::TableDef& table, Portion portion,
                const MemoryPtr& memory, size_t readers, lsm::Sieve sieve = {});

  // Nothing at the end. Before that, a batch may have no rows.
  std::optional<Batch> next();
  // As Cursor::next_summaries(), for the part that next() reads next.
  std::optional<Batch> next_summaries(const lsm::SummarySpec& spec);
  bool is_at_component() const { return cursor_ && is_sorted_; }
  bool is_between_parts() const { return !cursor_; }
  // As Cursor::narrow().
  void narrow(lsm::Bound bound);
  // Between parts, if just the latest row of each sought key is wanted. `found` has keys, and their times.
  void stop_seeking(const Batch& found);

 private:
  lsm::Bound keep_to(const Portion::Keys& keys);
  void open_next_part();
  Batch with_sought_keys(const Batch& batch) const;
  Batch with_own_keys(Batch batch, size_t key_place);
  Batch wanted_aside(const Batch& all) const;

  const Fragment& fragment_;
  const partition::TableDef& table_;
  std::vector<Bytes> pages_;
  std::vector<lsm::Part> parts_;  // Not yet opened. The next is at the back.
  lsm::ScanSpec scan_;
  lsm::Sieve sieve_;
  std::optional<KeyList> sought_;
  std::vector<lsm::Bound> sought_bounds_;  // Of those, once they are needed.
  std::optional<lsm::Bound> narrowed_;
  std::unique_ptr<lsm::Cursor> cursor_;
  bool is_sorted_ = false;  // What that reads.
  lsm::Bound keys_{};
  uint32_t key_place_ = 0;                             // Among the scan's columns.
  std::optional<expr::Evaluator> has_key_;             // One of the portion's.
  const partition::AsideReader* aside_ = nullptr;      // If that is the cursor.
  boost::unordered_flat_set<uint64_t> sought_hashes_;  // If the keys have several columns.
  Holding holding_;
};

// The part of the fragment's first filter that storage may try early. It is empty if that would spare
// nothing.
lsm::Sieve sieve_for(const Fragment& fragment);

}  // namespace millrace::query
