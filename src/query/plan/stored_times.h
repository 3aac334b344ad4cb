// An INSERT is bound with two readings of all that depends on a zone (expr::kLocalTime and expr::kUseOfZone).
// This chooses between them, so that its query gives what it would alone, but for the local times that it
// stores.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// The plan gives a table's rows, and was bound under `context`. Where nobody has stated a zone, only the
// `event_time` needs one. Throws if a stored time is sure to be refused, so that the statement then saves
// nothing.
void place_stored_times(Plan& plan, uint32_t event_time, const expr::Context& context);

}  // namespace millrace::query
