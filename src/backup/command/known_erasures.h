// All that is known of the erasures in a backup's tables: to the location's other backups, and to the cluster
// that it is restored into.
#pragma once

#include "backup/archive/manifest.h"
#include "backup/command/commands.h"

namespace millrace::backup {

struct KnownReceipts {
  std::multimap<partition::PartitionId, StoredFile> files;
  std::multimap<partition::PartitionId, Batch> given;  // By the cluster, or by a catalog.
};

// By the ids of `tables`, which are among those of `contents`, the backup `options.backup`. `archive` is null
// for a backup of 0.4.0 or earlier, which stands alone. It waits for partitions that do not answer, and
// throws if it cannot tell all of a table's erasures, unless `options` say what to do then.
Task<std::map<partition::TableId, KnownReceipts>> find_known_erasures(
    const Session& session, const Archive* archive, const RestoreOptions& options, const Contents& contents,
    Timestamp began_at, std::vector<partition::TablePtr> tables);

}  // namespace millrace::backup
