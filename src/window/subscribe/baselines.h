// Closed windows as a node's subscribers to changes have them. When the mergers cannot tell which rows of a
// window have changed, it is read again and compared with this.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <list>

#include "base/runtime.h"
#include "window/results/window_version.h"

namespace millrace::window {

// It must outlive what it gives.
class Baselines {
 public:
  // It becomes null if newer ones need the room.
  using Baseline = std::shared_ptr<const SharedWindowVersion>;

  explicit Baselines(Runtime& runtime);

  // Keeps it for as long as any subscriber keeps the result. Null if it is too large.
  Baseline keep(const SharedWindowVersion& window_version);

 private:
  struct Kept {
    SharedWindowVersion window_version;
    std::weak_ptr<const SharedWindowVersion> given;
  };

  void drop(Kept& kept);

  size_t limit_bytes_;
  MemoryCharge charge_;
  std::list<Kept> kept_;  // Oldest first.
  std::list<Kept> dropped_;
  boost::unordered_flat_map<const WindowVersion*, Kept*> by_address_;
};

}  // namespace millrace::window
