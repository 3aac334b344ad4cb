// A whole node, less the ports for SQL and HTTP. It runs alike on a real runtime and in the simulation.
#pragma once

#include "node/storage.h"

namespace millrace::node {

struct Node : Storage {
  Node(Runtime& runtime, const Options& options) : Storage(runtime, options) {}
};

}  // namespace millrace::node
