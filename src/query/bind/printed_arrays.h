// An array of percentiles is only the text of one, which neither sorts nor turns into JSON as the array
// would.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// Refuses a plan that would sort such a text, aggregate it, or put it into jsonb. That goes for the
// columns of the catalog's materialized views too.
void check_printed_arrays(Plan& plan, const catalog::State& state);

}  // namespace millrace::query
