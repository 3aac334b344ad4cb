// What views ask of their tables' clocks.
#pragma once

#include "catalog/model/state.h"
#include "partition/clock/reading.h"
#include "partition/routing/router.h"

namespace millrace::window {

// The nodes whose wall clocks make the cluster's: not those that are lost, or drained and empty.
std::vector<Address> nodes_that_keep_time(const catalog::State& state);

// For every stream table.
std::map<partition::TableId, partition::ViewDemands> demands_of(const catalog::State& state);
// That part of one table's.
partition::WindowEnds window_ends_of(const catalog::State& state, partition::TableId table);

// Call after creating a view, with a catalog that has it. On return the table has late records, and retention
// keeps out of the view's unfinished windows. False if the clock cannot be reached, which then hears later.
Task<bool> announce_views(partition::Router& router, const catalog::State& state, partition::TableId table);
// The same, but it throws if the clock has not heard, and may be deleting records behind a split.
Task<bool> announce_views_or_fail(partition::Router& router, const catalog::State& state,
                                  partition::TableId table);
// The same after a change of how the watermark moves. It throws unless the clock goes by the new options.
Task<bool> announce_options(partition::Router& router, const catalog::State& state, partition::TableId table);

}  // namespace millrace::window
