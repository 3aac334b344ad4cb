// What an operator can ask of a node's groups.
#pragma once

#include "base/access.h"
#include "consensus/group.h"

namespace millrace::consensus {

// Group::accept_loss(), if the node has the group open.
struct AcceptLoss {
  static constexpr std::string_view kName = "consensus.accept_loss";
  using Reply = std::monostate;

  GroupId group;
  std::vector<Address> gone;

  Permission permission() const { return {Right::kAdmin}; }
};

}  // namespace millrace::consensus
