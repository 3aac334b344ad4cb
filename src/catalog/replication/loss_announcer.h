// Opens the tables that a recovery has closed, once their clocks have logged the loss.
#pragma once

#include "catalog/service.h"
#include "partition/routing/router.h"

namespace millrace::catalog {

// Never returns. It works while this node `leads` the catalog. A new leader may announce a loss again, which
// only restates the same windows twice.
Task<> announce_losses(partition::Router& router, Service& catalog, std::function<bool()> leads);

}  // namespace millrace::catalog
