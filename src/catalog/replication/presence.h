// What a client asks in order to tell a node that hangs from a stall of its own line.
#pragma once

#include "base/network.h"

namespace millrace::catalog {

// The node's name in the catalog, which need not be the address that a client has for it.
struct ReadName {
  static constexpr std::string_view kName = "catalog.read_name";
  static constexpr Lane kLane = Lane::kUrgent;
  using Reply = Address;

  Permission permission() const { return {}; }
};

// Fails as check_bare_name() does. Clients are not told of their roles and paths.
struct CheckBareName {
  static constexpr std::string_view kName = "catalog.check_bare_name";
  using Reply = std::monostate;

  std::string text;

  Permission permission() const { return {}; }
};

// As consensus::HasLost, for any node of the cluster. If the two share no group, the first question has the
// one begin to probe the other.
struct HasLostNode {
  static constexpr std::string_view kName = "catalog.has_lost_node";
  static constexpr Lane kLane = Lane::kUrgent;
  using Reply = bool;

  Address node;

  Permission permission() const { return {}; }
};

}  // namespace millrace::catalog
