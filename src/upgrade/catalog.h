// Converts a catalog that an earlier release stored, so that no other code has to know of that release.
#pragma once

#include "catalog/model/state.h"

namespace millrace::upgrade {

// `state` as this release would have made it. Its ids are unchanged.
//
// The catalog's leader calls this once, before it confirms or changes anything, and logs the result whole. So
// it need not be deterministic. A restore calls it for the catalog in a backup.
catalog::State converted(catalog::State state);

}  // namespace millrace::upgrade
