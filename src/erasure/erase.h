// CALL erase.
#pragma once

#include "erasure/context.h"

namespace millrace::erasure {

// `keys` have the columns of the table's hash key, and no NULL. Returns the names of the roll-ups that may go
// on counting the records, in windows that cannot be restated. After kUnavailable, it may have erased some.
Task<std::vector<std::string>> erase(Context context, partition::TablePtr table, Batch keys,
                                     std::optional<Timestamp> before);

}  // namespace millrace::erasure
