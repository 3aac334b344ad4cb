// Which windows of a view a plan needs.
#pragma once

#include "query/plan/plan.h"
#include "window/service.h"

namespace millrace::query {

// For an optimized plan whose source is a ViewScan. If the plan wants only the first or last windows, it is
// changed to stop once it has them.
window::ReadRequest plan_view_read(Plan& plan);

}  // namespace millrace::query
