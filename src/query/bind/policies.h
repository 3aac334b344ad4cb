// Row policies as conditions. catalog/model/row_security.h says whom they bind.
//
// A user who is restricted on a relation gets past Environment::require() for nothing that reads it. So a
// statement either calls require_rows() and applies the condition that it gives, or is refused.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

// Throws unless the user may read some rows of a table or materialized view. If not all, it gives the
// condition for those, over the columns that the relation has in the whole catalog.
std::optional<Expr> require_rows(Binder& binder, uint32_t relation, std::string_view name);

// Leaves only the rows that meet that condition, and lets no later expression meet the others. `all` reads
// the same relation with all its columns, where `rows` may have just those that a plain view knows. Both have
// `appended` more at the end.
void keep_visible(Relation& rows, Plan all, Expr condition, uint32_t appended = 0);

// The condition that all the restriction's policies make together, for `environment`'s user.
Expr bind_restriction(const Environment& environment, const catalog::Restriction& restriction);

// The USING of a statement that creates or alters a policy. Throws if the relation cannot have it.
catalog::RowCondition define_condition(const Environment& environment, uint32_t relation,
                                       const Statement& statement, const Node& condition);
// With the names that its columns have today.
std::string sql_of(const catalog::RowCondition& condition, const Schema& columns);

// Both throw unless the view can have row-level security, and this condition.
void check_takes_policies(const catalog::ViewDef& view);
void check_takes(const catalog::ViewDef& view, const catalog::RowCondition& condition);

// pg_has_role([user,] role, privilege)
Expr bind_has_role(Level& level, Nodes args, Clause clause);

}  // namespace millrace::query
