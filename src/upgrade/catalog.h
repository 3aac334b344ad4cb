// Converts a catalog that an earlier release stored, so that no other code has to know of that release.
#pragma once

#include "catalog/model/state.h"

namespace millrace::upgrade {

// `state` in layout 6 or later, with its ids unchanged. A restore calls this for the catalog in a backup,
// whose layout then still tells what the backup lacks.
catalog::State converted(catalog::State state);

// Also raises it to the oldest layout that a cluster can run in.
//
// The catalog's leader calls this once, before it confirms or changes anything, and logs the result whole. So
// it need not be deterministic.
catalog::State converted_to_run(catalog::State state);

}  // namespace millrace::upgrade
