// From the names in a statement to the catalog's keys, by the search path. See catalog/model/names.h.
#pragma once

#include "query/bind/binder.h"

namespace millrace::query {

using catalog::QualifiedName;

// Only a session's own view of the catalog has this schema. See query/command/temporary_tables.h.
inline constexpr std::string_view kTemporarySchema = "pg_temp";
// Its tables have the ids that follow. The cluster's stay far below, and the oids of these still fit.
inline constexpr uint32_t kTemporarySchemaId = 400'000'000;
constexpr bool is_temporary(uint32_t id) {
  return id >= kTemporarySchemaId && id < catalog::SchemaDef::kFirstPublicId;
}
bool is_temporary(const catalog::State& state, std::string_view key);

// Both throw if it names another database.
QualifiedName name_in(const PgQuery__RangeVar& relation);
QualifiedName name_in(const std::vector<std::string>& parts);

// The session's schemas that exist and that its user may use, in order. With `implicit`, pg_temp and then
// pg_catalog come first unless they are listed.
std::vector<std::string> session_path(const Environment& environment, bool implicit);
// The schemas in which to look for the name. Throws if it gives one that the user may not use.
std::vector<std::string> schemas_to_search(const Environment& environment, const QualifiedName& name);

// Throws if the name gives a schema that does not exist.
void check_schema_exists(const Environment& environment, const QualifiedName& name);
// The key of the table or view that a statement would change. No system relation hides it.
std::optional<std::string> find_key(const Environment& environment, const QualifiedName& name);
// Throws if there is none.
std::string existing_key(const Environment& environment, const QualifiedName& name);
// The key that a new table or view gets. Throws if there is no schema for it, or that is pg_temp.
std::string new_key(const Environment& environment, const QualifiedName& name);
// Whether the user may create tables in the schema of that key.
bool may_create_tables(const Environment& environment, std::string_view key);
// new_key(), for a user who may. This one can be temporary.
std::string key_of_new_table(const Environment& environment, const PgQuery__RangeVar& relation,
                             PgQuery__OnCommitAction on_commit);

// Such as `public.readings` or `"Grid".readings`.
std::string name_in_sql(const catalog::State& state, std::string_view key);

}  // namespace millrace::query
