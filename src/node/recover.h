// Letting groups carry on that wait for replicas which are gone for good.
#pragma once

#include <ostream>

#include "base/rpc.h"

namespace millrace::node {

// Tells `out` what waits and what may be lost, and changes nothing without `accept_loss`. Returns the status
// that a command should exit with.
Task<int> recover(Rpc& rpc, std::vector<Address> seeds, bool accept_loss, std::ostream& out);

}  // namespace millrace::node
