// Evening out the bytes that nodes store.
//
// placement.h spreads each table by count, which leaves open which nodes get a table's odd replicas: all of
// them, if it has few partitions. These moves give them to the nodes that store least. They change no count
// that placement.h looks at, so the two never undo each other.
#pragma once

#include "catalog/model/placement.h"
#include "consensus/types.h"

namespace millrace::catalog {

using GroupBytes = std::map<consensus::GroupId, uint64_t>;  // Of one replica.

// At most one move in each zone, for a cluster in which nothing else is moving. Nodes that differ by less
// than a fifth, or by less than `slack_bytes`, are even. Sizes are reported at different times, so a
// difference that their `growth` since the report before could explain does not count.
std::vector<Relocate> even_out_bytes(const State& state, const GroupBytes& bytes, const GroupBytes& growth,
                                     uint64_t slack_bytes);

}  // namespace millrace::catalog
