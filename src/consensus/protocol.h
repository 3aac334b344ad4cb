// What an operator can ask of a node's groups.
#pragma once

#include "base/access.h"
#include "consensus/group.h"

namespace millrace::consensus {

// Group::discard_if_diverged() and then, unless there are no `survivors`, Group::carry_on_with().
struct AcceptLoss {
  static constexpr std::string_view kName = "consensus.accept_loss";
  using Reply = std::monostate;

  GroupId group;
  std::vector<Address> survivors;

  Permission permission() const { return {.right = Right::kAdmin, .in_emergency = true}; }
};

}  // namespace millrace::consensus
