// The unit in which a scan is handed to threads and to followers.
#pragma once

#include "lsm/parts.h"
#include "partition/routing/snapshot.h"
#include "query/plan/op.h"

namespace millrace::query {

// Some records of one partition, as its leader's snapshot has them.
struct Portion {
  // Only the records whose value in this column of the table is from `low` on, and before `high`.
  struct Keys {
    uint32_t column = 0;
    std::optional<Expr> low;
    std::optional<Expr> high;
  };

  partition::PartitionId partition = 0;
  std::vector<lsm::Part> parts;           // Newest first, unless the oldest records are wanted.
  lsm::Local<partition::Snapshot> aside;  // Instead, for the rows set aside, which are not divided.
  std::optional<Keys> keys;
  std::vector<Bytes> pages;  // More records, which the leader has read for a follower that lacks them.
  // The node that should read it, so that each keeps the same files cached: the leader is 0, and its helpers
  // count from 1.
  uint32_t home = 0;
};

inline uint64_t rows_of(std::span<const lsm::Part> parts) {
  uint64_t rows = 0;
  for (const lsm::Part& part : parts) rows += part.rows;
  return rows;
}

}  // namespace millrace::query
