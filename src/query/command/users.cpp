// Users and their passwords.
#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <re2/re2.h>

#include "base/finalized.h"
#include "catalog/model/single_sign_on.h"
#include "query/command/revocation.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using catalog::bit;

struct UserOptions {
  std::optional<std::string> password;
  std::optional<bool> administrator;
  std::optional<bool> logs_in;
  std::vector<catalog::Step> steps;  // For its limit, its roles and its members.
};

// The parser has names of its own for some options.
std::string keyword_of(const std::string& option, bool is_on) {
  static const std::map<std::string_view, std::string_view> kKeywords = {
      {"isreplication", "REPLICATION"}, {"validUntil", "VALID UNTIL"}, {"adminmembers", "ADMIN"}};
  const auto found = kKeywords.find(option);
  return fmt::format("{}{}", is_on ? "" : "NO",
                     found == kKeywords.end() ? absl::AsciiStrToUpper(option) : std::string(found->second));
}

UserOptions user_options(const SessionState& session, const std::string& user, Nodes definitions,
                         bool adds_members = true) {
  UserOptions options;
  std::vector<Node*> with_values;
  for (Node* definition : definitions) {
    const std::string_view name = definition->def_elem->defname;
    if (name != "addroleto" && name != "rolemembers") {
      with_values.push_back(definition);
      continue;
    }
    for (const Node* role : MILLRACE_LIST(*definition->def_elem->arg->list, items)) {
      const std::string other = user_name(session, *role->role_spec);
      options.steps.emplace_back(name == "addroleto" ? catalog::AlterRole{user, {{other, true}}}
                                                     : catalog::AlterRole{other, {{user, adds_members}}});
    }
  }
  for (const auto& [name, value] : options_of(with_values)) {
    if (name == "password") {
      options.password = value.value_or("");
    } else if (name == "superuser") {
      options.administrator = value == "true";
    } else if (name == "canlogin") {
      options.logs_in = value == "true";
    } else if (name == "bypassrls") {
      refuse_until_finalized("BYPASSRLS");
      options.steps.emplace_back(catalog::AlterRole{.name = user, .bypasses_row_security = value == "true"});
    } else if (name == "connectionlimit") {
      const int limit = std::stoi(value.value_or("-1"));
      if (limit < -1) throw Error(sqlstate::kInvalidParameter, "invalid connection limit: {}", limit);
      options.steps.emplace_back(catalog::AlterRole{.name = user, .connection_limit = limit});
    } else if (name != "inherit" || value == "false") {
      unsupported(fmt::format("{} for a user", keyword_of(name, value != "false")));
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

Task<catalog::Verifier> verifier_of(const SessionState& session, std::string password) {
  // Whoever knows a password can log in after the token has expired.
  if (session.login.is_by_token())
    throw Error(sqlstate::kNotAllowed, "a token cannot set a password; log in with one");
  Runtime& runtime = session.engine.runtime();
  if (password.empty()) throw Error(sqlstate::kInvalidParameter, "a user needs a PASSWORD that is not empty");
  if (std::optional<catalog::Verifier> hashed = hashed_by_client(password)) co_return *hashed;
  Buffer salt;
  salt.put(std::array{runtime.random(), runtime.random()});
  co_return co_await offload(runtime, Priority::kScan,
                             [password = std::move(password), salt = std::string(salt.view())] {
                               return catalog::Verifier::of(password, salt);
                             });
}

// Whether a new user can do without a password: the cluster has a provider, or the user joins its role.
bool can_sign_on(const catalog::State& state, const std::vector<catalog::Step>& steps) {
  const auto joins = [&](const catalog::Step& step) {
    const auto leads_there = [&](const std::string& role) {
      return role == catalog::kOidcRole || catalog::may_sign_on(state, role);
    };
    return std::ranges::any_of(std::views::keys(std::get<catalog::AlterRole>(step).memberships), leads_there);
  };
  return state.settings.contains(catalog::OidcSettings::kIssuer) || std::ranges::any_of(steps, joins);
}

}  // namespace

std::string user_name(const SessionState& session, const PgQuery__RoleSpec& role) {
  refuse_if(role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_PUBLIC, "PUBLIC as a user");
  return role.roletype == PG_QUERY__ROLE_SPEC_TYPE__ROLESPEC_CSTRING ? role.rolename : session.login.user;
}

Task<std::string> create_user(SessionState& session, Binder& binder, const PgQuery__CreateRoleStmt& create) {
  binder.environment.require(Right::kAdmin);
  if (!session.login.token.empty())
    throw Error(sqlstate::kNotAllowed, "a token cannot create a user; log in with a password");
  UserOptions options = user_options(session, create.role, MILLRACE_LIST(create, options));
  catalog::User user{create.role};
  user.is_locked = !options.logs_in.value_or(create.stmt_type == PG_QUERY__ROLE_STMT_TYPE__ROLESTMT_USER);
  if (!options.password && !user.is_locked && can_sign_on(*binder.environment.catalog, options.steps)) {
    refuse_until_finalized("single sign-on");
  } else if (options.password || !user.is_locked) {
    user.verifier = co_await verifier_of(session, options.password.value_or(""));
  }
  if (!user.has_password() && is_name_of_right(user.name)) {
    throw Error(code::kReservedName, "role name \"{}\" is reserved, since GRANT takes it for a right",
                user.name);
  }
  user.incarnation = session.engine.runtime().random();
  if (options.administrator.value_or(false)) user.rights[kEveryRelation] = bit(Right::kAdmin);
  options.steps.emplace(options.steps.begin(), catalog::CreateUser{user});
  co_await change_catalog(session, binder.environment, std::move(options.steps));
  if (!binder.environment.catalog->requires_login()) {
    session.login = catalog::Login::of_session(user);
    session.warn(Error(code::kNotice,
                       "\"{}\" is the first user and an administrator, and this session's user from now on; "
                       "every client must now log in",
                       create.role));
  }
  co_return "CREATE ROLE";
}

Task<std::string> alter_user(SessionState& session, Binder& binder, const PgQuery__AlterRoleStmt& alter) {
  const std::string name = user_name(session, *alter.role);
  const UserOptions options = user_options(session, name, MILLRACE_LIST(alter, options), alter.action >= 0);
  if (name != session.login.user || options.administrator || options.logs_in || !options.steps.empty())
    binder.environment.require(Right::kAdmin);
  std::vector<catalog::Step> steps = options.steps;
  if (options.password)
    steps.emplace_back(catalog::SetPassword{name, co_await verifier_of(session, *options.password)});
  if (options.administrator)
    steps.emplace_back(catalog::Grant{name, {kEveryRelation}, bit(Right::kAdmin), !*options.administrator});
  if (options.logs_in) steps.emplace_back(catalog::SetLocked{{name}, !*options.logs_in});
  co_await change_access(session, binder.environment, std::move(steps));
  co_return "ALTER ROLE";
}

Task<std::string> alter_role_settings(SessionState& session, Binder& binder,
                                      const PgQuery__AlterRoleSetStmt& alter) {
  refuse_if(alter.role == nullptr, "ALTER ROLE ALL");
  refuse_if(*alter.database != '\0', "IN DATABASE");
  catalog::AlterRole step{user_name(session, *alter.role)};
  if (step.name != session.login.user) binder.environment.require(Right::kAdmin);
  const PgQuery__VariableSetStmt& set = *alter.setstmt;
  refuse_if(set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_MULTI ||
                std::string_view(set.name).starts_with("transaction_"),
            "a transaction's characteristic for a role (set default_transaction_read_only)");
  step.resets_settings = set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_RESET_ALL;
  const catalog::State& state = *binder.environment.catalog;
  if (step.resets_settings && !state.allows(session.login.user, Right::kAdmin)) {
    // As in PostgreSQL, it leaves what the user may not change.
    step.resets_settings = false;
    for (const std::string& name : std::views::keys(state.users.at(step.name)->options.settings)) {
      if (!Settings::is_limit(name)) step.settings[name] = std::nullopt;
    }
  } else if (step.resets_settings) {
    binder.environment.require(Right::kAdmin);
  } else {
    std::optional<std::string> value;
    if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_VALUE) value = setting_value(set);
    if (set.kind == PG_QUERY__VARIABLE_SET_KIND__VAR_SET_CURRENT) value = session.settings.show(set.name);
    if (Settings::is_limit(set.name)) {
      refuse_until_finalized(Settings::spelling(set.name));
      binder.environment.require(Right::kAdmin);
      if (value) value = Settings::stored_limit(set.name, *value);
    } else if (value) {
      Settings().set(set.name, *value, true);  // So that a bad one fails no login.
    }
    step.settings[Settings::spelling(set.name)] = value;
  }
  co_await change_catalog(session, binder.environment, {std::move(step)});
  co_return "ALTER ROLE";
}

Task<std::string> drop_users(SessionState& session, Binder& binder, const PgQuery__DropRoleStmt& drop) {
  binder.environment.require(Right::kAdmin);
  const catalog::State& state = *binder.environment.catalog;
  std::vector<std::string> names;
  for (const Node* role : MILLRACE_LIST(drop, roles)) {
    const std::string name = user_name(session, *role->role_spec);
    if (!state.users.contains(name))
      or_throw(co_await session.engine.catalog.await_removal_of({.text = name, .is_user = true}));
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

}  // namespace millrace::query
