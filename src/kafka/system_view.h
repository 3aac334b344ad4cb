// millrace.subscriptions
#pragma once

#include "catalog/service.h"
#include "query/service.h"

namespace millrace::kafka {

// One row for each reader, for administrators. Of CONNECTION it shows only the brokers and the group.
query::VirtualTable subscriptions_view(Rpc& rpc, catalog::Service& catalog);

}  // namespace millrace::kafka
