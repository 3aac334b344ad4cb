// Letting a cluster carry on whose groups wait for replicas that are gone for good.
#pragma once

#include <ostream>
#include <set>

#include "base/rpc.h"

namespace millrace::node {

struct RecoverOptions {
  std::vector<Address> seeds;
  bool accept_loss = false;   // Without it, nothing is changed.
  std::set<Address> give_up;  // Nothing is changed either unless this has every node that does not answer.
};

// Tells `out` what waits and what may be lost. Returns the status that a command should exit with. Throws
// Error if it is interrupted, and may then be called again.
Task<int> recover(Rpc& rpc, RecoverOptions options, std::ostream& out);

}  // namespace millrace::node
