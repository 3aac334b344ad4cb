// A condition that a scan can try before it decodes the columns that the condition does not need.
#pragma once

#include <functional>

#include "column/column.h"

namespace millrace::lsm {

// It is a hint, as bounds are.
struct Sieve {
  Rows places;  // Among the scan's columns.
  // The rows of interest, in a batch that has just those columns filled in. It must not fail for any value.
  std::function<Rows(const Batch&)> keep;
};

}  // namespace millrace::lsm
