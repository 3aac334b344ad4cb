// How a partition's leader is asked for its epoch.
#pragma once

#include "partition/host/epoch.h"

namespace millrace::partition {

struct ReadEpoch {
  struct Reply {
    Epoch epoch = 0;
    Redirects redirected;
  };

  static constexpr std::string_view kName = "partition.read_epoch";

  TableId table;
  PartitionId partition;
};

}  // namespace millrace::partition
