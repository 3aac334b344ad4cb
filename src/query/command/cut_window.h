// Tells whoever creates or replaces a view that retention has cut into its current window.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// It asks the clocks, and says nothing if they do not answer soon, since each read of the view warns too.
// Throws if `view` replaces one that looks less far back, whose subscribers would then miss windows.
Task<> check_current_window(SessionState& session, const catalog::State& state, const catalog::ViewDef& view);

}  // namespace millrace::query
