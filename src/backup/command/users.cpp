#include "backup/command/users.h"

#include "catalog/model/roles.h"
#include "catalog/model/schemas.h"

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

Task<> restore_users(const Session& session, const State& original, std::map<uint32_t, uint32_t> new_ids) {
  const State present = co_await session.state();
  catalog::AddUsers added{.all_create_views = original.all_create_views || some_need_public_create(present)};
  if (added.all_create_views != original.all_create_views) {
    session.report(
        "Everybody may still create views, since this cluster's users rely on that. The backup's cluster had "
        "run: REVOKE CREATE ON SCHEMA public FROM PUBLIC");
  }
  // The catalog adds only those whose names are free. Of the others it notes which views they owned.
  for (const auto& [name, user] : original.users) {
    User& restored = added.users.emplace_back(*user);
    restored.drop_inherited();
    for (const std::string& role : user->member_of) {
      if (present.users.contains(name) || !has_namesake(present, *original.users.at(role))) continue;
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
  }
  co_await add(session, std::move(added), present.requires_login());
}

}  // namespace millrace::backup
