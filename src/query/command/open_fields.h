// Keeps ALTER TABLE from taking away the open fields that views read.
#pragma once

#include "catalog/state.h"

namespace millrace::query {

// Throws if a view reads a field that new records put in the open column `before`, and would not put there
// `after`.
void check_open_fields(const catalog::State& state, const partition::TableDef& before,
                       const partition::TableDef& after);

}  // namespace millrace::query
