// Gets a window's pieces from all its shards at one cut, so that they may be put together. See AsOf.
#pragma once

#include "window/definition/context.h"
#include "window/merging/protocol.h"

namespace millrace::window {

// Each shard first answers from the panes that it has. If those differ, `request` comes to name a cut that
// all shards have kept or will reach. So some pieces still differ only if they are of open windows, join
// several versions of a dimension, or the cluster has yet to be finalized.
//
// A reader that `can_wait` has no restatement issued for it, and prefers a pause to a long scan.
Task<ReadWindows::Answer> read_at_one_cut(const Context& context, ReadWindows& request, bool can_wait);

}  // namespace millrace::window
