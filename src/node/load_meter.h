// Measures how busy a node is with writes.
#pragma once

#include "node/storage.h"

namespace millrace::node {

// Sends catalog::Load for as long as it runs.
Task<> keep_reporting_load(Storage& node);

}  // namespace millrace::node
