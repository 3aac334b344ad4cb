// What a lake's sender asks of the partitions' leaders.
#pragma once

#include "partition/routing/router.h"

namespace millrace::publication {

// Which periods have records. A period is named by its start.
struct FindPeriods {
  static constexpr size_t kPeriodsMax = 256;

  struct Reply {
    std::set<Timestamp> periods;          // The first kPeriodsMax.
    Timestamp cutoff = kBeginningOfTime;  // Earlier records may have been deleted.
    partition::Redirects redirected;
  };

  static constexpr std::string_view kName = "publication.find_periods";

  uint32_t publication;
  std::vector<partition::PartitionId> partitions;
  std::vector<TimeRange> times;  // Of whole periods that are closed, in order.
};

// Has each of the partitions write its file of one period.
struct WritePeriod {
  struct Reply {
    std::set<partition::PartitionId> done;
    uint64_t rows = 0;
    bool is_cut = false;  // Retention has deleted some of its records, so a file stays as it is.
    std::optional<Error> failure;
    partition::Redirects redirected;
  };

  static constexpr std::string_view kName = "publication.write_period";

  uint32_t publication;
  std::vector<partition::PartitionId> partitions;
  TimeRange period;
  Timestamp sealed_through;
  // If given, the files are there, and have the changes through this restatement.
  std::optional<uint32_t> restated;
};

}  // namespace millrace::publication
