// GRANT and REVOKE.
#include "query/command/revocation.h"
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

// Those that exist now, as in PostgreSQL. Materialized views are covered by their tables.
std::vector<uint32_t> all_tables(const catalog::State& state) {
  std::vector<uint32_t> ids;
  ids.reserve(state.tables.size() + state.reference_tables.size() + state.plain_views.size());
  for (const auto& [name, table] : state.tables) {
    if (!table->rollup) ids.push_back(table->id);
  }
  for (const auto& [name, table] : state.reference_tables) ids.push_back(table->id);
  for (const auto& [name, view] : state.plain_views) ids.push_back(view->id);
  return ids;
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
    if (relation != kEveryRelation) each.relations.push_back(relation);
  }
  steps.emplace_back(std::move(each));
}

// Makes `change` for each of the users. Without relations, it is a REVOKE on all tables.
Task<std::string> change_rights(SessionState& session, const Environment& environment, Nodes users,
                                Grant change) {
  environment.require(Right::kAdmin);
  // Every node applies a change in one turn of its loop.
  constexpr size_t kGrantsMax = 500'000;
  if (users.size() * change.relations.size() > kGrantsMax)
    throw Error(sqlstate::kLimitExceeded, "a statement can name at most {} pairs of a user and a relation",
                kGrantsMax);
  std::vector<catalog::Step> steps;
  for (const Node* user : users) {
    change.user = user_name(session, *user->role_spec);
    if (change.revoke && change.relations.empty()) {
      revoke_on_all_tables(*environment.catalog, change, steps);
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

void check_is_public(const PgQuery__GrantStmt& grant) {
  refuse_if(strings_of(MILLRACE_LIST(grant, objects)) != std::vector<std::string>{"public"},
            "a schema other than public");
}

// CREATE is the right to create views.
Task<std::string> grant_on_schema(SessionState& session, const Environment& environment,
                                  const PgQuery__GrantStmt& grant) {
  environment.require(Right::kAdmin);
  check_is_public(grant);
  const Nodes privileges = MILLRACE_LIST(grant, privileges);
  refuse_if(privileges.size() != 1 || privileges[0]->access_priv->priv_name != std::string_view("create"),
            "a privilege on a schema other than CREATE");
  std::set<std::string> names;
  for (const Node* user : MILLRACE_LIST(grant, grantees)) {
    const bool is_public = user->role_spec->roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC;
    names.insert(is_public ? "" : user_name(session, *user->role_spec));
  }
  std::vector<catalog::Step> steps;
  steps.reserve(names.size());
  for (const std::string& name : names)
    steps.emplace_back(catalog::AlterRole{.name = name, .creates_views = grant.is_grant});
  return tagged(change_access(session, environment, std::move(steps)), grant.is_grant);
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
    return grant_on_schema(session, binder.environment, grant);
  refuse_if(grant.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE,
            "a privilege on anything but tables and views (GRANT read, write TO a user covers them all)");
  const catalog::State& state = *binder.environment.catalog;
  Grant change{.rights = rights_of(MILLRACE_LIST(grant, privileges), grant.is_grant),
               .revoke = !grant.is_grant};
  if (grant.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA) {
    check_is_public(grant);
    if (grant.is_grant) change.relations = all_tables(state);
  } else {
    for (const Node* object : MILLRACE_LIST(grant, objects)) {
      const std::string name = relation_name(*object->range_var);
      const std::optional<uint32_t> id = state.id_of(name);
      if (!id) throw undefined_relation(name);
      change.relations.push_back(*id);
    }
  }
  return change_rights(session, binder.environment, MILLRACE_LIST(grant, grantees), std::move(change));
}

Task<std::string> grant_everywhere(SessionState& session, Binder& binder,
                                   const PgQuery__GrantRoleStmt& grant) {
  refuse_if(grant.admin_opt, "ADMIN OPTION");
  if (!is_name_of_right(grant.granted_roles[0]->access_priv->priv_name))
    return grant_roles(session, binder.environment, grant);
  return change_rights(session, binder.environment, MILLRACE_LIST(grant, grantee_roles),
                       {"",
                        {kEveryRelation},
                        rights_of(MILLRACE_LIST(grant, granted_roles), grant.is_grant),
                        !grant.is_grant});
}

}  // namespace millrace::query
