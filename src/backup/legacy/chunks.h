// Reads a partition's rows from a backup. Both calls throw kDamaged unless its files are those that the
// manifest names.
#pragma once

#include "backup/legacy/archive.h"
#include "base/async.h"

namespace millrace::backup::legacy {

using Visit = std::function<Task<>(const Batch&)>;

// Several batches at a time.
Task<> read_records(Runtime& runtime, const partition::TableDef& table, partition::PartitionId partition,
                    const SavedRows& saved, Visit visit);

// One batch at a time, in the order in which the rows were set aside, which decides who wins a restatement.
Task<> read_aside(Runtime& runtime, const partition::TableDef& table, partition::PartitionId partition,
                  const SavedRows& saved, Visit visit);

}  // namespace millrace::backup::legacy
