// A stream shows that it runs before it has a row, by its go-ahead. If the table's clock cannot hear of it, a
// partition must have done so by then. See unheard_write.h.
#pragma once

#include "partition/routing/router.h"
#include "partition/routing/unheard_write.h"

namespace millrace::partition {

// Since layout 9, from a node. One of the partitions logs the writes as if it had taken rows of them. The
// reply is empty once one has.
struct TellOfWrites {
  static constexpr std::string_view kName = "partition.tell_of_writes";
  static constexpr Lane kLane = Lane::kUrgent;
  using Reply = Redirects;

  TableId table;
  std::vector<PartitionId> partitions;
  UnheardWrites writes;
};

// Does nothing if there are no writes. Throws if no partition has logged them by `deadline`.
Task<> tell_a_partition(Router& router, TablePtr table, UnheardWrites writes, Instant deadline);

}  // namespace millrace::partition
