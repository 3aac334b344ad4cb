// The changes of materialized and plain views. Each throws Error if it cannot be made.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

void apply_change(State& state, CreateView create);
void apply_change(State& state, ReplaceView replace);
void apply_change(State& state, const ResetRetention& reset);
void apply_change(State& state, PutPlainView given);
void apply_change(State& state, const DropView& drop);

// The fingerprints of the other plain views that some plain view reads together with this one, each with
// whether it may have an AS_OF.
std::map<std::string, bool> views_read_with(const State& state, const PlainView& view);
// Whether an AS_OF in one plain view may meet a window in another takes binding their texts. So this throws
// if any of them is new to the statement.
void check_views_read_with(const State& state, const PutPlainView& given);

}  // namespace millrace::catalog
