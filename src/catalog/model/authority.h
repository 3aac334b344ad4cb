// Whether a user may make a change: by the rights that its statements relied on, and by what it really does.
#pragma once

#include "catalog/model/change.h"

namespace millrace::catalog {

struct Dropped {
  enum class Kind : uint8_t { kTable, kMaterializedView, kPlainView, kSource, kPublication };

  Kind kind;
  uint32_t id;
  std::string name;
};

// What `after` lacks. Saved windows count as a part of their view.
std::vector<Dropped> dropped_between(const State& before, const State& after);

// Throws unless the change's authority holds in `state`, by the rules of `layout`.
void check_authority(const State& state, const Together& change, uint32_t layout);

// Throws unless its user may make all of the difference between the states, whichever steps brought that
// about. Layouts before 7 have no such rule.
void check_effects(const State& before, const Together& change, const State& after);

}  // namespace millrace::catalog
