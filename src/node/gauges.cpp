#include "node/gauges.h"

#include <spdlog/spdlog.h>

#include "partition/host/hosted_table.h"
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

// Beyond the table's lateness, if it has views and this node leads its clock.
std::optional<Duration> watermark_lag(Storage& node, const partition::TableDef& table) {
  const consensus::Group* group = node.groups.find(partition::group_id(table.id, partition::kClock));
  if (group == nullptr || !group->leading()) return std::nullopt;
  const std::shared_ptr<partition::ClockFollower> clock = node.partitions.clock(table.id);
  const partition::ClockState& marks = clock->reading().marks;
  if (!marks.sealing || !marks.watermark || !clock->time().is_known()) return std::nullopt;
  return std::max(clock->time().earliest - table.options.lateness - *marks.watermark, Duration());
}

Duration worst_watermark_lag(Storage& node) {
  Duration worst{};
  for (const auto& [name, table] : node.catalog.state()->tables)
    worst = std::max(worst, watermark_lag(node, *table).value_or(0s));
  return worst;
}

}  // namespace

partition::TableFigures figures_of(Storage& node, const partition::TableDef& table) try {
  const std::shared_ptr<partition::HostedTable> hosted = node.partitions.find(table.id);
  partition::TableFigures figures{*hosted->metrics(table.id), watermark_lag(node, table)};
  for (const std::shared_ptr<partition::ShardGroup>& shard : hosted->shard_groups()) {
    if (shard && table.colocate_with == 0)
      figures.finals_behind = std::max(figures.finals_behind, shard->finals_behind);
  }
  return figures;
} catch (const Error&) {
  return {};  // The node has not opened the table.
}

Task<> keep_gauges(Storage& node) {
  Runtime& runtime = node.rpc.runtime();
  Metrics& metrics = runtime.metrics();
  while (true) {
    count_replicas(node, metrics);
    metrics["watermark_lag_seconds"] = worst_watermark_lag(node) / 1s;
    try {
      metrics["disk_free_bytes"] = runtime.disk().free_bytes();
    } catch (const Error& error) {
      spdlog::warn("cannot tell how much disk is free: {}", error.message());
    }
    co_await sleep(runtime, 1s);
  }
}

}  // namespace millrace::node
