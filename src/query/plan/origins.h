// Where the values of a plan's columns come from.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// Visits the expressions whose values flow into `columns`, but not those that only feed a condition. The
// visitor may change them.
void for_each_origin(Plan& plan, const std::set<uint32_t>& columns, const ExprVisitor& visit);
// Likewise, and also those that pick which value a column gets: all that an aggregate or a limit depends on.
void for_each_influence(Plan& plan, const std::set<uint32_t>& columns, const ExprVisitor& visit);

}  // namespace millrace::query
