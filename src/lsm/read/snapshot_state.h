// What a Snapshot holds.
#pragma once

#include "lsm/read/tombstone_reader.h"

namespace millrace::lsm {

struct Snapshot::State {
  Shape shape;
  Position position = 0;
  uint64_t generation = 0;
  Timestamp cutoff = kBeginningOfTime;
  Position positions_known_after = 0;  // Carried rows from before a restart have lost theirs.
  std::vector<SliceView> slices;
  std::shared_ptr<const Components> components = std::make_shared<Components>();  // Of records.
  Tombstones tombstones;
  std::shared_ptr<const Components> receipts = std::make_shared<Components>();
};

}  // namespace millrace::lsm
