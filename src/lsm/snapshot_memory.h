// What it costs to keep an old snapshot.
#pragma once

#include "lsm/snapshot.h"

namespace millrace::lsm {

// About the memory that `older` pins and `newer`, of the same tree, does not.
size_t memory_only_in(const Snapshot& older, const Snapshot& newer);

// Whether it keeps a file that has failed a check. The tree may have replaced that since.
bool keeps_damaged_file(const Snapshot& snapshot);

}  // namespace millrace::lsm
