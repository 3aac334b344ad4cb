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

  Announcer(Rpc& rpc, Listener listener);

  // To all of `nodes` but this one.
  void announce(const std::vector<NodeDef>& nodes, Update update);

 private:
  Task<> hand_over(PassOn request);
  void send(const PassOn& request);

  Rpc& rpc_;
  Listener listener_;
  std::shared_ptr<void> listening_;
  std::shared_ptr<void> serving_;
  TaskScope tasks_;
};

}  // namespace millrace::catalog
