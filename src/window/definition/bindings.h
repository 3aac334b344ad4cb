// Whether a view's plan still fits what it names by position: the columns of its table, its dimensions, its
// source and its saved windows. A plan that does not fit would read one type as another.
//
// The catalog's replicas decide by this, so it goes by nothing but the state.
#pragma once

#include "catalog/model/state.h"
#include "window/definition/plan.h"

namespace millrace::window {

// Whether values of one type can be read as the other.
bool is_stored_alike(Type a, Type b);

// The columns that a roll-up with this view's query saves for each row. See SavedLayout.
Schema saved_row_columns(const catalog::ViewDef& view);

// Throws 42P16 unless the view and all views under it fit.
void check_bindings(const catalog::State& state, const catalog::ViewDef& view);

// Whether a view's text, bound anew, is known not to read this column of this dimension.
using DisownsColumn =
    std::function<bool(const catalog::State&, const catalog::ViewDef&, partition::TableId, uint32_t)>;
// Throws 42P16 if an earlier release has let a column take the place of one that a rollback undid. It may
// even have the same type. Only nodes ask this, since binding a text depends on the program.
void check_column_names(const catalog::State& state, const catalog::ViewDef& view,
                        const DisownsColumn& disowns);

// The views of `after` for which that may have another outcome than in `before`, with the new ones.
std::vector<catalog::Views::Ptr> views_bound_anew(const catalog::State& before, const catalog::State& after);

}  // namespace millrace::window
