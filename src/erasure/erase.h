// CALL erase.
#pragma once

#include "erasure/context.h"

namespace millrace::erasure {

// `keys` have the columns of the table's hash key, and no NULL. Returns its warnings. After kInvalidParameter
// it has erased nothing, and after kUnavailable perhaps some.
Task<std::vector<std::string>> erase(Context context, partition::TablePtr table, Batch keys,
                                     std::optional<Timestamp> before);

}  // namespace millrace::erasure
