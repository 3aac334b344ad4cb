#include "backup/command/users.h"

#include <fmt/ranges.h>

#include "base/finalized.h"
#include "catalog/model/roles.h"
#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "catalog/model/single_sign_on.h"

namespace millrace::backup {
namespace {

using catalog::State;
using catalog::User;

// Whether the cluster has given the role's name to another.
bool has_namesake(const State& present, const User& role) {
  const auto found = catalog::find(present.users, role.name);
  return found && (found->incarnation != role.incarnation || role.incarnation == 0);
}

// `user` leaves `role`, and keeps what that gave it in `original`.
void leave(User& user, const User& role, const State& original) {
  user.member_of.erase(role.name);
  for (const auto& [relation, inherited] : original.users.at(user.name)->inherited) {
    if (const uint8_t rights = inherited & role.granted(relation); rights != 0)
      user.rights[relation] |= rights;
  }
  user.creates_views |= std::ranges::any_of(catalog::roles_of(original, role.name), &User::creates_views);
  user.options = catalog::options_of_user(original, user.name);
}

bool has_same_settings(const State& original, const State& present) {
  return catalog::with_defaults(original.settings) == catalog::with_defaults(present.settings);
}

bool leaves(const State& original, const State& present, const std::string& user, const std::string& role) {
  if (present.users.contains(user)) return false;
  // Under another provider, the user's name may be somebody else's.
  const bool is_same_provider = has_same_settings(original, present);
  if (role == catalog::kOidcRole && !present.settings.empty()) return !is_same_provider;
  if (!present.settings.empty() && !is_same_provider && catalog::may_sign_on(present, role)) return true;
  return has_namesake(present, *original.users.at(role));
}

// The roles that the user gives up by leaving their own.
std::set<std::string> roles_left(const State& original, const State& present, const User& user) {
  std::set<std::string> left;
  for (const std::string& role : user.member_of) {
    if (!leaves(original, present, user.name, role)) continue;
    for (const User* above : catalog::roles_of(original, role)) left.insert(above->name);
  }
  return left;
}

// pg_has_role goes by names, so it could answer otherwise for a user who has left a role, and show them more.
// They get a policy that hides every row, until an administrator has looked at their roles.
void hold_back(const Session& session, const State& original, uint32_t relation,
               const std::set<std::string>& leavers, catalog::RowSecurity& security) {
  catalog::Policy nothing{.name = "roles_changed_by_restore",
                          .is_restrictive = true,
                          .is_only_for_select = true,
                          .condition = {.texts = {"false"}}};
  for (const auto& [name, policy] : catalog::row_security_of(original, relation).policies) {
    if (!policy->condition.asks_for_roles) continue;
    nothing.condition.zone = policy->condition.zone;
    nothing.condition.date_style = policy->condition.date_style;
    for (const std::string& user : std::views::keys(original.users)) {
      if (!catalog::is_for(original, *policy, user)) continue;
      for (const User* role : catalog::roles_of(original, user)) {
        if (leavers.contains(role->name)) nothing.roles.insert(role->name);
      }
    }
  }
  if (nothing.roles.empty()) return;
  while (security.policies.contains(nothing.name)) nothing.name += '_';
  session.report(fmt::format(
      "The policies of {} use pg_has_role, and these users have lost a role: {}. They and their members see "
      "none of its rows until you give them the right roles and drop its policy {}",
      original.name_of(relation).value_or(""), fmt::join(nothing.roles, ", "), nothing.name));
  catalog::put(security.policies, std::move(nothing));
}

bool has_limit(const User& user) {
  return std::ranges::any_of(std::views::keys(user.options.settings),
                             [](const std::string& name) { return name.starts_with(catalog::kLimitPrefix); });
}

bool some_need_public_create(State state) {
  if (!std::exchange(state.all_create_views, false)) return false;
  return !std::ranges::all_of(std::views::keys(state.users), [&](const std::string& user) {
    return catalog::may_create_views(state, user);
  });
}

Task<> add(const Session& session, catalog::AddUsers users, bool requires_login) {
  try {
    co_await session.change({std::move(users)}, [](const State&) { return false; });  // It may be repeated.
  } catch (const Error& error) {
    // A try whose answer was lost has then added them, and so shut this client out.
    if (requires_login || !(error.is(sqlstate::kNotAllowed) || error.is(sqlstate::kWrongPassword))) throw;
  }
}

}  // namespace

Task<> fit_policies(const Session& session, State& original) {
  const State present = co_await session.state();
  const auto is_limited = [](const auto& named) { return has_limit(*named.second); };
  if (present.layout < 9 && (!original.row_security.empty() || !original.settings.empty() ||
                             std::ranges::any_of(original.users, is_limited))) {
    throw Error(
        sqlstate::kUnsupported,
        "a backup with row policies, limits or single sign-on cannot be restored until `millrace upgrade "
        "--finalize`");
  }
  std::map<std::string, std::set<std::string>> leavers;  // By role.
  std::set<std::string> all_leavers;
  for (const auto& [name, user] : original.users) {
    for (const std::string& role : roles_left(original, present, *user)) {
      leavers[role].insert(name);
      all_leavers.insert(name);
    }
  }
  for (auto& [relation, stored] : original.row_security) {
    catalog::RowSecurity security = *stored;
    if (original.name_of(relation)) hold_back(session, original, relation, all_leavers, security);
    for (const auto& [name, old] : stored->policies) {
      catalog::Policy policy = *old;
      for (const std::string& role : old->roles)
        policy.roles.insert(leavers[role].begin(), leavers[role].end());
      catalog::put(security.policies, std::move(policy));
    }
    stored = std::make_shared<const catalog::RowSecurity>(std::move(security));
  }
}

Task<> restore_users(const Session& session, const State& original, std::map<uint32_t, uint32_t> new_ids,
                     uint32_t first_new_id) {
  const State present = co_await session.state();
  catalog::AddUsers added{.all_create_views = original.all_create_views || some_need_public_create(present)};
  if (added.all_create_views != original.all_create_views) {
    session.report(
        "Everybody may still create views, since this cluster's users rely on that. The backup's cluster had "
        "run: REVOKE CREATE ON SCHEMA public FROM PUBLIC");
  }
  // The backup's provider must not come to vouch for this cluster's own users.
  const auto is_own_member = [&](const auto& named) {
    const std::string& name = named.first;
    return catalog::may_sign_on(present, name) &&
           (!catalog::may_sign_on(original, name) || has_namesake(present, *original.users.at(name)));
  };
  if (present.settings.empty() && std::ranges::none_of(present.users, is_own_member))
    added.settings = original.settings;
  if (added.settings != original.settings && !has_same_settings(original, present))
    session.report("This cluster keeps its own settings for single sign-on, which differ from the backup's");
  std::vector<std::string> left_out;
  // The catalog adds only those whose names are free. Of the others it notes which views they owned.
  for (const auto& [name, user] : original.users) {
    User& restored = added.users.emplace_back(*user);
    restored.drop_inherited();
    for (const std::string& role : user->member_of) {
      if (!leaves(original, present, name, role)) continue;
      leave(restored, *original.users.at(role), original);
      session.report(fmt::format(
          "User {} does not join this cluster's own role {}, and has the rights of the backup's directly",
          name, role));
    }
    for (const auto& [relation, rights] : std::exchange(restored.rights, {})) {
      if (!new_ids.contains(relation)) continue;
      // A schema that the cluster had already keeps its owner.
      const uint32_t id = new_ids[relation];
      const bool has_owner = catalog::find(present.schemas, id) && !catalog::owner_of(present, id).empty();
      const uint8_t kept = has_owner ? rights & ~catalog::kOwnsSchema : rights;
      if (kept != 0) restored.rights[id] = kept;
    }
    if (!present.users.contains(name)) continue;
    // What the cluster had before the restore, it may have revoked since the backup.
    std::map<uint32_t, uint8_t> rights = restored.rights;
    std::erase_if(rights,
                  [&](const auto& on) { return on.first == kEveryRelation || on.first < first_new_id; });
    if (rights.empty()) continue;
    if (!has_namesake(present, *user) && is_finalized()) {
      added.regained.push_back({{name, user->incarnation}, std::move(rights)});
    } else {
      left_out.push_back(name);
    }
  }
  if (!left_out.empty()) {
    session.report(
        fmt::format("This cluster's own users and roles get none of the rights and ownership that the backup "
                    "has for their "
                    "names, so grant those again: {}",
                    fmt::join(left_out, ", ")));
  }
  co_await add(session, std::move(added), present.requires_login());
}

}  // namespace millrace::backup
