// Views that are read by running their definitions.
#pragma once

#include "catalog/model/change.h"
#include "query/bind/binder.h"

namespace millrace::query {

// The view has no id yet.
catalog::PlainView define_plain_view(Binder& binder, const Statement& create);
// Needs no right on what the view reads.
Plan bind_plain_view(Binder& binder, const catalog::PlainView& view);

// Only the session that is creating the view knows of it, so none of its windows is final. `columns` are
// those of a ViewScan.
Plan bind_uncommitted_view(Binder& binder, const catalog::ViewDef& view, Schema columns);

}  // namespace millrace::query
