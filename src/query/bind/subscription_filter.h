// A condition on subscribe() is not an ordinary filter. Revisions and changes have only the rows that differ,
// so dropping a row that has stopped passing would leave the subscriber with its earlier version.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// Moves the conditions on the view's columns from `plan`, whose source is a subscription, to that
// subscription's own filter, which sends such a row as removed. Throws if another condition could hide one.
// The rows of a subquery or an INSERT are no messages, so `is_outermost` is false for those.
void filter_subscription(Plan& plan, bool is_outermost);

// For a plan whose source is a UNION ALL. Throws if it could hide such a row of a subscription in there.
void check_filters_over_union(Plan& plan, bool is_outermost);

}  // namespace millrace::query
