// Carries manifests and components between the replicas of a tree.
#pragma once

#include <map>

#include "base/rpc.h"

namespace millrace::lsm {

class Mirror;

// One per node. It must outlive its trees. Replicas know each other by having the same directory.
class ComponentTransport {
 public:
  explicit ComponentTransport(Rpc& rpc);

  // The rest is for mirrors.

  Rpc& rpc() const { return rpc_; }
  // Until the returned handle is destroyed.
  [[nodiscard]] std::shared_ptr<void> enrol(const std::string& directory, Mirror& mirror);
  // Only a few files are fetched at once, so that the log's messages are not stuck behind them.
  Task<std::shared_ptr<void>> take_fetch_turn();
  // How much of a file to ask for at once.
  uint32_t piece_bytes() const;

 private:
  Mirror& mirror_of(const std::string& directory) const;

  Rpc& rpc_;
  std::map<std::string, Mirror*> mirrors_;
  size_t fetches_running_ = 0;
  Signal fetch_ended_;
  std::vector<std::shared_ptr<void>> handlers_;
};

}  // namespace millrace::lsm
