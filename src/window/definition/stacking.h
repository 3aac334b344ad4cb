// What follows from a view being stacked on another. See journal/views-on-views.md.
#pragma once

#include "window/definition/context.h"
#include "window/definition/end_set.h"

namespace millrace::window {

// A window of `inner` that an edge of `outer` cuts, if any does in the present decades or from `from` on.
std::optional<TimeRange> find_cut_window(const Windows& inner, const Windows& outer,
                                         Timestamp from = kEndOfTime);

// Throws if it has been dropped.
SharedView source_of(const Context& context, const View& view);

// The time from which a roll-up has saved all its windows, if those that end before `cutoff` are gone.
Timestamp saved_from(const Windows& windows, const partition::RollupMark& rollup, Timestamp cutoff);
// The view's windows that start before this cannot be computed, since retention has taken some of their
// input. If that is a roll-up's windows, it is as this node last heard.
Timestamp input_cutoff(const Context& context, const View& view, const partition::ClockState& marks);
// Returns once this node has heard of that at all. Throws kUnavailable.
Task<> hear_input_cutoff(const Context& context, const View& view, const partition::ClockState& marks);

// For each of the view's keys, its value in terms of the table's columns, if one record decides it.
std::vector<std::optional<expr::Expr>> keys_on_records(const catalog::State& state,
                                                       const catalog::ViewDef& view);

// Whether a change of records can take a row of its source to another group.
bool can_regroup(const Context& context, const View& view);

// Which of its keys are the columns of the table's hash key. Nothing unless it has them all.
std::optional<Rows> places_of_hash_key(const catalog::State& state, const catalog::ViewDef& view);
// If so, erasure takes rows from its saved windows, even where no record is left to change.
inline bool is_grouped_by_hash_key(const catalog::State& state, const catalog::ViewDef& view) {
  return places_of_hash_key(state, view).has_value();
}

// A view of the table's records with the stacked view's windows and keys. A record can affect only the group
// that it has there. Null if there is no such view.
SharedView groups_of_records(const Context& context, const View& view);

}  // namespace millrace::window
