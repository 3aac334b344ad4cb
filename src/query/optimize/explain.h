// Plans as text, for EXPLAIN.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// One line for each step, in the order in which rows flow, and indented for each subplan.
std::vector<std::string> explain(Plan plan);

}  // namespace millrace::query
