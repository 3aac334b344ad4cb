// Asks a table's mergers for some windows of a view, and puts their answers together.
#pragma once

#include "window/merging/shard_combiner.h"

namespace millrace::window {

// For this node, a large cluster's read goes through its branch's combiner. Throws if a shard that has some
// of the view's groups has no merger.
Task<ReadWindows::Answer> read_shards(const Context& context, ReadWindows request,
                                      ShardCombiner::For audience);

}  // namespace millrace::window
