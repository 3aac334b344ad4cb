// Applies to an image the erasures that came after it. Only their receipts are known, so every key is hashed.
#pragma once

#include "backup/node/protocol.h"
#include "lsm/rows/receipts.h"
#include "partition/replica/store.h"

namespace millrace::backup {

// Given the contents of the files that `erasures` names. For saved windows, their times are the windows'
// ends. Otherwise each comes once.
Batch receipts_to_apply(std::span<const Bytes> applied, std::span<const Bytes> later,
                        const LaterErasures& erasures);
Task<Batch> read_receipts(const Archive& archive, LaterErasures erasures);

struct ErasingEntries {
  std::vector<partition::Entry> entries;  // The last also begins a sweep.
  Batch unmatched;                        // The receipts of the keys that the image lacks.
};

// For a worker. The receipts for a colocated dimension are those of its table.
ErasingEntries entries_for(const Batch& receipts, const partition::TableDef& table,
                           const partition::Snapshot& image);

// Records of a roll-up's table, with those blank that `erased` covers.
Batch blanked(Batch records, const lsm::ErasedKeys& erased, const LaterErasures& erasures);

}  // namespace millrace::backup
