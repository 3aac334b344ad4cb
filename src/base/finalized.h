// Whether the cluster has left the previous release behind, and may use what only this one understands.
#pragma once

#include <string_view>

#include "base/error.h"
#include "base/layout.h"

namespace millrace {

// False while a node of the previous release may still run, or may be started again.
inline bool is_finalized() { return active_layout() > kOldestLayout; }

// For a statement or request that the previous release could not read or carry out. `feature` names it.
inline void refuse_until_finalized(std::string_view feature) {
  if (is_finalized()) return;
  throw Error(sqlstate::kUnsupported, "{} is not available until `millrace upgrade --finalize` has been run",
              feature);
}

}  // namespace millrace
