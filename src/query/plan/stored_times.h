// An INSERT is bound with two readings of all that depends on a zone (expr::kLocalTime and expr::kUseOfZone).
// This chooses between them. Where the session has no zone and the table has, there is one rule: the table's
// zone places the local times that are stored, and every other use of a zone must give the same in both, or
// the statement fails. So what it stores is what it would in the table's zone alone.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// For each series, as it is bound. Its steps use a zone too.
void place_series(Series& series, const expr::Context& context);

// The plan gives a table's rows, and was bound under `context`. See format::needs_stated_zone() for where
// nobody has stated a zone. Throws if a stored time is sure to be refused, so that the statement then saves
// nothing.
void place_stored_times(Plan& plan, uint32_t event_time, const expr::Context& context);

}  // namespace millrace::query
