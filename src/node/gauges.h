// The metrics that say whether a node's share of the cluster is healthy.
#pragma once

#include "node/storage.h"
#include "partition/host/table_metrics.h"

namespace millrace::node {

// Refreshes them every second, for ever.
Task<> keep_gauges(Storage& node);

partition::TableFigures figures_of(Storage& node, const partition::TableDef& table);

}  // namespace millrace::node
