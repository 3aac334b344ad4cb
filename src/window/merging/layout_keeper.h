// What the merger of a table's first shard does for the layout: it plans it, logs it, and tells all replicas.
#pragma once

#include "base/bugs.h"
#include "partition/host/shard_group.h"
#include "window/definition/context.h"
#include "window/merging/protocol.h"
#include "window/sharing/layout_planner.h"

namespace millrace::window {

// Views tend to be created many at a time, and each new set reads whole windows of records.
inline constexpr Duration kPlanningPause = 200ms;

// Requests keep it alive while they run, even after stop().
class LayoutKeeper {
 public:
  // It goes on from `adopted`, which this replica has been going by, or else from the one in the log.
  LayoutKeeper(const Context& context, partition::TableId table, std::shared_ptr<partition::ShardGroup> group,
               Layout adopted, const std::function<void(const Error&)>& on_bug);
  void stop();

  // Nothing if it has stopped.
  Task<std::optional<GetLayout::Answer>> answer(GetLayout request);

 private:
  void note(Widenings widenings);
  Task<> plan();
  void tell_replicas() const;
  Task<> log();

  const Context& context_;
  partition::TableId table_;
  std::shared_ptr<partition::ShardGroup> group_;
  uint64_t tenure_;
  Layout layout_;
  uint64_t logged_version_ = 0;
  std::shared_ptr<LayoutPlanner> planner_;
  CompiledViews::Known known_;
  std::set<ViewId> changed_;
  Widenings widenings_;  // That the layout has yet to get.
  bool is_stopped_ = false;
  Instant planned_at_;
  Signal planned_;
  GuardedScope planning_;
  GuardedScope logging_;
};

}  // namespace millrace::window
