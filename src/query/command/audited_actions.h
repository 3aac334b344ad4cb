// What the audit log says of a statement. It takes only names from the tree, and never a literal.
#pragma once

#include "audit/event.h"
#include "query/parse/syntax.h"

namespace millrace::query {

// One for each object that the statement would change. None if it only reads or adds rows. A CALL's has no
// object, since its table is a value until it is bound.
std::vector<audit::Action> audited_actions(const Node& statement);

}  // namespace millrace::query
