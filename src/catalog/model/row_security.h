// Whom row policies bind, and which of them apply.
//
// A user is restricted on a relation if its policies could hide a row from them. Their right to read it then
// covers only queries and subscriptions that apply the conditions. State::allows() gives them no right to
// write to it, and none on the materialized views that are computed from it.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// Nothing if the user is not restricted. It does not say whether they may read the relation at all.
std::optional<Restriction> restriction_of(const State& state, std::string_view user, uint32_t relation);
bool is_restricted(const State& state, std::string_view user, uint32_t relation);
// Whether the user may read every row, and so also what tells of rows: their number, or an error's text.
bool may_read_all(const State& state, std::string_view user, uint32_t relation);

// The users whose policies all apply at some place in a query. At first that is just the reader.
using Subjects = std::set<std::string>;
// As in PostgreSQL, a plain view reads by its owner's policies. Those of the subjects outside it apply too,
// unless they were granted the view: without a grant they read it by their own rights on its tables.
Subjects subjects_within(const State& state, const Subjects& outside, const PlainView& view);

// For a query that names these relations, and so reads what is under its plain views too.
Restrictions restrictions_of(const State& state, const std::string& user, std::span<const uint32_t> named);

// Whether the policy is for the user or one of their roles.
bool is_for(const State& state, const Policy& policy, std::string_view user);
// The relation's, which are unused if it has none.
const RowSecurity& row_security_of(const State& state, uint32_t relation);
// Of a table or materialized view.
const Schema& columns_of(const State& state, uint32_t relation);

// For whatever cannot apply the conditions.
Error denied_by_policies(std::string_view relation);
// Why State::allows() is false.
Error denial(const State& state, std::string_view user, Right right, uint32_t relation,
             std::string_view name);

}  // namespace millrace::catalog
