// The tables in which roll-ups, the views that have a retention, save their windows.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// Null if the view is no roll-up.
partition::TablePtr saved_windows_of(const State& state, uint32_t view);
// Whether any of the table's roll-ups began with windows from a backup. Its clock then does not know which
// saved windows the erasures before that backup had reached.
bool has_restored_windows(const State& state, partition::TableId table);
std::string name_of_saved_windows(std::string_view view);
// What the catalog makes of that name, which differs if the view's has quotes.
std::string key_of_saved_windows(const State& state, const ViewDef& view);

// Gives each such table its view's name and its retention, and drops those whose view is gone.
void follow_rollups(State& state);

}  // namespace millrace::catalog
