// Users and their rights.
#include <absl/strings/escaping.h>
#include <re2/re2.h>

#include "query/command/command.h"
#include "query/errors.h"

namespace millrace::query {
namespace {

constexpr uint8_t bit(Right right) { return static_cast<uint8_t>(right); }

std::string user_name(const SessionState& session, const PgQuery__RoleSpec& role) {
  refuse_if(role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC, "PUBLIC as a user");
  return role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING ? role.rolename : session.user;
}

struct UserOptions {
  std::optional<std::string> password;
  std::optional<bool> administrator;
};

UserOptions user_options(Nodes definitions) {
  UserOptions options;
  for (const auto& [name, value] : options_of(definitions)) {
    if (name == "password") {
      options.password = value.value_or("");
    } else if (name == "superuser") {
      options.administrator = value == "true";
    } else if (name != "canlogin" || value != "true") {
      unsupported(fmt::format("user option \"{}\"", name));
    }
  }
  return options;
}

// A password that the client has hashed itself, as psql's \password does. Nothing if it is a plain one.
std::optional<catalog::Verifier> hashed_by_client(const std::string& password) {
  static const RE2 kMd5("md5[0-9a-f]{32}");
  static const RE2 kScram(R"(SCRAM-SHA-256\$(\d+):([^$]+)\$([^:]{44}):(.{44}))");
  refuse_if(RE2::FullMatch(password, kMd5), "an MD5 password");
  catalog::Verifier verifier;
  std::array<std::string, 3> parts;
  if (!RE2::FullMatch(password, kScram, &verifier.iterations, &parts[0], &parts[1], &parts[2]) ||
      !absl::Base64Unescape(parts[0], &verifier.salt) ||
      !absl::Base64Unescape(parts[1], &verifier.stored_key) ||
      !absl::Base64Unescape(parts[2], &verifier.server_key)) {
    return std::nullopt;
  }
  // The limit on logins, which protects a node's event loop, counts on this cost.
  refuse_if(verifier.iterations != catalog::Verifier::kIterations,
            "a hashed password with other than 4096 iterations");
  return verifier;
}

Task<catalog::Verifier> verifier_of(Runtime& runtime, std::string password) {
  if (password.empty()) throw Error(sqlstate::kInvalidParameter, "a user needs a PASSWORD that is not empty");
  if (std::optional<catalog::Verifier> hashed = hashed_by_client(password)) co_return *hashed;
  Buffer salt;
  salt.put(std::array{runtime.random(), runtime.random()});
  co_return co_await offload(runtime, Priority::kScan,
                             [password = std::move(password), salt = std::string(salt.view())] {
                               return catalog::Verifier::of(password, salt);
                             });
}

// No privileges stands for ALL.
uint8_t rights_of(Nodes privileges) {
  static const std::map<std::string_view, Right> kRights{
      {"select", Right::kRead},  {"read", Right::kRead},    {"insert", Right::kWrite},
      {"update", Right::kWrite}, {"delete", Right::kWrite}, {"write", Right::kWrite},
      {"admin", Right::kAdmin},
  };
  uint8_t rights = privileges.empty() ? bit(Right::kRead) | bit(Right::kWrite) : 0;
  for (const Node* node : privileges) {
    refuse_if(node->access_priv->n_cols > 0, "a privilege on columns");
    const auto found = kRights.find(node->access_priv->priv_name);
    if (found == kRights.end()) unsupported(fmt::format("privilege \"{}\"", node->access_priv->priv_name));
    rights |= bit(found->second);
  }
  return rights;
}

std::vector<uint32_t> relations_of(const catalog::State& state, const PgQuery__GrantStmt& grant) {
  const bool on_tables = grant.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_TABLE;
  const bool on_all = on_tables && grant.targtype == PG_QUERY__GRANT_TARGET_TYPE__ACL_TARGET_ALL_IN_SCHEMA;
  if (on_all || grant.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_DATABASE) {
    const std::vector<std::string> whole{on_all ? "public" : "millrace"};
    refuse_if(strings_of(MILLRACE_LIST(grant, objects)) != whole,
              "a schema other than public, or a database other than millrace,");
    return {kEveryRelation};
  }
  refuse_if(!on_tables, "a privilege on anything but tables, views or the database");
  std::vector<uint32_t> ids;
  for (const Node* object : MILLRACE_LIST(grant, objects)) {
    const std::string name = relation_name(*object->range_var);
    const std::optional<uint32_t> id = state.id_of(name);
    if (!id) throw undefined_relation(name);
    ids.push_back(*id);
  }
  return ids;
}

Task<std::string> change_rights(SessionState& session, const Environment& environment, Nodes users,
                                std::vector<uint32_t> relations, uint8_t rights, bool grants) {
  environment.require(Right::kAdmin);
  std::vector<catalog::Step> steps;
  for (const Node* user : users) {
    for (const uint32_t relation : relations)
      steps.emplace_back(catalog::Grant{user_name(session, *user->role_spec), relation, rights, !grants});
  }
  co_await change_catalog(session, environment, std::move(steps));
  co_return grants ? "GRANT" : "REVOKE";
}

}  // namespace

Task<std::string> create_user(SessionState& session, Binder& binder, const PgQuery__CreateRoleStmt& create) {
  binder.environment.require(Right::kAdmin);
  const UserOptions options = user_options(MILLRACE_LIST(create, options));
  catalog::User user{create.role,
                     co_await verifier_of(session.engine.runtime(), options.password.value_or(""))};
  if (options.administrator.value_or(false)) user.rights[kEveryRelation] = bit(Right::kAdmin);
  co_await change_catalog(session, binder.environment, {catalog::CreateUser{std::move(user)}});
  if (!binder.environment.catalog->requires_login()) {
    session.user = create.role;
    session.warn(Error(code::kNotice,
                       "\"{}\" is the first user and an administrator, and this session's user from now on; "
                       "every client must now log in",
                       create.role));
  }
  co_return "CREATE ROLE";
}

Task<std::string> alter_user(SessionState& session, Binder& binder, const PgQuery__AlterRoleStmt& alter) {
  const std::string name = user_name(session, *alter.role);
  const UserOptions options = user_options(MILLRACE_LIST(alter, options));
  if (name != session.user || options.administrator) binder.environment.require(Right::kAdmin);
  std::vector<catalog::Step> steps;
  if (options.password)
    steps.emplace_back(
        catalog::SetPassword{name, co_await verifier_of(session.engine.runtime(), *options.password)});
  if (options.administrator)
    steps.emplace_back(catalog::Grant{name, kEveryRelation, bit(Right::kAdmin), !*options.administrator});
  co_await change_catalog(session, binder.environment, std::move(steps));
  co_return "ALTER ROLE";
}

Task<std::string> drop_users(SessionState& session, Binder& binder, const PgQuery__DropRoleStmt& drop) {
  binder.environment.require(Right::kAdmin);
  const catalog::State& state = *binder.environment.catalog;
  std::vector<std::string> names;
  for (const Node* role : MILLRACE_LIST(drop, roles)) {
    const std::string name = user_name(session, *role->role_spec);
    if (drop.missing_ok && (!state.users.contains(name) || std::ranges::count(names, name) > 0)) {
      session.notice_skipping(Error(sqlstate::kUndefinedObject, "role \"{}\" does not exist", name));
    } else {
      names.push_back(name);
    }
  }
  // The last administrator can only be the last to go.
  std::ranges::sort(names, {}, [&](const std::string& name) { return state.allows(name, Right::kAdmin); });
  std::vector<catalog::Step> steps;
  steps.reserve(names.size());
  for (std::string& name : names) steps.emplace_back(catalog::DropUser{std::move(name)});
  co_await change_catalog(session, binder.environment, std::move(steps));
  co_return "DROP ROLE";
}

Task<std::string> grant(SessionState& session, Binder& binder, const PgQuery__GrantStmt& grant) {
  refuse_if(grant.grant_option, "GRANT OPTION");
  return change_rights(session, binder.environment, MILLRACE_LIST(grant, grantees),
                       relations_of(*binder.environment.catalog, grant),
                       rights_of(MILLRACE_LIST(grant, privileges)), grant.is_grant);
}

Task<std::string> grant_everywhere(SessionState& session, Binder& binder,
                                   const PgQuery__GrantRoleStmt& grant) {
  refuse_if(grant.admin_opt, "ADMIN OPTION");
  return change_rights(session, binder.environment, MILLRACE_LIST(grant, grantee_roles), {kEveryRelation},
                       rights_of(MILLRACE_LIST(grant, granted_roles)), grant.is_grant);
}

}  // namespace millrace::query
