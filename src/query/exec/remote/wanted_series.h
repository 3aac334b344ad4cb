// Turns a condition on a dimension's columns into a set of keys, which spares most records their lookups.
#pragma once

#include <mutex>

#include "partition/table/dimension.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// The series of a fragment's colocated dimensions that have, at some time, a row that its filters accept. A
// record of another series would be dropped whatever its time.
//
// Finding them reads all the dimension's rows in a partition. That is done bit by bit, in step with the scan,
// so a short scan pays little. Thread-safe.
class WantedSeries {
 public:
  // The fragment must outlive it.
  WantedSeries(const Fragment& fragment, uint32_t event_time);
  ~WantedSeries();

  // The scanned `records`, without some that the fragment's filters would drop.
  Batch thin_out(Batch records, partition::PartitionId partition, const partition::Dimensions& dimensions);

 private:
  struct Test;
  struct Search;

  Search& search_for(partition::PartitionId partition, size_t test);

  std::vector<Test> tests_;
  std::mutex mutex_;
  std::map<std::pair<partition::PartitionId, size_t>, std::unique_ptr<Search>> searches_;
};

}  // namespace millrace::query
