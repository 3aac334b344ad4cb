// What the audit log says of a statement. It takes only names from the tree, and never a literal.
#pragma once

#include "audit/event.h"
#include "query/parse/syntax.h"

namespace millrace::query {

struct Environment;

// The detail of an ALTER's action that sets a retention and nothing else. That is always an action of its
// own, since a transaction may save the rest without it.
inline constexpr std::string_view kSetsRetention = "set retention";

// One for each object that the statement would change. None if it only reads or adds rows. A CALL's has no
// object, since its table is a value until it is bound. Without its `environment`, names are as written.
std::vector<audit::Action> audited_actions(const Node& statement, const Environment* environment = nullptr);

}  // namespace millrace::query
