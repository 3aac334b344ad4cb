#include "query/command/policies.h"

#include <fmt/ranges.h>

#include "base/finalized.h"
#include "catalog/model/policy_changes.h"
#include "catalog/model/row_security.h"
#include "catalog/model/stacked_views.h"
#include "query/bind/policies.h"
#include "query/command/schemas.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using catalog::Policy;

// The id of a relation whose row security the user may change.
uint32_t owned_relation(const Environment& environment, const std::string& key) {
  const catalog::State& state = *environment.catalog;
  const std::optional<uint32_t> id = state.id_of(key);
  if (!id || state.plain_views.contains(key))
    throw Error(code::kWrongObjectType, "\"{}\" is not a table or materialized view", key);
  environment.require(Right::kOwn, *id, key);
  return *id;
}

uint32_t owned_relation(const Environment& environment, const PgQuery__RangeVar& relation) {
  check_schema_exists(environment, name_in(relation));
  return owned_relation(environment, existing_key(environment, name_in(relation)));
}

Error undefined_policy(const catalog::State& state, uint32_t relation, std::string_view name) {
  return {sqlstate::kUndefinedObject, R"(policy "{}" for table "{}" does not exist)", name,
          *state.name_of(relation)};
}

// One that changes nothing yet.
catalog::ChangePolicy change_of(const catalog::State& state, uint32_t relation, std::string_view name) {
  const auto policy = catalog::find(catalog::row_security_of(state, relation).policies, name);
  if (!policy) throw undefined_policy(state, relation, name);
  return {relation, *policy, *policy};
}

std::set<std::string> roles_in(SessionState& session, Nodes roles) {
  const auto is_public = [](const Node* role) {
    return role->role_spec->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC;
  };
  std::set<std::string> names;
  if (std::ranges::none_of(roles, is_public)) {
    for (const Node* role : roles) names.insert(user_name(session, *role->role_spec));
  } else if (roles.size() > 1) {
    session.warn(Error(code::kWarning, "ignoring specified roles other than PUBLIC"));
  }
  return names;
}

// Returns whether the command is about row security.
bool take_command(const Node& command, catalog::SetRowSecurity& set) {
  switch (const auto kind = command.alter_table_cmd->subtype) {
    case PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_DisableRowSecurity:
      set.is_enabled = kind == PG_QUERY__ALTER_TABLE_TYPE__AT_EnableRowSecurity;
      return true;
    case PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity:
    case PG_QUERY__ALTER_TABLE_TYPE__AT_NoForceRowSecurity:
      set.is_forced = kind == PG_QUERY__ALTER_TABLE_TYPE__AT_ForceRowSecurity;
      return true;
    default:
      return false;
  }
}

void warn_of_views(SessionState& session, const catalog::State& state, uint32_t relation) {
  std::set<std::string> names;
  for (const auto& [name, view] : state.views) {
    if (view->table == relation || std::ranges::count(view->dimensions, relation) > 0) names.insert(name);
  }
  for (const catalog::Views::Ptr& view : catalog::views_above(state, relation)) names.insert(view->name);
  if (names.empty()) return;
  session.warn(Error(code::kWarning,
                     "the policies of \"{}\" do not cover the materialized views that are computed from it, "
                     "which have grants and policies of their own: {}",
                     *state.name_of(relation), fmt::join(names, ", ")));
}

}  // namespace

Task<std::string> create_policy(SessionState& session, Binder& binder, const Statement& statement) {
  refuse_until_finalized("CREATE POLICY");
  const PgQuery__CreatePolicyStmt& create = *statement.tree().create_policy_stmt;
  const std::string_view command = create.cmd_name;
  refuse_if(command != "all" && command != "select", "a policy for INSERT, UPDATE or DELETE");
  refuse_if(create.with_check != nullptr, "WITH CHECK in a policy");
  refuse_if(create.qual == nullptr, "a policy without USING");
  const Environment& environment = binder.environment;
  const uint32_t relation = owned_relation(environment, *create.table);
  Policy policy{.name = create.policy_name,
                .is_restrictive = !create.permissive,
                .is_only_for_select = command == "select",
                .roles = roles_in(session, MILLRACE_LIST(create, roles)),
                .condition = define_condition(environment, relation, statement, *create.qual)};
  co_await change_catalog(session, environment, {catalog::ChangePolicy{relation, {}, std::move(policy)}});
  co_return "CREATE POLICY";
}

Task<std::string> alter_policy(SessionState& session, Binder& binder, const Statement& statement) {
  refuse_until_finalized("ALTER POLICY");
  const PgQuery__AlterPolicyStmt& alter = *statement.tree().alter_policy_stmt;
  refuse_if(alter.with_check != nullptr, "WITH CHECK in a policy");
  const Environment& environment = binder.environment;
  const uint32_t relation = owned_relation(environment, *alter.table);
  catalog::ChangePolicy change = change_of(*environment.catalog, relation, alter.policy_name);
  if (alter.n_roles > 0) change.after->roles = roles_in(session, MILLRACE_LIST(alter, roles));
  if (alter.qual) change.after->condition = define_condition(environment, relation, statement, *alter.qual);
  co_await change_catalog(session, environment, {std::move(change)});
  co_return "ALTER POLICY";
}

Task<std::string> rename_policy(SessionState& session, Binder& binder, const PgQuery__RenameStmt& rename) {
  refuse_until_finalized("ALTER POLICY");
  const Environment& environment = binder.environment;
  const catalog::State& state = *environment.catalog;
  const uint32_t relation = owned_relation(environment, *rename.relation);
  if (catalog::row_security_of(state, relation).policies.contains(rename.newname))
    throw catalog::duplicate_policy(state, relation, rename.newname);
  catalog::ChangePolicy change = change_of(state, relation, rename.subname);
  change.after->name = rename.newname;
  co_await change_catalog(session, environment, {std::move(change)});
  co_return "ALTER POLICY";
}

Task<std::string> drop_policy(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop) {
  refuse_until_finalized("DROP POLICY");
  const Environment& environment = binder.environment;
  const catalog::State& state = *environment.catalog;
  std::vector<std::string> parts = strings_of(items_of(*drop.objects[0]));
  const std::string name = std::move(parts.back());
  parts.pop_back();
  const auto key = co_await relation_to_change(session, environment, name_in(parts), drop.missing_ok);
  if (!key) co_return "DROP POLICY";
  const uint32_t relation = owned_relation(environment, *key);
  if (drop.missing_ok && !catalog::row_security_of(state, relation).policies.contains(name)) {
    session.notice_skipping(undefined_policy(state, relation, name));
    // It may repeat a statement that has yet to take effect everywhere, and then waits as that did.
    co_await change_catalog(session, environment, {catalog::SetRowSecurity{relation}});
  } else {
    co_await change_catalog(session, environment,
                            {catalog::ChangePolicy{relation, change_of(state, relation, name).before}});
  }
  co_return "DROP POLICY";
}

bool sets_row_security(const PgQuery__AlterTableStmt& alter) {
  catalog::SetRowSecurity unused;
  return std::ranges::any_of(MILLRACE_LIST(alter, cmds),
                             [&](const Node* command) { return take_command(*command, unused); });
}

Task<std::string> set_row_security(SessionState& session, Binder& binder,
                                   const PgQuery__AlterTableStmt& alter) {
  refuse_until_finalized("ROW LEVEL SECURITY");
  catalog::SetRowSecurity set;
  for (const Node* command : MILLRACE_LIST(alter, cmds))
    refuse_if(!take_command(*command, set), "ROW LEVEL SECURITY beside other changes");
  const Environment& environment = binder.environment;
  const catalog::State& state = *environment.catalog;
  const bool is_of_table = alter.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  if (const auto key =
          co_await relation_to_change(session, environment, name_in(*alter.relation), alter.missing_ok)) {
    if (!is_of_table) id_of_kind(state, *key, alter.objtype);
    set.relation = owned_relation(environment, *key);
    if (set.is_enabled.value_or(false)) warn_of_views(session, state, set.relation);
    co_await change_catalog(session, environment, {set});
  }
  co_return is_of_table ? "ALTER TABLE" : "ALTER MATERIALIZED VIEW";
}

}  // namespace millrace::query
