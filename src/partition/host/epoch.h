// Asking a partition for its table's epoch, which tells a node whether its catalog is current for that table.
#pragma once

#include "partition/routing/router.h"

namespace millrace::partition {

class Host;

// At least the epoch that every partition had logged before the call. Nothing if this one has no majority.
Task<std::optional<Epoch>> read_epoch(Router& router, TableId table, PartitionId partition,
                                      Duration patience);

// Answers that for as long as the result lives.
[[nodiscard]] std::shared_ptr<void> serve_epochs(Rpc& rpc, Host& host);

}  // namespace millrace::partition
