// How large the catalog may grow. It has to fit one message, for a node that joins and for a backup. Its
// views must also fit a node's memory.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

using TableSizes = std::map<uint32_t, uint64_t>;

// Of the reference tables that an older release or a restore has made, by this node's measure.
TableSizes unrecorded_sizes(const State& state);

// That the stored plans of all materialized views may have, on a node with so much memory.
uint64_t plan_bytes_max(uint64_t memory_bytes);
// Views that are stored already run until their plans take so many times that.
inline constexpr uint64_t kRunningPlansPerLimit = 3;

// Records the sizes of the reference tables that a change has made. Throws if the change takes the reference
// tables or the views past their limit, or further past it.
void check_room(const State& before, const Together& change, State& after);

// Likewise, for adding all of `saved`. Earlier releases had no limits, so an empty cluster takes anything.
void check_room_to_restore(const State& present, const State& saved);

// What a view counts for against the limits, beside its plan.
uint64_t text_bytes(const ViewDef& view);

}  // namespace millrace::catalog
