// Memory that a function needs for a moment, beside its result.
#pragma once

#include <cstddef>

namespace millrace::expr {

// Call it before taking that. It is kept until the outermost Workspace ends. Throws kOutOfMemory if the node
// has no room for it. Outside any workspace it does nothing.
void reserve_scratch(size_t bytes);

}  // namespace millrace::expr
