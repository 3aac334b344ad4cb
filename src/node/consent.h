// An upgrade whose end changes meanings is finalized only by a command that has shown them to the operator.
// The previous release's command knows of none, and sends the same request to finalize.
#pragma once

#include "node/storage.h"

namespace millrace::node {

// Says that the caller's operator has agreed to consequences_of_finalizing(). Since layout 8.
struct GiveConsent {
  static constexpr std::string_view kName = "node.give_consent";
  using Reply = std::monostate;

  Permission permission() const { return {Right::kAdmin}; }
};

// A sentence for each. All nodes must have been upgraded.
Task<std::vector<std::string>> consequences_of_finalizing(Rpc& rpc, catalog::State state);

// Refuses to finalize for a caller that has not given the consent which that needs.
class ConsentKeeper {
 public:
  explicit ConsentKeeper(Storage& node);

 private:
  Task<> finalize_if_agreed(Address caller, uint32_t layout, Task<> change);

  Storage& node_;
  Address consenting_;  // The last caller that gave it.
  std::shared_ptr<void> serving_;
};

}  // namespace millrace::node
