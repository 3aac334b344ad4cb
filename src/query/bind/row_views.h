// Views of rows: materialized views without GROUP BY.
//
// Such a view is stored as one that is grouped by its windows and the table's primary key, with max() of each
// other column that it uses. Each group has one record, so that is the record's value. Finals, changes,
// roll-ups and erasure then need no rules of their own. See journal/row-views.md.
#pragma once

#include "query/bind/binder.h"

namespace millrace::query {

// Those of a view whose query has no TUMBLE.
inline const window::WindowSpec kRowWindows{1s, 1s};

bool has_aggregate(const Plan& plan);

// Throws, with advice, unless the query of a view without an aggregate can stand.
void check_view_of_rows(const catalog::State& state, const Plan& plan);

// Gives `view` its keys, states and outputs, and returns ViewDef::time_column. `shown` is the select list,
// over the columns of `source`, its window's edges and attributes.
uint32_t group_by_record(const Source& source, std::span<const Expr> shown, window::ViewPlan& view);

// Makes a query read the table in place of each view of rows whose windows it has no use for.
void read_rows_directly(Binder& binder, Plan& plan);

}  // namespace millrace::query
