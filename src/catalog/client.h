// The catalog as a process outside the cluster sees it.
#pragma once

#include "base/rpc.h"
#include "catalog/state.h"

namespace millrace::catalog {

// Asks the `seeds` in turn, until one that belongs to a cluster answers or `timeout` has passed. The result
// is as current as after Service::sync(), and has only the nodes, tables and views.
Task<Result<State>> fetch_state(Rpc& rpc, std::vector<Address> seeds, Duration timeout = 10s);

}  // namespace millrace::catalog
