// Arrays, which are no values here: their elements must be known when the statement is bound.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

// Nothing for a NULL array. `tested` is the type of the elements of a parameter that does not say.
std::optional<std::vector<Expr>> bind_array(Level& level, const Node& node, Type tested, Clause clause);

}  // namespace millrace::query
