// An INSERT for which nobody has given a zone is bound with a check around every local time
// (expr::kZoneCheck). Only the event time needs them.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// Takes out the checks of all times that do not become `column` of the result, such as those that are only
// compared. Throws if one that stays is sure to fail, so that the statement then saves nothing.
void keep_zone_checks_of(uint32_t column, Plan& plan);

}  // namespace millrace::query
