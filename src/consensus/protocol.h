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

// Asks a peer to keep the sender's witness until it is back. False means that it has not taken it.
struct KeepWitness {
  static constexpr std::string_view kName = "consensus.keep_witness";
  static constexpr Lane kLane = Lane::kUrgent;
  using Reply = bool;

  uint64_t process = 0;
  Lineage lineage = kNoLineage;
  uint64_t sequence = 0;
};

}  // namespace millrace::consensus
