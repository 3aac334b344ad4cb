// What a location has learnt of erasures since one of its backups.
#pragma once

#include "backup/command/commands.h"
#include "backup/node/protocol.h"

namespace millrace::backup {

// A table is the same in two backups if it has the same name and erasure_secret, which it keeps through a
// restore into another cluster.
class LaterBackups {
 public:
  // `contents` must outlive it.
  explicit LaterBackups(const Contents& contents) : contents_(contents) {}

  // Those after the backup of that name. One that is damaged is reported, and passed over.
  Task<> read(const Archive& archive, std::string backup, Report report);

  LaterErasures erasures_in(const partition::TableDef& table, partition::PartitionId partition) const;

 private:
  const Contents& contents_;
  // By the table's id in `contents_`, and then by cluster and id: the newest backup of each.
  std::map<partition::TableId, std::map<std::pair<uint64_t, partition::TableId>, SavedTable>> tables_;
};

}  // namespace millrace::backup
