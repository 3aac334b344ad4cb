// An empty node takes the incarnation of the first node that gives it the catalog, so it must choose that
// one.
#pragma once

#include "base/rpc.h"

namespace millrace::catalog {

// Whether `node` runs in a cluster, and none of `others` that answers has been recovered without it.
Task<bool> may_join_through(Rpc& rpc, Address node, std::vector<Address> others);

}  // namespace millrace::catalog
