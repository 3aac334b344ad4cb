// A node's part in a backup: handing out the rows of the partitions that it leads.
#pragma once

#include "partition/host/host.h"

namespace millrace::backup {

// The next rows of one partition, all from the view that was taken for step 0.
struct ReadChunk {
  struct Reply {
    partition::Redirects redirected;  // If so, there is nothing else.
    partition::PartitionState header;
    bool aside = false;  // Whether these are rows that were set aside, which come last.
    Bytes batches;       // Encoded, one after another. May be empty.
    uint64_t rows = 0;
    bool last = false;
  };

  static constexpr std::string_view kName = "backup.read";

  partition::TableId table = 0;
  partition::PartitionId partition = 0;
  partition::ReadLevel level;
  uint32_t columns = 0;  // How many the table must have.
  uint64_t reading = 0;  // Chosen by the caller.
  uint64_t step = 0;

  Permission permission() const { return {Right::kAdmin, table}; }
};

class Source {
 public:
  Source(partition::Router& router, partition::Host& partitions);

 private:
  class Reading;

  struct Resting {
    std::shared_ptr<Reading> reading;
    uint64_t next_step;
    Timer expiry;
  };

  Task<ReadChunk::Reply> read(Caller caller, ReadChunk request);

  partition::Router& router_;
  partition::Host& partitions_;
  std::map<uint64_t, Resting> resting_;
  std::shared_ptr<void> serving_;
};

}  // namespace millrace::backup
