// What other processes can ask of a node's groups.
#pragma once

#include "base/access.h"
#include "base/network.h"
#include "consensus/group.h"

namespace millrace::consensus {

// Whether the node shares a group with `peer`, and has stopped hearing its heartbeats.
struct HasLost {
  static constexpr std::string_view kName = "consensus.has_lost";
  static constexpr Lane kLane = Lane::kUrgent;
  using Reply = bool;

  Address peer;

  Permission permission() const { return {}; }
};

// Whether the node gets an answer from `peer` now.
struct Reaches {
  static constexpr std::string_view kName = "consensus.reaches";
  static constexpr Lane kLane = Lane::kUrgent;
  using Reply = bool;

  Address peer;
};

}  // namespace millrace::consensus
