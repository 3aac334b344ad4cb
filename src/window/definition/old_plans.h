// Reading the plans of releases before 0.5.0.
#pragma once

#include "window/definition/plan.h"

namespace millrace::window {

// Makes the plan mean what its SQL does today. Release 0.4.0 marked the calls that were to keep an earlier
// release's meaning, and stored those marks if a roll-up's `revise_every` was changed.
void drop_old_meanings(ViewPlan& plan);

// Whether this is a call whose second argument is a regular expression.
bool takes_pattern(const expr::Expr& value);

}  // namespace millrace::window
