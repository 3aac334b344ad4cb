// Having a fragment run on the leaders of its partitions, through any failovers.
#pragma once

#include "query/exec/remote/result_queue.h"
#include "query/plan/fragment.h"

namespace millrace::query {

// A node's last word, which completes some partitions.
struct Answer {
  Shelved place;
  std::vector<partition::PartitionId> partitions;
  RunFragment::Reply reply;
};

// The pieces that go to `delivery` and the answers together cover every record of the partitions once.
// Throws if some have no majority, unless the run allows that.
Task<> dispatch(Run& run, Fragment fragment, std::shared_ptr<ResultQueue> delivery,
                std::function<Task<>(Answer)> take_answer);

}  // namespace millrace::query
