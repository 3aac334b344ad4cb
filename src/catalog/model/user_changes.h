// Creates and drops users, and changes their rights. Each change throws Error if it cannot be made.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

void apply_change(State& state, CreateUser create);
void apply_change(State& state, AddUsers add);
void apply_change(State& state, const DropUser& drop);
void apply_change(State& state, const Grant& grant);
// Of a view whose query this user answers for.
std::vector<Author> authors_for(const State& state, std::string_view name);
// A new owner takes the place of all who have answered for a view's query.
void hand_over_views(State& state, const Grant& grant);
// A view must not pass for an administrator's because its owner is gone, or was left out of a restore.
void remember_lost_owners(const State& before, const Change& change, State& after);

}  // namespace millrace::catalog
