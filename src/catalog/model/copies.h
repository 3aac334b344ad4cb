// A table that `restore --as` makes has its original's erasure secret, as has one that was restored and then
// renamed. Only the second has taken the original's place, so that its erasures are the original's too. A
// table that is made beside another is known to be a different one, until it takes that one's name.
#pragma once

#include "catalog/model/state.h"

namespace millrace::catalog {

// Adds to each TableDef::beside of `state` the other tables of `known` that have its secret.
void note_copies(State& state, const State& known);

}  // namespace millrace::catalog
