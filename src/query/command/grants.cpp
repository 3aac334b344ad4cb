// GRANT and REVOKE.
#include "base/finalized.h"
#include "catalog/model/roles.h"
#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "catalog/model/stacked_views.h"
#include "query/command/revocation.h"
#include "query/command/schemas.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using catalog::bit;
using catalog::Grant;

// Zero for any other word.
uint8_t rights_named(std::string_view name) {
  static const std::map<std::string_view, uint8_t> kRights{
      {"select", bit(Right::kRead)},   {"insert", bit(Right::kWrite)},      {"update", bit(Right::kUpdate)},
      {"delete", bit(Right::kDelete)}, {"truncate", bit(Right::kTruncate)}, {"read", bit(Right::kRead)},
      {"write", catalog::kAllWrites},  {"admin", bit(Right::kAdmin)},
  };
  const auto found = kRights.find(name);
  return found == kRights.end() ? 0 : found->second;
}

// No privileges stands for ALL, which gives no more than in PostgreSQL, and takes everything.
uint8_t rights_of(Nodes privileges, bool grants) {
  if (privileges.empty()) return bit(Right::kRead) | catalog::kAllWrites | (grants ? 0 : bit(Right::kAdmin));
  uint8_t rights = 0;
  for (const Node* node : privileges) {
    refuse_if(node->access_priv->n_cols > 0, "a privilege on columns");
    const std::string_view name = node->access_priv->priv_name;
    if (rights_named(name) == 0) unsupported(fmt::format("privilege \"{}\"", name));
    rights |= rights_named(name);
  }
  return rights;
}

// Those that exist now, as in PostgreSQL.
std::map<uint32_t, std::string> relations_in(const catalog::State& state,
                                             const std::set<std::string>& schemas) {
  std::map<uint32_t, std::string> relations;
  for (const std::string& name : schemas)
    relations.merge(catalog::relations_in(state, existing_schema(state, name)->name));
  return relations;
}

// Takes out the materialized views on which ON ALL TABLES gives no grant. A view with row-level security
// needs one, since a restricted user's right on its table does not cover it. Any other is covered by the
// rights on its table and dimensions, and a grant on it would show the rows that their policies hide.
void leave_out_views(SessionState& session, const catalog::State& state, uint8_t rights,
                     std::map<uint32_t, std::string>& relations) {
  const auto has_policies = [&](uint32_t id) { return catalog::row_security_of(state, id).is_enabled; };
  const auto is_listed = [&](uint32_t table) { return relations.contains(table); };
  const bool gives_reading = (rights & bit(Right::kRead)) != 0;
  std::set<std::string> withheld;
  std::erase_if(relations, [&](const auto& each) {
    const catalog::Views::Ptr view = state.views.find(each.first);
    if (!view || (gives_reading && has_policies(view->id))) return false;
    if (gives_reading &&
        (has_policies(view->table) || std::ranges::any_of(view->dimensions, has_policies) ||
         std::ranges::any_of(catalog::views_under(state, *view), has_policies, &catalog::ViewDef::id))) {
      withheld.insert(view->name);
      return true;
    }
    return is_listed(view->table) && std::ranges::all_of(view->dimensions, is_listed);
  });
  if (withheld.empty()) return;
  session.warn(Error(code::kWarning,
                     "these materialized views get no grant, since they have no row-level security and would "
                     "show rows that policies hide: {}",
                     fmt::join(withheld, ", ")));
}

// An owner passes on only what they could have copied into a table of their own. A materialized view goes on
// showing new rows, so that is for the owner of its tables.
void require_may_grant(const Environment& environment, uint32_t id, const std::string& key) {
  const catalog::State& state = *environment.catalog;
  const std::vector<const catalog::User*> roles = catalog::roles_of(state, environment.user);
  const auto owns = [&](uint32_t relation) {
    return std::ranges::any_of(roles, [&](const catalog::User* role) { return role->owns(relation); });
  };
  std::vector<uint32_t> needed{id};
  if (const catalog::Views::Ptr view = state.views.find(id)) {
    needed = view->dimensions;
    needed.push_back(view->table);
  }
  if (!state.has_schemas() || !std::ranges::all_of(needed, owns) ||
      (state.plain_views.contains(key) && !may_create_tables(environment, key)))
    return environment.require(Right::kAdmin);
  for (const uint32_t relation : needed) environment.require(Right::kOwn, relation, key);
}

// All that the user has been granted, also on every table. It leaves an administrator one.
void revoke_on_all_tables(const catalog::State& state, const Grant& revoke,
                          std::vector<catalog::Step>& steps) {
  steps.emplace_back(
      Grant{revoke.user, {kEveryRelation}, static_cast<uint8_t>(revoke.rights & ~bit(Right::kAdmin)), true});
  const auto user = catalog::find(state.users, revoke.user);
  if (!user) return;
  Grant each = revoke;
  for (const auto& [relation, rights] : user->rights) {
    if (relation != kEveryRelation && !catalog::find(state.schemas, relation))
      each.relations.push_back(relation);
  }
  steps.emplace_back(std::move(each));
}

// Makes `change` for each of the users. A REVOKE from `all_tables` lists no relations.
Task<std::string> change_rights(SessionState& session, const Environment& environment, Nodes users,
                                Grant change, bool all_tables = false) {
  // Every node applies a change in one turn of its loop.
  constexpr size_t kGrantsMax = 500'000;
  if (users.size() * change.relations.size() > kGrantsMax)
    throw Error(sqlstate::kLimitExceeded, "a statement can name at most {} pairs of a user and a relation",
                kGrantsMax);
  std::vector<catalog::Step> steps;
  for (const Node* user : users) {
    change.user = user_name(session, *user->role_spec);
    if (all_tables) {
      revoke_on_all_tables(*shared_catalog(environment), change, steps);
    } else {
      steps.emplace_back(change);
    }
  }
  co_await change_access(session, environment, std::move(steps), change.rights);
  co_return change.revoke ? "REVOKE" : "GRANT";
}

Task<std::string> tagged(Task<> change, bool is_grant) {
  co_await change;
  co_return is_grant ? "GRANT" : "REVOKE";
}

uint8_t rights_on_schema(Nodes privileges) {
  using catalog::SchemaDef;
  uint8_t rights = privileges.empty() ? SchemaDef::kUsage | SchemaDef::kCreate : 0;
  for (const Node* node : privileges) {
    const std::string_view name = node->access_priv->priv_name;
    if (name != "usage" && name != "create")
      throw Error(sqlstate::kInvalidGrant, "invalid privilege type {} for schema", name);
    rights |= name == "usage" ? SchemaDef::kUsage : SchemaDef::kCreate;
  }
  if (rights != SchemaDef::kCreate) refuse_before_layout_8("USAGE on a schema");
  return rights;
}

Task<std::string> grant_on_schemas(SessionState& session, const Environment& environment,
                                   const PgQuery__GrantStmt& grant) {
  const catalog::State& state = *environment.catalog;
  const uint8_t rights = rights_on_schema(MILLRACE_LIST(grant, privileges));
  std::set<std::string> users;  // With "" for PUBLIC.
  for (const Node* user : MILLRACE_LIST(grant, grantees)) {
    const bool is_public = user->role_spec->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC;
    users.insert(is_public ? "" : user_name(session, *user->role_spec));
  }
  const std::vector<std::string> names = strings_of(MILLRACE_LIST(grant, objects));
  std::vector<catalog::Step> steps;
  for (const std::string& name : std::set(names.begin(), names.end())) {
    const auto schema = existing_schema(state, name);
    state.has_schemas() ? require_owner(environment, *schema) : environment.require(Right::kAdmin);
    for (const std::string& user : users) {
      // There, the right to create just views is kept apart. Before schemas it was all that CREATE meant.
      if (schema->id == catalog::SchemaDef::kFirstPublicId && (rights & catalog::SchemaDef::kCreate) != 0)
        steps.emplace_back(catalog::AlterRole{.name = user, .creates_views = grant.is_grant});
      if (!state.has_schemas()) continue;
      catalog::AlterSchema for_all{schema->id};
      (grant.is_grant ? for_all.granted_to_all : for_all.revoked_from_all) = rights;
      steps.push_back(user.empty() ? catalog::Step(for_all)
                                   : Grant{user, {schema->id}, rights, !grant.is_grant});
    }
  }
  return tagged(change_access(session, environment, std::move(steps), rights), grant.is_grant);
}

Task<std::string> grant_roles(SessionState& session, const Environment& environment,
                              const PgQuery__GrantRoleStmt& grant) {
  environment.require(Right::kAdmin);
  catalog::AlterRole step;
  for (const Node* role : MILLRACE_LIST(grant, granted_roles)) {
    refuse_if(is_name_of_right(role->access_priv->priv_name), "a list of both rights and roles");
    step.memberships[role->access_priv->priv_name] = grant.is_grant;
  }
  std::vector<catalog::Step> steps;
  for (const Node* user : MILLRACE_LIST(grant, grantee_roles)) {
    step.name = user_name(session, *user->role_spec);
    steps.emplace_back(step);
  }
  return tagged(change_access(session, environment, std::move(steps)), grant.is_grant);
}

}  // namespace

bool is_name_of_right(std::string_view name) { return rights_named(name) != 0; }

Task<std::string> grant(SessionState& session, Binder& binder, const PgQuery__GrantStmt& grant) {
  refuse_if(grant.grant_option, "GRANT OPTION");
  if (grant.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_SCHEMA)
    return grant_on_schemas(session, binder.environment, grant);
  refuse_if(
      grant.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE,
      "a privilege on anything but schemas, tables and views (GRANT read, write TO a user covers them all)");
  const Environment& environment = binder.environment;
  const catalog::State& state = *environment.catalog;
  const Nodes users = MILLRACE_LIST(grant, grantees);
  Grant change{.rights = rights_of(MILLRACE_LIST(grant, privileges), grant.is_grant),
               .revoke = !grant.is_grant};
  std::map<uint32_t, std::string> relations;
  if (grant.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA) {
    const std::vector<std::string> names = strings_of(MILLRACE_LIST(grant, objects));
    const std::set<std::string> schemas(names.begin(), names.end());
    relations = relations_in(state, schemas);
    const auto is_named = [&](const auto& schema) { return schemas.contains(schema.first); };
    if (change.revoke && std::ranges::all_of(shared_catalog(environment)->schemas, is_named) &&
        state.allows(environment.user, Right::kAdmin)) {
      environment.require(Right::kAdmin);
      return change_rights(session, environment, users, std::move(change), true);
    }
    for (const std::string& name : relations.empty() ? schemas : std::set<std::string>())
      require_owner(environment, *state.schemas.at(name));
    if (grant.is_grant) leave_out_views(session, state, change.rights, relations);
  } else {
    for (const Node* object : MILLRACE_LIST(grant, objects)) {
      check_schema_exists(environment, name_in(*object->range_var));
      const std::string key = existing_key(environment, name_in(*object->range_var));
      const std::optional<uint32_t> id = state.id_of(key);
      if (!id) throw undefined_relation(key);
      relations[*id] = key;
    }
  }
  for (const auto& [id, key] : relations) {
    require_may_grant(environment, id, key);
    change.relations.push_back(id);
  }
  return change_rights(session, environment, users, std::move(change));
}

Task<std::string> grant_everywhere(SessionState& session, Binder& binder,
                                   const PgQuery__GrantRoleStmt& grant) {
  refuse_if(grant.admin_opt, "ADMIN OPTION");
  if (!is_name_of_right(grant.granted_roles[0]->access_priv->priv_name))
    return grant_roles(session, binder.environment, grant);
  binder.environment.require(Right::kAdmin);
  return change_rights(session, binder.environment, MILLRACE_LIST(grant, grantee_roles),
                       {"",
                        {kEveryRelation},
                        rights_of(MILLRACE_LIST(grant, granted_roles), grant.is_grant),
                        !grant.is_grant});
}

}  // namespace millrace::query
