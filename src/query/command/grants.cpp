// GRANT and REVOKE.
#include "query/command/command.h"
#include "query/errors.h"

namespace millrace::query {
namespace {

using catalog::bit;

// No privileges stands for ALL, which gives no more than in PostgreSQL, and takes everything.
uint8_t rights_of(Nodes privileges, bool grants) {
  static const std::map<std::string_view, uint8_t> kRights{
      {"select", bit(Right::kRead)},   {"insert", bit(Right::kWrite)},      {"update", bit(Right::kUpdate)},
      {"delete", bit(Right::kDelete)}, {"truncate", bit(Right::kTruncate)}, {"read", bit(Right::kRead)},
      {"write", catalog::kAllWrites},  {"admin", bit(Right::kAdmin)},
  };
  if (privileges.empty()) return bit(Right::kRead) | catalog::kAllWrites | (grants ? 0 : bit(Right::kAdmin));
  uint8_t rights = 0;
  for (const Node* node : privileges) {
    refuse_if(node->access_priv->n_cols > 0, "a privilege on columns");
    const auto found = kRights.find(node->access_priv->priv_name);
    if (found == kRights.end()) unsupported(fmt::format("privilege \"{}\"", node->access_priv->priv_name));
    rights |= found->second;
  }
  return rights;
}

// What one statement gives to its users, or takes from them.
class RightsChange {
 public:
  RightsChange(const Environment& environment, Nodes privileges, bool grants)
      : environment_(environment),
        state_(*environment.catalog),
        rights_(rights_of(privileges, grants)),
        grants_(grants) {}

  void add_users(const SessionState& session, Nodes users) {
    for (const Node* user : users) users_.push_back(user_name(session, *user->role_spec));
    environment_.require(Right::kAdmin);
  }

  void add(uint32_t relation) {
    for (const std::string& user : users_)
      steps_.emplace_back(catalog::Grant{user, relation, rights_, !grants_});
  }

  // As in PostgreSQL, a grant is on those that exist now. Materialized views are covered by their tables.
  void add_all_tables() {
    if (grants_) {
      for (const auto& [name, table] : state_.tables) add(table->id);
      for (const auto& [name, table] : state_.reference_tables) add(table->id);
      for (const auto& [name, view] : state_.plain_views) add(view->id);
    }
    for (const std::string& name : users_) {
      // This step also finds out whether the user exists. It leaves an administrator one.
      const uint8_t everywhere = grants_ ? 0 : rights_ & ~bit(Right::kAdmin);
      steps_.emplace_back(catalog::Grant{name, kEveryRelation, everywhere, !grants_});
      const auto user = catalog::find(state_.users, name);
      if (grants_ || !user) continue;
      for (const auto& [relation, rights] : user->rights)
        steps_.emplace_back(
            catalog::Grant{name, relation, relation == kEveryRelation ? everywhere : rights_, true});
    }
  }

  Task<std::string> make(SessionState& session) {
    if (!grants_) check_taken_away();
    co_await change_catalog(session, environment_, std::move(steps_));
    co_return grants_ ? "GRANT" : "REVOKE";
  }

 private:
  void check_taken_away() const {
    const catalog::State after = or_throw(catalog::changed(state_, catalog::Together{steps_}));
    for (const catalog::Step& step : steps_) {
      const auto& revoke = std::get<catalog::Grant>(step);
      for (unsigned right = 1; right <= rights_; right <<= 1) {
        if ((rights_ & right) == 0 || !after.allows(revoke.user, static_cast<Right>(right), revoke.relation))
          continue;
        throw Error(code::kInvalidGrant,
                    "user \"{}\" would keep that right on {}, because {}; revoke that first", revoke.user,
                    after.name_of(revoke.relation).value_or("every table"),
                    why_kept(*after.users.at(revoke.user), static_cast<Right>(right), revoke.relation));
      }
    }
  }

  static std::string_view why_kept(const catalog::User& user, Right right, uint32_t relation) {
    if (user.has(Right::kAdmin, kEveryRelation)) return "they are an administrator";
    if (user.has(right, kEveryRelation)) return "it was granted on every table, present and future";
    return user.has(Right::kAdmin, relation) ? "they have admin on it"
                                             : "they have it on what the view reads";
  }

  const Environment& environment_;
  const catalog::State& state_;
  uint8_t rights_;
  bool grants_;
  std::vector<std::string> users_;
  std::vector<catalog::Step> steps_;
};

}  // namespace

Task<std::string> grant(SessionState& session, Binder& binder, const PgQuery__GrantStmt& grant) {
  refuse_if(grant.grant_option, "GRANT OPTION");
  refuse_if(grant.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE,
            "a privilege on anything but tables and views (GRANT read, write TO a user covers them all)");
  RightsChange change(binder.environment, MILLRACE_LIST(grant, privileges), grant.is_grant);
  change.add_users(session, MILLRACE_LIST(grant, grantees));
  if (grant.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA) {
    refuse_if(strings_of(MILLRACE_LIST(grant, objects)) != std::vector<std::string>{"public"},
              "a schema other than public");
    change.add_all_tables();
  } else {
    for (const Node* object : MILLRACE_LIST(grant, objects)) {
      const std::string name = relation_name(*object->range_var);
      const std::optional<uint32_t> id = binder.environment.catalog->id_of(name);
      if (!id) throw undefined_relation(name);
      change.add(*id);
    }
  }
  co_return co_await change.make(session);
}

Task<std::string> grant_everywhere(SessionState& session, Binder& binder,
                                   const PgQuery__GrantRoleStmt& grant) {
  refuse_if(grant.admin_opt, "ADMIN OPTION");
  RightsChange change(binder.environment, MILLRACE_LIST(grant, granted_roles), grant.is_grant);
  change.add_users(session, MILLRACE_LIST(grant, grantee_roles));
  change.add(kEveryRelation);
  co_return co_await change.make(session);
}

}  // namespace millrace::query
