// How many changed groups are worth picking out with a filter. With more, all groups are read again.
#pragma once

#include "base/memory.h"

namespace millrace::window {

// Each value in such a filter takes nearly 2 KB that no budget counts, on every node that compiles it.
inline size_t listed_values_max(const MemoryBudget& memory) { return memory.limit_bytes() / (32 << 10); }

}  // namespace millrace::window
