// The errors for standing queries that Millrace does not have. Each shows the statement to use instead.
#pragma once

#include "query/plan/plan.h"

namespace millrace::query {

// For a subscription to `key`, which is no materialized view. `absent` is the error if it is no stream table
// either.
Error not_a_view(const catalog::State& state, std::string_view key, Error absent);

// Throws if the query of a materialized view has DISTINCT ON, lag() or lead().
void refuse_unbounded_forms(const catalog::State& state, const Plan& plan);

// These are all of a materialized view's query.
Error two_streams(const catalog::State& state, const partition::TableDef& left,
                  const partition::TableDef& right);
// Without GROUP BY, over a view that has one.
Error rows_of_groups(const catalog::State& state, const catalog::ViewDef& source);
// With an aggregate, and without HOP or TUMBLE.
Error groups_without_windows(const catalog::State& state, const Source& source);
// Without GROUP BY, and with ORDER BY, LIMIT or a window function.
Error ordered_rows(const catalog::State& state, const Source& source);

// `table` may be null.
Error session_windows(const catalog::State& state, const partition::TablePtr& table);

}  // namespace millrace::query
