// Where groups live while nodes that `recover` has given up are still part of the cluster. All of it is
// deterministic.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

void give_up(NodeDef& node);

// The placement of one of the table's groups, to edit.
partition::Replicas& replicas_of(partition::TableDef& table, partition::PartitionId group);

// Makes each of a rescue's `survivors` a holder of the group, in place of a node that was given up if it can.
void hold_by_survivors(const State& state, partition::Replicas& replicas, partition::Relocation& history,
                       const partition::Replicas& survivors);

// For a new group, which would wait for ever for such founders. Other nodes take their places. Where there
// are too few, it is founded by the rest alone.
void found_without_given_up(const State& state, partition::TableDef& table, partition::PartitionId group);

}  // namespace millrace::catalog
