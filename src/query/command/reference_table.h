// The limits and constraints of reference tables.
#pragma once

#include "base/async.h"
#include "catalog/model/change.h"

namespace millrace::query {

// Throws if no reference table may be so large.
void check_size(const std::string& table, size_t bytes);

// The step that gives a table other rows. Throws if it cannot have them.
Task<catalog::Step> replacing_rows(Runtime& runtime, catalog::ReferenceTable table, Batch rows);
// The same for further rows.
Task<catalog::Step> adding_rows(Runtime& runtime, catalog::ReferenceTable table, Batch added);

}  // namespace millrace::query
