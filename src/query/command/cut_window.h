// Tells whoever creates a view that retention has cut into its current window.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// It asks the clocks, and says nothing if they do not answer soon, since each read of the view warns too.
Task<> warn_if_window_is_cut(SessionState& session, const catalog::State& state,
                             const catalog::ViewDef& view);

}  // namespace millrace::query
