// A whole node, less the ports for SQL and HTTP. It runs alike on a real runtime and in the simulation.
#pragma once

#include "backup/node/service.h"
#include "erasure/service.h"
#include "node/storage.h"
#include "partition/host/epoch.h"
#include "query/command/disowned_columns.h"
#include "query/service.h"
#include "window/service.h"

namespace millrace::node {

struct Node : Storage {
  Node(Runtime& runtime, const Options& options, backup::OpenStore open_store = {})
      : Storage(runtime, options),
        windows(rpc, catalog, partitions, router, options.views, query::text_disowns_column),
        backups(rpc, groups, partitions, scheduler, std::move(open_store)) {}

  window::Service windows;
  erasure::Service erasures{catalog, groups, partitions, router};
  query::Service queries{rpc, catalog, partitions, feeds, windows};
  backup::Service backups;
  std::shared_ptr<void> epochs = partition::serve_epochs(rpc, partitions);
};

}  // namespace millrace::node
