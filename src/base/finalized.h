// Whether the cluster has left earlier releases behind, and may use what they do not understand.
#pragma once

#include <string_view>

#include "base/error.h"
#include "base/layout.h"

namespace millrace {

// False while a node of an earlier release may still run, or may be started again.
inline bool is_finalized() { return active_layout() >= 9; }

// The same for 0.5.1 alone. A cluster of the preview of 0.6 has layout 8, and keeps what came with that.
inline bool has_layout_8() { return active_layout() >= 8; }

inline Error not_finalized(std::string_view feature) {
  return {sqlstate::kUnsupported, "{} is not available until `millrace upgrade --finalize` has been run",
          feature};
}

// For a statement or request that an earlier release could not read or carry out. `feature` names it.
inline void refuse_until_finalized(std::string_view feature) {
  if (!is_finalized()) throw not_finalized(feature);
}

inline void refuse_before_layout_8(std::string_view feature) {
  if (!has_layout_8()) throw not_finalized(feature);
}

}  // namespace millrace
