#include "partition/clock/census.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// Nodes report about twice a second.
constexpr Duration kReportLifetime = 1500ms;
constexpr Duration kAgreement = 1s;
constexpr size_t kClocksMax = 9;

}  // namespace

void Census::hear(const NodeReport& report, Instant now) {
  std::erase_if(nodes_, [&](const auto& known) { return now - known.second.heard_at > kReportLifetime; });
  if (nodes_.size() < kClocksMax || nodes_.contains(report.node))
    nodes_[report.node] = {now, report.wall_time, report.remembered_time};
  hear_of_partitions(report, now);
}

void Census::hear_of_partitions(const NodeReport& report, Instant now) {
  slowed_.erase(report.node);
  if (!report.slowdowns.empty()) slowed_[report.node] = {now, report.slowdowns};
  for (const PartitionId id : report.leads) {
    if (id >= partitions_.size()) continue;
    partitions_[id] = {now, std::max(partitions_[id].restated, report.restated)};
  }
  if (report.leads.empty()) return;
  if (!changed_.contains(report.restated))
    changed_.erase(changed_.begin(), changed_.lower_bound(restated_by_all()));
  std::vector<TimeRange>& changed = changed_[report.restated];
  changed.insert(changed.end(), report.changed.begin(), report.changed.end());
  coalesce(changed);
}

std::optional<ClusterTime> Census::cluster_time(Instant now, size_t clocks_min) const {
  std::vector<Timestamp> times;
  Timestamp remembered = kEndOfTime;
  for (const auto& [address, node] : nodes_) {
    times.push_back(node.wall_time + (now - node.heard_at));
    if (node.remembered_time)
      remembered = std::min(remembered, *node.remembered_time + (now - node.heard_at));
  }
  std::ranges::sort(times);

  if (times.size() < clocks_min) return std::nullopt;
  ClusterTime cluster{times[(times.size() - 1) / 2]};
  if (times.size() == 2 && times[1] - times[0] > kAgreement) {
    // What the nodes remember stands in for a third clock.
    cluster.sure = remembered != kEndOfTime;
    if (cluster.sure) cluster.time = std::clamp(remembered, times[0], times[1]);
  }
  cluster.doubt = times.back() - cluster.time;
  return cluster;
}

std::vector<PartitionId> Census::unavailable(Instant now) const {
  std::vector<PartitionId> ids;
  for (PartitionId id = 0; id < partitions_.size(); ++id) {
    if (now - partitions_[id].led_at > kReportLifetime) ids.push_back(id);
  }
  return ids;
}

std::vector<Slowdown> Census::slowdowns(Instant now) const {
  std::map<std::string, Slowdown> by_feed;
  for (const auto& [node, slowed] : slowed_) {
    if (now - slowed.heard_at > kReportLifetime) continue;
    for (const Slowdown& slowdown : slowed.slowdowns) {
      if (Slowdown& longest = by_feed[slowdown.feed]; slowdown.waited > longest.waited) longest = slowdown;
    }
  }
  std::vector<Slowdown> all;
  std::ranges::copy(std::views::values(by_feed), std::back_inserter(all));
  std::ranges::sort(all, std::greater(), &Slowdown::waited);
  return all;
}

uint32_t Census::restated_by_all() const {
  return std::ranges::min(partitions_, {}, &Partition::restated).restated;
}

std::optional<std::vector<TimeRange>> Census::finished(uint32_t restatement) const {
  if (restated_by_all() < restatement) return std::nullopt;
  // Partitions are beyond it only if the clock has lost its last states.
  return changed_.contains(restatement) ? changed_.at(restatement) : std::vector<TimeRange>{{}};
}

}  // namespace millrace::partition
