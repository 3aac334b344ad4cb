// Tells which tables are the same as a backup's, in its cluster and in any other.
#pragma once

#include "partition/table/table.h"

namespace millrace::backup {

// Fills in the identity of a table that no restore has given one. It follows from the table's id and its
// cluster's, which is random. So every backup of that table, of any release, gives the same identity.
partition::Ancestry ancestry_of(uint64_t cluster, partition::TableId table, partition::Ancestry stored);

// For the table that `restore --as` makes.
partition::Ancestry ancestry_of_copy(partition::Ancestry original, uint64_t random);

}  // namespace millrace::backup
