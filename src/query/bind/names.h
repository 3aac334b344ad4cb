// From the names in a statement to the catalog's keys, by the search path. See catalog/model/names.h.
#pragma once

#include "query/bind/binder.h"

namespace millrace::query {

using catalog::QualifiedName;

// Both throw if it names another database.
QualifiedName name_in(const PgQuery__RangeVar& relation);
QualifiedName name_in(const std::vector<std::string>& parts);

// The session's schemas that exist and that its user may use, in order. With `implicit`, pg_catalog comes
// first unless it is listed.
std::vector<std::string> session_path(const Environment& environment, bool implicit);
// The schemas in which to look for the name. Throws if it gives one that the user may not use.
std::vector<std::string> schemas_to_search(const Environment& environment, const QualifiedName& name);

// Throws if the name gives a schema that does not exist.
void check_schema_exists(const Environment& environment, const QualifiedName& name);
// The key of the table or view that a statement would change. No system relation hides it.
std::optional<std::string> find_key(const Environment& environment, const QualifiedName& name);
// Throws if there is none.
std::string existing_key(const Environment& environment, const QualifiedName& name);
// The key that a new table or view gets. Throws if there is no schema for it.
std::string new_key(const Environment& environment, const QualifiedName& name);
// Whether the user may create tables in the schema of that key.
bool may_create_tables(const Environment& environment, std::string_view key);
// new_key(), for a user who may.
std::string key_of_new_table(const Environment& environment, const PgQuery__RangeVar& relation);

}  // namespace millrace::query
