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

// By the ids of `tables`, which are among those of the backup `name`, whose catalog is `saved`. What cannot
// be read is reported. `archive` is null for a backup of 0.4.0 or earlier, which stands alone.
Task<std::map<partition::TableId, KnownReceipts>> find_known_erasures(
    const Session& session, const Archive* archive, std::string name, const catalog::State& saved,
    std::vector<partition::TablePtr> tables);

}  // namespace millrace::backup
