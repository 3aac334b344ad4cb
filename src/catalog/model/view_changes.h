// The changes of materialized and plain views. Each throws Error if it cannot be made.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

void apply_change(State& state, CreateView create);
void apply_change(State& state, ReplaceView replace);
void apply_change(State& state, const ResetRetention& reset);
void apply_change(State& state, PutPlainView given);
void apply_change(State& state, const DropView& drop);

}  // namespace millrace::catalog
