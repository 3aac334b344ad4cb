#include "catalog/model/roles.h"

#include "catalog/model/logins.h"

namespace millrace::catalog {
namespace {

// Every node works them out in one turn of its loop.
constexpr size_t kInheritedMax = 500'000;

uint8_t passed_on(const User& role, uint32_t relation) {
  const int kept = relation == kEveryRelation ? bit(Right::kAdmin) | role.sparing_streams : bit(Right::kOwn);
  return role.own(relation) & ~kept;
}

User inheriting(User user, std::span<const User* const> roles) {
  user.drop_inherited();
  for (const User* role : roles) {
    for (const auto& [relation, rights] : role->rights) {
      const uint8_t gained = passed_on(*role, relation) & ~user.granted(relation);
      if (gained == 0) continue;
      user.rights[relation] |= gained;
      user.inherited[relation] |= gained;
    }
  }
  return user;
}

}  // namespace

std::vector<const User*> roles_of(const State& state, std::string_view user) {
  std::vector<const User*> roles;
  std::set<const User*> seen;
  const auto add = [&](std::string_view name) {
    const User* role = find(state.users, name).get();
    if (role != nullptr && seen.insert(role).second) roles.push_back(role);
  };
  add(user);
  for (size_t next = 0; next < roles.size();) std::ranges::for_each(roles[next++]->member_of, add);
  return roles;
}

void apply_change(State& state, const AlterRole& alter) {
  if (alter.name.empty()) {
    state.all_create_views = alter.creates_views.value_or(state.all_create_views);
    return;
  }
  User user = existing_user(state, alter.name);
  for (const auto& [role, is_member] : alter.memberships) {
    const std::vector<const User*> above = roles_of(state, existing_user(state, role).name);
    if (!is_member) {
      user.member_of.erase(role);
    } else if (std::ranges::count(above, user.name, &User::name) > 0) {
      throw Error(sqlstate::kInvalidGrant, R"(role "{}" is a member of role "{}")", role, user.name);
    } else {
      user.member_of.insert(role);
    }
  }
  user.creates_views = alter.creates_views.value_or(user.creates_views);
  user.bypasses_row_security = alter.bypasses_row_security.value_or(user.bypasses_row_security);
  if (const std::optional<int32_t> limit = alter.connection_limit)
    user.options.connection_limit = *limit < 0 ? std::nullopt : limit;
  if (alter.resets_settings) user.options.settings.clear();
  for (const auto& [name, value] : alter.settings) {
    user.options.settings.erase(name);
    if (value) user.options.settings[name] = *value;
  }
  put(state.users, std::move(user));
}

void inherit_rights(State& state, const State* settled) {
  size_t work = 0;
  for (auto& [name, user] : state.users) {
    if (user->member_of.empty() && user->inherited.empty()) continue;
    const std::vector<const User*> roles = roles_of(state, name);
    for (const User* role : std::span(roles).subspan(1)) work += 1 + role->rights.size();
    if (work > kInheritedMax) {
      throw Error(sqlstate::kLimitExceeded,
                  "users may inherit at most {} grants in all; grant on tables, which covers their views",
                  kInheritedMax);
    }
    if (settled != nullptr && roles == roles_of(*settled, name)) continue;
    User heir = inheriting(*user, std::span(roles).subspan(1));
    const size_t dropped =
        std::erase_if(heir.member_of, [&](const std::string& role) { return !state.users.contains(role); });
    if (dropped > 0 || heir.rights != user->rights || heir.inherited != user->inherited)
      user = std::make_shared<const User>(std::move(heir));
  }
}

bool may_create_views(const State& state, std::string_view user) {
  return state.all_create_views || state.allows(user, Right::kAdmin) ||
         std::ranges::any_of(roles_of(state, user), &User::creates_views);
}

RoleOptions options_of_user(const State& state, std::string_view user) {
  RoleOptions options;
  for (const User* role : roles_of(state, user)) {
    if (role->name != user && role->has_password()) continue;
    if (!options.connection_limit) options.connection_limit = role->options.connection_limit;
    options.settings.insert(role->options.settings.begin(), role->options.settings.end());
  }
  for (const auto& [name, amount] : limits_of_user(state, user)) options.settings[name] = amount;
  return options;
}

std::map<std::string, std::string> limits_of_user(const State& state, std::string_view user) {
  std::map<std::string, std::string> limits;
  for (const User* role : roles_of(state, user)) {
    for (const auto& [name, amount] : role->options.settings) {
      if (!name.starts_with(kLimitPrefix)) continue;
      std::string& least = limits.try_emplace(name, amount).first->second;
      if (std::stoull(amount) < std::stoull(least)) least = amount;
    }
  }
  return limits;
}

}  // namespace millrace::catalog
