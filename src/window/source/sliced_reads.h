// The snapshots of the windows that are being read a slice of their groups at a time. A record that moved
// between two slices would otherwise count twice, or not at all.
#pragma once

#include "window/source/protocol.h"

namespace millrace::window {

class SlicedReads {
 public:
  explicit SlicedReads(Runtime& runtime) : runtime_(runtime) {}

  // Call it after each pull of that PullTerms::sliced_read.
  void keep(uint64_t read, std::span<const partition::Snapshot> views);
  // Replaces `views` by those of the request's earlier pulls. False if one is not kept, and records of the
  // request's time may have moved since.
  bool go_back(const PullPanes& request, std::span<partition::Snapshot> views) const;

 private:
  struct Kept {
    partition::Snapshot view;
    Timer expiry;
  };

  Runtime& runtime_;
  std::map<std::pair<uint64_t, partition::PartitionId>, Kept> kept_;
};

}  // namespace millrace::window
