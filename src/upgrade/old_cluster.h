// Keeps this release away from a running cluster whose layout is before kOldestLayout. A node of 0.5.1 takes
// over the layout of any message from a holder of the cluster's secret, and then cannot go back to 0.5.0.
#pragma once

#include "base/rpc.h"

namespace millrace::upgrade {

// Both throw, and say what to do, if the cluster is such a one. They change nothing in it.
//
// Call this before a node writes to its directory, or sends anything else.
Task<> check_node_may_start(Runtime& runtime, std::vector<Address> join);
Task<> check_command_may_run(Rpc& rpc, std::vector<Address> seeds);

}  // namespace millrace::upgrade
