// The metrics that say whether a node's share of the cluster is healthy.
#pragma once

#include "node/storage.h"

namespace millrace::node {

// Refreshes them every second, for ever.
Task<> keep_gauges(Storage& node);

}  // namespace millrace::node
