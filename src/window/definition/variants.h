// Views that are derived from one of the catalog's, to compute more or less than it does.
#pragma once

#include "window/definition/view.h"

namespace millrace::window {

// Conditions in which column i is a view's i-th key.
using GroupTerms = std::vector<expr::Expr>;

// The output that is just that key, if any is.
std::optional<uint32_t> output_of_key(const ViewPlan& plan, uint32_t key);

// The types of a saved row's columns. See SavedLayout.
std::vector<Type> saved_types(const ViewPlan& plan);

// Those of `terms`, which are over the view's columns, that can be tested on a record's keys.
GroupTerms terms_on_groups(const ViewPlan& plan, std::span<const expr::Expr> terms);
// They pass each of the groups in `keys`, and perhaps other combinations of their values.
GroupTerms terms_passing(const Batch& keys);
// The same terms over the table's columns.
std::vector<expr::Expr> on_records(const ViewPlan& plan, const GroupTerms& terms);
// The view of only those groups. A top stays as it is, since its groups compete.
SharedView narrowed(SharedView view, const GroupTerms& terms, const partition::TableDef& table);

// Whether the finished states of two sets of records give exactly those of both, and so a group's row.
bool has_mergeable_results(const ViewPlan& plan);
// If so, adds outputs for the states that none shows. Returns the output of each state, or else none. A sum
// of nothing may be NULL there.
std::vector<uint32_t> show_states(ViewPlan& plan);
SharedView showing_states(SharedView view, const partition::TableDef& table);
// The view whose outputs are just its finished states, for every group that has records. It is no top.
SharedView only_states(const View& view, const partition::TableDef& table);

}  // namespace millrace::window
