// A record that SQL computes may be no larger than one that is loaded.
#pragma once

#include "column/column.h"

namespace millrace::query {

// Throws kLimitExceeded. Earlier releases stored larger ones, so one that replaces its row of `before` may be
// as large as that.
void check_record_sizes(const Batch& records, const Batch& before = {},
                        std::string_view refusal = "the statement makes a record of over 1 MiB");

}  // namespace millrace::query
