// Answers the mergers of a table's shards from the same snapshots, so that their results agree: see AsOf.
//
// It only spares work. Results that do not agree are never put together, but are read again.
#pragma once

#include <list>

#include "window/source/protocol.h"

namespace millrace::window {

class SharedSnapshots {
 public:
  // Snapshots, and what they were asked to have.
  struct Taken {
    partition::ReadLevel level;
    uint32_t next_id;  // The catalog's. A view that is created later may join other dimensions.
    std::vector<partition::Snapshot> views;
  };

  // The pulls that wait for each other. See PullTerms::together.
  struct Meeting {
    Signal ended;
    Timer timer;
    std::set<uint32_t> shards;
    std::optional<Taken> taken;  // After its end.
  };

  explicit SharedSnapshots(Runtime& runtime) : runtime_(runtime) {}

  // Call it before the snapshots are taken. Null unless the pull is to wait for the others.
  Task<std::shared_ptr<Meeting>> meet(const PullTerms& terms);
  // The `latest` snapshots, or in their stead those that another shard has had, if they will do.
  std::vector<partition::Snapshot> share(const PullPanes& request, Meeting* meeting, Taken latest);

 private:
  struct Kept {
    partition::TableId table;
    Taken taken;
    Timer expiry;
  };

  Runtime& runtime_;
  std::map<std::pair<partition::TableId, PullTerms::Purpose>, std::shared_ptr<Meeting>> meetings_;
  std::list<Kept> kept_;  // Oldest first.
};

}  // namespace millrace::window
