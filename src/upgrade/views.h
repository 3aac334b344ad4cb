// What an upgrade does about materialized views.
//
// A query means the same in every view, whichever program stored it. Where that can change a view's results,
// its table's `meaning` rises, and the table's clock then restates all time.
#pragma once

#include "catalog/model/state.h"

namespace millrace::upgrade {

// For a state from before layout 6.
void give_todays_meanings(catalog::State& state);

// Likewise. Gives each roll-up's table the columns of its rows. Its saver then converts the old windows.
void add_columns_of_saved_rows(catalog::State& state);

// For a state whose time zones' rules may not be this program's.
void follow_zone_rules(catalog::State& state);

// Release 0.3.0 could commit a roll-up without its retention. Only the operator knows whether that was reset
// on purpose, so this just tells them. Returns what it has logged.
std::vector<std::string> log_lost_retentions(const catalog::State& state);

}  // namespace millrace::upgrade
