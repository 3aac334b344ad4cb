// The changes of row policies. Each throws Error if it cannot be made.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

void apply_change(State& state, const SetRowSecurity& set);
void apply_change(State& state, const ChangePolicy& change);

Error duplicate_policy(const State& state, uint32_t relation, std::string_view name);

// For a relation that is restored. Its policies may name roles that the cluster lacks.
void give_row_security(State& state, uint32_t relation, RowSecurity security);

// Throws if a policy names the user, as in PostgreSQL.
void check_no_policy_names(const State& state, const std::string& user);
// Throws unless a user who is no administrator may have made the policies as large as they are `after`.
void check_room_for_policies(const State& before, const State& after);

// The relations of which the change may hide more rows from somebody.
std::set<uint32_t> rows_taken(const State& before, const Change& change, const State& after);

}  // namespace millrace::catalog
