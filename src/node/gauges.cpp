#include "node/gauges.h"

#include "partition/table/placement.h"

namespace millrace::node {
namespace {

void count_replicas(Storage& node, Metrics& metrics) {
  int64_t without_majority = 0;
  int64_t recovering = 0;
  for (const consensus::GroupId id : node.groups.awake_groups()) {
    const consensus::Group* group = node.groups.find(id);
    without_majority += group->has_majority() ? 0 : 1;
    const consensus::GroupStatus status = group->status();
    recovering += status.role == consensus::GroupStatus::Role::kRecovering ? 1 : 0;
  }
  metrics["replicas_without_majority"] = without_majority;
  metrics["replicas_recovering"] = recovering;
}

// Beyond the table's lateness, for the worst of the tables with views whose clock this node leads.
Duration watermark_lag(Storage& node) {
  Duration worst{};
  for (const auto& [name, table] : node.catalog.state()->tables) {
    const consensus::Group* group = node.groups.find(partition::group_id(table->id, partition::kClock));
    if (group == nullptr || !group->leading()) continue;
    const std::shared_ptr<partition::ClockFollower> clock = node.partitions.clock(table->id);
    const partition::ClockState& marks = clock->reading().marks;
    if (marks.sealing && marks.watermark && clock->time().is_known())
      worst = std::max(worst, clock->time().earliest - table->options.lateness - *marks.watermark);
  }
  return worst;
}

}  // namespace

Task<> keep_gauges(Storage& node) {
  Runtime& runtime = node.rpc.runtime();
  Metrics& metrics = runtime.metrics();
  while (true) {
    count_replicas(node, metrics);
    metrics["watermark_lag_seconds"] = watermark_lag(node) / 1s;
    metrics["disk_free_bytes"] = runtime.disk().free_bytes();
    co_await sleep(runtime, 1s);
  }
}

}  // namespace millrace::node
