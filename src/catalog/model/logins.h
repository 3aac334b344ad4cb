// The changes that open and close a user's ways to log in. Each throws Error if it cannot be made.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

void apply_change(State& state, SetPassword set);
void apply_change(State& state, const SetLocked& set);
void apply_change(State& state, const IssueToken& issue);
void apply_change(State& state, const RevokeToken& revoke);

// For a catalog that has lost its last changes, since those may have taken access away. Nobody can log in
// until the operator has reviewed the users.
void lock_logins(State& state);

// A copy to edit.
User existing_user(const State& state, const std::string& name);

bool has_admin_who_logs_in(const State& state);
// Throws unless it has.
void check_admin_logs_in(const State& state);

}  // namespace millrace::catalog
