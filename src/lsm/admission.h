// Checking one batch against the keys in memory.
#pragma once

#include "lsm/slice.h"

namespace millrace::lsm {

// The rows of a batch that belong to one slice, in order.
struct Route {
  Slice* slice;
  Rows rows;
};

// Corrects the verdict of each row whose key is held or comes earlier in the batch, and leaves in `routes`
// only the rows that remain kInserted. The caller must then append exactly those.
void check_identity(const Batch& batch, const Shape& shape, std::span<Route> routes, Slice& strays,
                    std::span<Verdict> verdicts);

}  // namespace millrace::lsm
