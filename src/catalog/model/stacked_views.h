// Stacked views: materialized views that aggregate the rows of another.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// Of the views in one stack, with the one that reads the table.
inline constexpr size_t kStackDepthMax = 8;

// Its source, that one's source, and so on.
std::vector<Views::Ptr> views_under(const State& state, const ViewDef& view);
// The first of those that is a roll-up. If there is none, the view needs the table's records.
Views::Ptr rollup_under(const State& state, const ViewDef& view);
// All that have it under them.
std::vector<Views::Ptr> views_above(const State& state, uint32_t view);

// Throws unless `view` can have its source.
void check_source(const State& state, const ViewDef& view);
// Throws if a view is stacked on `view`. `change` says what was to be done to it.
void check_none_above(const State& state, const ViewDef& view, std::string_view change);

}  // namespace millrace::catalog
