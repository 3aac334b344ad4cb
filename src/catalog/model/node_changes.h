// The changes of nodes, and of which of them hold each group. Each throws Error if it cannot be made.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

std::vector<NodeDef>::iterator existing_node(State& state, const Address& address);

void apply_change(State& state, PutNode put);
void apply_change(State& state, const FinalizeUpgrade& finalize);
void apply_change(State& state, const SetNodeState& set);
void apply_change(State& state, const GiveUpNodes& given_up);
void apply_change(State& state, const RemoveNode& remove);
void apply_change(State& state, const AddShards& add);
void apply_change(State& state, Relocate relocate);
void apply_change(State& state, const Release& release);
void count_move(State& state, partition::TableId id);
void apply_change(State& state, const BeginIncarnation& begin);
void apply_change(State& state, const OpenTable& open);

}  // namespace millrace::catalog
