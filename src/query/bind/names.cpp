#include "query/bind/names.h"

#include "base/finalized.h"
#include "catalog/model/schemas.h"
#include "catalog/model/search_path.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

void check_database(std::string_view name) {
  if (!name.empty() && name != "millrace")
    unsupported(fmt::format("a reference to another database, \"{}\",", name));
}

void refuse_system_schema(std::string_view schema) {
  if (catalog::is_system_schema(schema))
    unsupported(fmt::format("changing anything in schema \"{}\"", schema));
}

// Where a new table or view goes.
std::string schema_for(const Environment& environment, const QualifiedName& name) {
  if (!name.schema.empty()) return name.schema;
  const std::vector<std::string> path = session_path(environment, false);
  if (path.empty()) throw Error(sqlstate::kUndefinedSchema, "no schema has been selected to create in");
  return path.front();
}

std::string key_of_temporary_table(const Environment& environment, const QualifiedName& name) {
  refuse_until_finalized("a TEMPORARY table");
  if (!name.schema.empty() && name.schema != kTemporarySchema)
    throw Error(code::kInvalidTableDefinition, "cannot create temporary relation in non-temporary schema");
  const catalog::State& state = *environment.catalog;
  const auto may_create = [&](const auto& named) {
    return catalog::may_create(state, environment.user, *named.second);
  };
  if (!state.allows(environment.user, Right::kAdmin) && std::ranges::none_of(state.schemas, may_create))
    throw Error(sqlstate::kNotAllowed, "permission denied: a temporary table needs CREATE on some schema");
  return key_of(state, {std::string(kTemporarySchema), name.name});
}

}  // namespace

bool is_temporary(const catalog::State& state, std::string_view key) {
  return parts_of(state, key).schema == kTemporarySchema;
}

QualifiedName name_in(const PgQuery__RangeVar& relation) {
  check_database(relation.catalogname);
  return {relation.schemaname, relation.relname};
}

QualifiedName name_in(const std::vector<std::string>& parts) {
  if (parts.size() > 3) throw Error(code::kSyntax, "improper qualified name (too many dotted names)");
  if (parts.size() == 3) check_database(parts.front());
  return {parts.size() > 1 ? parts[parts.size() - 2] : "", parts.back()};
}

std::vector<std::string> session_path(const Environment& environment, bool implicit) {
  const std::shared_ptr<const catalog::State> state = environment.whole_catalog();
  std::vector<std::string> path = catalog::usable_schemas(
      *state, environment.user, environment.settings.listed_schemas(),
      [](const catalog::State& in, std::string_view name) {
        return catalog::is_system_schema(name) || (name == kTemporarySchema && in.has_schemas());
      });
  if (implicit && std::ranges::count(path, "pg_catalog") == 0) path.emplace(path.begin(), "pg_catalog");
  if (implicit && state->schemas.contains(kTemporarySchema) &&
      std::ranges::count(path, kTemporarySchema) == 0)
    path.emplace(path.begin(), kTemporarySchema);
  return path;
}

std::vector<std::string> schemas_to_search(const Environment& environment, const QualifiedName& name) {
  if (name.schema.empty())
    return environment.path_in_view.empty() ? session_path(environment, true) : environment.path_in_view;
  const auto schema = catalog::find(environment.catalog->schemas, name.schema);
  if (schema && !catalog::may_use(*environment.catalog, environment.user, *schema))
    throw catalog::denied_for_schema(name.schema);
  return {name.schema};
}

void check_schema_exists(const Environment& environment, const QualifiedName& name) {
  refuse_system_schema(name.schema);
  if (!name.schema.empty() && !environment.catalog->schemas.contains(name.schema))
    throw catalog::undefined_schema(name.schema);
}

std::optional<std::string> find_key(const Environment& environment, const QualifiedName& name) {
  refuse_system_schema(name.schema);
  const catalog::State& state = *environment.catalog;
  for (const std::string& schema : schemas_to_search(environment, name)) {
    if (!state.schemas.contains(schema)) continue;
    if (std::string key = key_of(state, {schema, name.name}); state.has_relation(key)) return key;
  }
  return std::nullopt;
}

std::string existing_key(const Environment& environment, const QualifiedName& name) {
  if (std::optional<std::string> key = find_key(environment, name)) return std::move(*key);
  throw undefined_relation(name.text());
}

std::string new_key(const Environment& environment, const QualifiedName& name) {
  const QualifiedName whole{schema_for(environment, name), name.name};
  refuse_if(whole.schema == kTemporarySchema, "a view in pg_temp, or moving a table there,");
  check_schema_exists(environment, whole);
  return key_of(*environment.catalog, whole);
}

bool may_create_tables(const Environment& environment, std::string_view key) {
  const catalog::State& state = *environment.catalog;
  return state.has_schemas() && catalog::may_create(state, environment.user, *catalog::schema_of(state, key));
}

std::string key_of_new_table(const Environment& environment, const PgQuery__RangeVar& relation,
                             PgQuery__OnCommitAction on_commit) {
  // Replicas of the previous release go by this alone.
  if (!environment.catalog->has_schemas()) environment.require(Right::kAdmin);
  const std::string_view persistence = relation.relpersistence;
  refuse_if(persistence == "u", "an UNLOGGED table");
  const QualifiedName name = name_in(relation);
  if (persistence == "t" || schema_for(environment, name) == kTemporarySchema)
    return key_of_temporary_table(environment, name);
  if (on_commit != PG_QUERY__ON_COMMIT_ACTION__ONCOMMIT_NOOP)
    throw Error(code::kInvalidTableDefinition, "ON COMMIT can only be used on temporary tables");
  std::string key = new_key(environment, name);
  if (environment.catalog->has_schemas() && !may_create_tables(environment, key))
    throw catalog::denied_for_schema(parts_of(*environment.catalog, key).schema);
  return key;
}

std::string name_in_sql(const catalog::State& state, std::string_view key) {
  const auto [schema, name] = parts_of(state, key);
  return quote_name(schema) + "." + quote_name(name);
}

}  // namespace millrace::query
