// A materialized view has its joins as attributes (window/definition/attribute.h), and a query as lookups.
#pragma once

#include "query/bind/level.h"

namespace millrace::query {

// For a join in a materialized view that is no lookup. Throws, with advice, if it is of a table.
void advise_on_join(const catalog::State& state, const Relation& left, const Relation& right,
                    Join::Kind kind);

// Replaces a view's lookups by attributes, and returns the dimensions that those number. Throws for a lookup
// that a view cannot have.
struct ViewJoins {
  std::vector<uint32_t> dimensions;  // These are as in catalog::ViewDef.
  std::vector<partition::JoinSides> sides;
};
ViewJoins lookups_to_attributes(Binder& binder, Plan& plan);

// The inverse: adds the lookups that a view needs to `records`, which has the columns that the view's inputs
// see.
void attributes_to_lookups(const catalog::State& state, std::span<const uint32_t> dimensions,
                           window::ViewPlan& view, Plan& records);

}  // namespace millrace::query
