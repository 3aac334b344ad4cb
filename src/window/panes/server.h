// Answers requests for panes.
#pragma once

#include "window/context.h"

namespace millrace::window {

// For as long as the handles are kept.
[[nodiscard]] std::vector<std::shared_ptr<void>> serve_panes(const Context& context);

}  // namespace millrace::window
