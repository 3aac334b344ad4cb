// Which tasks give pane sets the records of some buckets.
#pragma once

#include <deque>

#include "window/scan/shared_task.h"

namespace millrace::window {

// A set adds these records itself. That is for huge groupings, which tasks would only number twice, for
// states and expressions that cannot be shared, and for records too few to sort.
struct OwnTask {
  Member* member;
  Rows branches;
  Coverage coverage;
  uint32_t first_row = 0;
};

struct TaskPlan {
  std::deque<RowTest> tests;
  std::deque<Grouping> groupings;
  std::deque<SharedTask> shared;
  std::vector<OwnTask> own;
  size_t bytes = 0;  // About what it takes before any task has run.
};

Coverage all_combinations(const Buckets& buckets);

// It sets what the members keep for these buckets. Both must outlive the plan.
void plan_tasks(const Buckets& buckets, std::span<Member> members, TaskPlan& plan);

}  // namespace millrace::window
