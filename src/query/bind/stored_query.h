// Views that are read by running their definitions.
#pragma once

#include "catalog/change.h"
#include "query/bind/binder.h"

namespace millrace::query {

// Only the session that is creating the view knows of it, so none of its windows is final. `columns` are
// those of a ViewScan.
Plan bind_uncommitted_view(Binder& binder, const catalog::ViewDef& view, Schema columns);

}  // namespace millrace::query
