// Applies to an image the erasures that came after it. Only their receipts are known, so every key is hashed.
#pragma once

#include "backup/node/doubtful_rows.h"
#include "partition/replica/store.h"

namespace millrace::backup {

// Given the contents of the files that `erasures` names. For saved windows, their times are the windows'
// ends, and one that has a beginning is of the windows that an erasure cuts. Otherwise each comes once.
Batch receipts_to_apply(std::span<const Bytes> applied, std::span<const Bytes> later,
                        const LaterErasures& erasures);
Task<Batch> read_receipts(const Archive& archive, LaterErasures erasures);

// Those of a table that its colocated dimension lacks: the `later` ones, and any whose erasure was under way
// during the backup. One from before it was attached has erased none of its rows. It is for a worker.
Batch receipts_for_dimension(const Batch& later, const lsm::Snapshot& table, const lsm::Snapshot& dimension,
                             lsm::Position attached_at);

struct ErasingEntries {
  std::vector<partition::Entry> entries;
  // The receipts of the keys that the image lacks. Nothing if more entries must follow these. Otherwise the
  // last begins a sweep.
  std::optional<Batch> unmatched;
};

// For a worker. The receipts for a colocated dimension are those of its table. `began_at` is the backup's.
ErasingEntries entries_for(const Batch& receipts, const partition::TableDef& table,
                           const partition::Snapshot& image, Timestamp began_at);

// Takes all the rows out of the tree of those that are set aside, and begins a sweep.
partition::Entry entry_to_clear_aside(const partition::TableDef& table);

// Records of a roll-up's table, with those blank that `erased` covers.
Batch blanked(Batch records, const ErasedWindows& erased, const LaterErasures& erasures);

}  // namespace millrace::backup
