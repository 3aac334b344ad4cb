// Releases up to 0.4.0 recovered a cluster without giving it a new incarnation. This infers one.
#pragma once

#include "base/disk.h"
#include "base/network.h"

namespace millrace::upgrade {

// Call it before the node talks to any other. Each survivor infers the same incarnation from its own copy of
// the catalog, and a node that was given up an earlier one. Blocks, and throws Error.
void convert_recoveries(Disk& disk, const Address& self);

}  // namespace millrace::upgrade
