// The memory that a merger takes while it turns a window's sums into rows.
#pragma once

#include "window/merging/publisher.h"

namespace millrace::window {

// About what it takes to assemble a window of these views.
size_t assembly_bytes(const Panes& panes, std::span<const Served> views);

// For a final, which cannot be skipped. While the views' memory has no room for it, it waits for the node's
// other large finals, and for nothing else. The reservation lasts as long as the result.
Task<std::shared_ptr<void>> reserve_assembly(const Context& context, size_t bytes);

}  // namespace millrace::window
