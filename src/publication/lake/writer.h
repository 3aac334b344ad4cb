// Writes the lakes' files of the partitions that this node leads.
#pragma once

#include "base/semaphore.h"
#include "publication/lake/protocol.h"
#include "publication/sender.h"

namespace millrace::publication {

class LakeWriter {
 public:
  explicit LakeWriter(const Surroundings& surroundings);

 private:
  Sender::Def def_of(uint32_t publication) const;
  Task<FindPeriods::Reply> find_periods(FindPeriods request);
  Task<WritePeriod::Reply> write_period(WritePeriod request);
  Task<> write_file(LakeFiles& files, partition::TableId table, const WritePeriod& request,
                    partition::PartitionId partition, WritePeriod::Reply& reply);
  Task<Schema> columns_of(partition::TableId table, const partition::Snapshot& snapshot);

  const Surroundings& surroundings_;
  Runtime& runtime_;
  // A store that does not answer keeps only its own lake's files waiting, since those are still small.
  Semaphore large_files_;
  std::map<uint32_t, std::weak_ptr<Semaphore>> files_by_lake_;
  std::vector<std::shared_ptr<void>> handlers_;
};

}  // namespace millrace::publication
