// Tells each partition of a restore which erasures to apply.
#pragma once

#include "backup/command/known_erasures.h"
#include "backup/node/protocol.h"

namespace millrace::backup {

class LaterBackups {
 public:
  // `contents` must outlive it.
  explicit LaterBackups(const Contents& contents) : contents_(contents) {}

  // For the tables that `wanted` has, under any name.
  Task<> read(const Session& session, const Archive* archive, const RestoreOptions& options,
              const catalog::State& wanted);

  LaterErasures erasures_in(const partition::TableDef& table, partition::PartitionId partition) const;

  // Whether the table, which has records, gets any erasure that its backup lacks.
  bool erase_from(partition::TableId table) const { return erased_.contains(table); }

 private:
  const Contents& contents_;
  Timestamp began_at_ = kBeginningOfTime;  // Their backup. One of 0.4.0 is older than any erasure.
  std::map<partition::TableId, KnownReceipts> tables_;
  std::map<partition::TableId, Bytes> erased_;  // As LaterErasures::erased_keys.
  partition::DoubtfulRows doubtful_ = partition::DoubtfulRows::kAsk;
};

}  // namespace millrace::backup
