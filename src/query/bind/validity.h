// The rule that no change makes anything in the catalog invalid.
#pragma once

#include "catalog/model/state.h"

namespace millrace::query {

// Throws if a view, a policy or a publication is invalid in `after`, unless it already was in `before`. A
// transaction asks this of each statement, and the catalog's replicas of each commit as they apply it. So
// it must decide alike in every release that has the same layout.
void check_validity(const catalog::State& before, const catalog::State& after);

}  // namespace millrace::query
