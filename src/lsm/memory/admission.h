// Checking offered rows against the keys in memory.
#pragma once

#include "lsm/memory/slice.h"
#include "lsm/memory/waiting_frames.h"

namespace millrace::lsm {

// The rows that belong to one slice, in order.
struct Route {
  Slice* slice;
  Rows rows;
};

// Corrects the verdict of each row whose key is held or was offered earlier, and leaves in `routes` only the
// rows that remain kInserted, in a new order. The caller must then add exactly those, in that order. The
// strays, and every slice with a route, have their identity().
void check_identity(Offered& offered, const Shape& shape, std::span<Route> routes, Slice& strays,
                    const WaitingFrames& waiting);

}  // namespace millrace::lsm
