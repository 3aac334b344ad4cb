// Tells every node of the catalog's changes.
#pragma once

#include "base/rpc.h"
#include "catalog/protocol.h"

namespace millrace::catalog {

// In a large cluster the leader reaches about the square root of the nodes, and each of those as many again.
// An announcement may be lost: a node that misses one finds out at the next, or when it consults the leader.
class Announcer {
 public:
  using Listener = std::function<void(const Announcement&)>;
  // Tries to get the version that a node has given notice of.
  using Fetch = std::function<Task<>(Address, uint64_t)>;

  Announcer(Rpc& rpc, Listener listener, Fetch fetch);

  // To all of `nodes` but this one.
  void announce(const std::vector<NodeDef>& nodes, Update update);

 private:
  Task<> hear_notice(Address from, Announcement announcement);
  Task<> hand_over(PassOn request);
  void send(const PassOn& request);

  Rpc& rpc_;
  Listener listener_;
  Fetch fetch_;
  std::shared_ptr<void> listening_;
  std::shared_ptr<void> serving_;
  TaskScope tasks_;
};

}  // namespace millrace::catalog
