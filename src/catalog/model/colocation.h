// Dimensions that live in another table's partitions.
#pragma once

#include <ranges>

#include "catalog/model/state.h"

namespace millrace::catalog {

// All but the colocated dimensions.
inline auto tables_with_groups(const State& state) {
  return std::views::values(state.tables) |
         std::views::filter([](const partition::TablePtr& table) { return table->colocate_with == 0; });
}

// Gives a dimension the placement and the secret of its table. Throws if that is gone.
void colocate(const State& state, partition::TableDef& dimension);
// The same for all the dimensions of a table whose groups have moved.
void move_colocated(State& state, partition::TableId table);

// The tables whose frozen_before or allowed_lateness closes time for `table`: itself, the one that it is
// colocated with, or those whose views join it. Those with neither option are left out.
std::vector<partition::TablePtr> closing_tables(const State& state, const partition::TablePtr& table);

}  // namespace millrace::catalog
