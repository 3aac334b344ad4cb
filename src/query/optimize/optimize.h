// Rewrites that make a plan cheaper and leave its result alone.
//
// Each looks at one plan and no deeper: what concerns a subplan is added to the end of that, and takes effect
// when its own turn comes. By then the values of its parameters are known.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// Moves conditions as near to the source as they can go, and turns a join's equalities into its keys.
void push_down_filters(Plan& plan);
// Aggregates panes rather than overlapping windows, where it can.
void aggregate_panes_first(Plan& plan);
// Has an operator of its own drop the repeats for count(DISTINCT x) and the like.
void drop_repeats_first(Plan& plan);
// Leaves out of an aggregate the keys and states that can be worked out from its others.
void simplify_aggregates(Plan& plan);
// Drops all but the first row of each partition ahead of a row_number() that must be 1.
void keep_first_rows(Plan& plan);
// Tells each sort how many rows a later LIMIT needs.
void push_down_limits(Plan& plan);
// Has a scan read the fields that are picked from a jsonb column as columns of their own.
void scan_fields_apart(Plan& plan);
// Drops the columns that nothing reads.
void prune_columns(Plan& plan);

// The state that combines finished values of `state`, if that gives exactly the same result.
std::optional<expr::State::Kind> combining_kind(const expr::State& state);

// Adds a correlated subquery to `plan` as an ordinary join, if it has a form that allows that. Its value is
// then the plan's last column.
bool add_decorrelated(Plan& plan, const Join& join);
// The right side of a join that is run on demand, as one plan that answers for many values of its
// correlations. Nothing unless it compares one of them for equality. `outer` gives them, and then an integer
// that numbers the rows from zero. The result has that number as one more column. `known` are its rows, if
// any.
std::optional<Plan> for_many_values(const Join& join, const Plan& outer, const Batch& known);
// Whether they use a correlation of the join.
bool is_correlated(const Join& join, const Expr& value);
bool is_correlated(const Join& join, Plan& plan);
// The two sides of `inner = outer` in a correlated subquery, if the term has that form.
std::optional<std::pair<Expr, Expr>> as_equality(const Join& join, const Expr& term);
// The state's value when there are no rows.
Expr empty_state(expr::State state);
// The right side of a join that is not run on demand: without the conditions for which its keys stand in.
Plan uncorrelated_right(const Join& join);

inline void optimize(Plan& plan) {
  push_down_filters(plan);
  aggregate_panes_first(plan);
  simplify_aggregates(plan);
  drop_repeats_first(plan);
  keep_first_rows(plan);
  push_down_limits(plan);
  scan_fields_apart(plan);
  prune_columns(plan);
}

}  // namespace millrace::query
