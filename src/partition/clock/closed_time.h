// Finds the time before which frozen_before and allowed_lateness let nothing change.
#pragma once

#include "partition/routing/router.h"

namespace millrace::partition {

// The latest such time of any of these tables. It asks the clocks of those that have an allowed_lateness.
Task<Timestamp> closed_before(Router& router, std::vector<TablePtr> tables);

}  // namespace millrace::partition
