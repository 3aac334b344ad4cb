// A role is a user of which others are members. They have its rights, but for ownership and `admin` on the
// whole cluster. One without a password also gives them its settings and its limit of connections.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

void apply_change(State& state, const AlterRole& alter);

// Brings each User::rights in line with the roles, and forgets roles that have been dropped.
// `settled` is an earlier state for which that has been done. It spares the users whose roles are as there.
void inherit_rights(State& state, const State* settled = nullptr);

// The user and then all their roles, nearest first. Empty if there is no such user.
std::vector<const User*> roles_of(const State& state, std::string_view user);

bool may_create_views(const State& state, std::string_view user);
// The user's own, and else those of the nearest role that has one. Its limits are those of limits_of_user().
RoleOptions options_of_user(const State& state, std::string_view user);
// Of each, the least among the user and all their roles. They are stored as positive whole numbers.
std::map<std::string, std::string> limits_of_user(const State& state, std::string_view user);

}  // namespace millrace::catalog
