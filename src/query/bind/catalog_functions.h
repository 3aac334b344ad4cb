// PostgreSQL's functions that look something up in pg_catalog, such as obj_description(), and its types for
// the catalog's objects, such as regclass. Each becomes a subquery, so it shows a user what the catalog's
// tables do.
//
// No column has such a type. An "object", such as 'readings'::regclass, is its OID where it is compared, cast
// to a number or given to one of these functions, and its name anywhere else.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

// A stored query would find other objects for each reader, and after each rename. `name` is what it uses.
void refuse_if_stored(const Level& level, std::string_view name);

// Whether it is a cast to regclass, regnamespace or regrole, or a call of to_regclass() or its like.
bool is_object(const Node& node);
Expr bind_object_name(Level& level, const Node& object, Clause clause);
// The OID of `value`, which is an object, or an OID or a name of the same kind as the object `like`.
Expr bind_oid(Level& level, const Node& value, const Node& like, Clause clause);

// Nothing if it is another function.
std::optional<Expr> bind_catalog_function(Level& level, std::string_view name, Nodes args);

}  // namespace millrace::query
