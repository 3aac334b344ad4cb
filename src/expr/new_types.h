// The types that release 0.5.1 has no use for in SQL. A node of it cannot decode a time, and would take bytea
// for text. So no value, parameter or column gets one until the upgrade is finalized, and thus no plan has
// one.
#pragma once

#include "base/finalized.h"
#include "column/type.h"

namespace millrace::expr {

inline bool is_new_type(Type type) { return type.id == TypeId::kTimeOfDay || type.id == TypeId::kBytes; }

// Gives `type` back, or throws.
inline Type available(Type type) {
  if (is_new_type(type)) refuse_until_finalized("the type " + type.name());
  return type;
}

}  // namespace millrace::expr
