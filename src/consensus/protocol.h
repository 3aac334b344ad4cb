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

// Group::discard_if_diverged() and then, unless there are no `survivors`, Group::carry_on_with() or
// Group::carry_on_alone().
struct AcceptLoss {
  static constexpr std::string_view kName = "consensus.accept_loss";
  using Reply = std::monostate;

  GroupId group;
  std::vector<Address> survivors;
  bool alone = false;
};

}  // namespace millrace::consensus
