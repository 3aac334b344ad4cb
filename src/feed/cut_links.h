// Tells a table's clock that is down from one that only this node cannot reach.
#pragma once

#include "partition/routing/router.h"

namespace millrace::feed {

// Whether another node of the table reaches a replica of its clock that this one does not. It takes a quarter
// of a second at most. Only a node can ask, so for a client it is false.
Task<bool> is_cut_off_from_clock(partition::Router& router, partition::TablePtr table);

}  // namespace millrace::feed
