// How many shards a table's views have, and where their groups are.
//
// A shard lives with one of the table's partitions, as the clock does, so that finals need no majority that
// the table does not. Only a table that has fewer nodes than shards has some elsewhere.
#pragma once

#include "catalog/model/placement.h"

namespace millrace::catalog {

// What a table keeps up with as it gains machines: about the square root of twice their number. Who leads at
// the moment does not count, or a busy table would get more shards just when it can least afford the change.
size_t least_shard_count(const partition::TableDef& table);
// What it begins with: one for every two machines up to 32, or that if it is more. Mergers may ask for more.
size_t usual_shard_count(const partition::TableDef& table);
// The most that the cluster could give a merger each, as a power of two.
size_t shard_count_max(const State& state);

// Raises the table's count of shards to `count`, a power of two. Deterministic.
void add_shards(const State& state, partition::TableDef& table, size_t count);
// For each table that has views and no shards. Deterministic.
void add_first_shards(State& state);

// Where the shards that live with these partitions must go too.
Placements shards_moving_with(const partition::TableDef& table, const Placements& partitions);
// The next steps toward a good placement of those that live with none.
Placements plan_shard_moves(const std::vector<NodeDef>& nodes, const partition::TableDef& table,
                            const Placements& moving);

}  // namespace millrace::catalog
