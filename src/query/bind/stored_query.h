// Views that are read by running their definitions.
#pragma once

#include "catalog/model/change.h"
#include "query/bind/binder.h"

namespace millrace::query {

// The view has no id yet.
catalog::PlainView define_plain_view(Binder& binder, const Statement& create);
// Needs no right on what the view reads.
Query bind_plain_view(Binder& binder, const catalog::PlainView& view);

// The relations that a view reads, as its text means them. There are no users, so all may be read.
std::shared_ptr<const catalog::State> catalog_within(const catalog::PlainView& view,
                                                     const catalog::State& whole);
// The schemas in which its text looks for them.
std::vector<std::string> path_within(const catalog::PlainView& view);

// A ViewScan, unless only the session that is creating the view knows of it. None of its windows is then
// final.
Plan bind_materialized_view(Binder& binder, const catalog::Views::Ptr& def);

// Throws if the replacement would bring together, in a view that reads it, what IntervalEnds keeps apart.
void check_views_above(const Environment& environment, const catalog::PlainView& replacement);

// The rows that pass a materialized view's filter, with the columns that the inputs of its `plan` then see.
// Without `needs_edges`, a record comes once and its window's edges are NULL.
Plan filtered_input(Binder& binder, const catalog::ViewDef& view, window::ViewPlan& plan, bool needs_edges);

}  // namespace millrace::query
