// How large the catalog may grow. It has to fit one message, for a node that joins and for a backup.
#pragma once

#include "catalog/state.h"

namespace millrace::catalog {

using TableSizes = std::map<uint32_t, uint64_t>;

// Of the reference tables that an older release or a restore has made, by this node's measure.
TableSizes unrecorded_sizes(const State& state);

// Records the sizes of the reference tables that a change has made. Throws if the change takes the reference
// tables or the views past their limit, or further past it.
void check_room(const State& before, const TableSizes& unrecorded, State& after);

}  // namespace millrace::catalog
