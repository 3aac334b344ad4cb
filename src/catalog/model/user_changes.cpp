#include "catalog/model/user_changes.h"

#include <algorithm>

#include "catalog/model/logins.h"
#include "catalog/model/policy_changes.h"
#include "catalog/model/roles.h"
#include "catalog/model/schemas.h"

namespace millrace::catalog {
namespace {

void check_admin_remains(const State& state) {
  const auto is_admin = [&](const auto& user) {
    return user.second->has_password() && state.allows(user.first, Right::kAdmin);
  };
  if (!state.requires_login() || std::ranges::any_of(state.users, is_admin)) return;
  throw Error(sqlstate::kHasDependents, "that would leave the cluster without an administrator");
}

}  // namespace

void apply_change(State& state, CreateUser create) {
  if (state.users.contains(create.user.name)) {
    throw Error(sqlstate::kDuplicateObject, "role \"{}\" already exists", create.user.name);
  }
  if (state.users.empty() && (create.user.is_locked || !create.user.has_password()))
    throw Error(sqlstate::kInvalidParameter,
                "the first role is the administrator, so it needs LOGIN and a PASSWORD");
  if (state.users.empty()) create.user.rights[kEveryRelation] |= bit(Right::kAdmin);
  put(state.users, std::move(create.user));
}

void apply_change(State& state, AddUsers add) {
  state.all_create_views &= add.all_create_views;
  if (state.settings.empty()) state.settings = std::move(add.settings);
  for (User& user : add.users) {
    user.tokens.clear();  // They may have been revoked since the backup.
    if (!state.users.contains(user.name)) put(state.users, std::move(user));
  }
  for (const auto& [who, rights] : add.regained) {
    const auto found = find(state.users, who.user);
    if (!found || found->incarnation != who.incarnation) continue;
    User user = *found;
    user.drop_inherited();
    for (const auto& [relation, some] : rights) user.rights[relation] |= some;
    put(state.users, std::move(user));
  }
  check_admin_remains(state);
}

void apply_change(State& state, const DropUser& drop) {
  state.users.erase(existing_user(state, drop.name).name);
  check_no_policy_names(state, drop.name);
  inherit_rights(state);  // The next step may give its name to another.
  check_admin_remains(state);
}

void apply_change(State& state, const Grant& grant) {
  User user = existing_user(state, grant.user);
  user.drop_inherited();
  const bool gives_away = state.has_schemas() && !grant.revoke && (grant.rights & bit(Right::kOwn)) != 0;
  for (const uint32_t relation : grant.relations) {
    if (gives_away && !owner_of(state, relation).empty()) {
      throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was given an owner by another statement",
                  state.name_of(relation).value_or(""));
    }
    uint8_t& rights = user.rights[relation];
    rights = grant.revoke ? rights & ~grant.rights : rights | grant.rights;
    if (rights == 0) user.rights.erase(relation);
    if (relation == kEveryRelation) user.sparing_streams &= ~grant.rights;
  }
  put(state.users, std::move(user));
  check_admin_remains(state);
}

std::vector<Author> authors_for(const State& state, std::string_view name) {
  const auto user = find(state.users, name);
  if (!user || user->has(Right::kAdmin, kEveryRelation)) return {};
  return {{user->name, user->incarnation}};
}

void hand_over_views(State& state, const Grant& grant) {
  if (grant.revoke || (grant.rights & bit(Right::kOwn)) == 0) return;
  for (const uint32_t relation : grant.relations) {
    // A grant on a plain view goes by its owner's rights anyway.
    if (const auto found = find(state.plain_views, relation); found && !found->authors.empty()) {
      PlainView view = *found;
      view.authors.clear();
      put(state.plain_views, std::move(view));
    }
    if (const auto found = find(state.views, relation); found && !found->authors.empty()) {
      inherit_rights(state);  // An earlier step may have left the new owner's out.
      ViewDef view = *found;
      view.authors = authors_for(state, grant.user);
      put(state.views, std::move(view));
    }
  }
}

void remember_lost_owners(const State& before, const Change& change, State& after) {
  const auto is_admin = [](const User& user) { return user.has(Right::kAdmin, kEveryRelation); };
  const auto remember = [&](const User& owner) {
    const auto user = find(after.users, owner.name);
    for (const auto& [relation, rights] : owner.rights) {
      if (!owner.owns(relation) || (user && user->owns(relation))) continue;
      const auto found = find(after.plain_views, relation);
      const Author author{owner.name, owner.incarnation};
      if (!found || std::ranges::count(found->authors, author) > 0) continue;
      // What was an administrator's to the last stays so, and a restore gives it to one of the same name.
      if (before.layout >= 9 && is_admin(owner) && (!user || is_admin(*user))) {
        if (user && owner_of(after, relation).empty()) {
          User heir = *find(after.users, owner.name);
          heir.rights[relation] |= rights;
          put(after.users, std::move(heir));
        }
        continue;
      }
      PlainView view = *found;
      view.authors.push_back(author);
      put(after.plain_views, std::move(view));
    }
  };
  for (const DropUser* drop : steps_of_kind<DropUser>(change)) {
    if (const auto user = find(before.users, drop->name)) remember(*user);
  }
  if (const auto* add = std::get_if<AddUsers>(&change)) std::ranges::for_each(add->users, remember);
}

}  // namespace millrace::catalog
