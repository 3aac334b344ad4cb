#include "partition/clock/node_reports.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// Nodes report about twice a second.
constexpr Duration kReportLifetime = 1500ms;
// Many clocks are too much work for each request.
constexpr Duration kWeighingPeriod = 100ms;

}  // namespace

void NodeReports::hear(const NodeReport& report, Instant now, bool is_extra) {
  if (nodes_.size() <= kFewNodes || now - swept_at_ >= kWeighingPeriod) {
    swept_at_ = now;
    std::erase_if(nodes_, [&](const auto& known) { return now - known.second.heard_at > kReportLifetime; });
  }
  nodes_[report.node] = {now, report.wall_time, report.remembered_time, is_extra};
  for (const auto& [shard, through] : report.merged) merged_[shard] = through;
  slowed_.erase(report.node);
  if (!report.slowdowns.empty()) slowed_[report.node] = {now, report.slowdowns};
  for (const PartitionId id : report.leads) {
    if (id >= partitions_.size()) continue;
    partitions_[id] = {now,          std::max(partitions_[id].restated, report.restated),
                       report.seal,  report.unchanged_before,
                       report.epoch, report.has_pending};
    if (!report.has_pending && report.views.options && report.views.options->allowed_lateness == 0s)
      partitions_[id].without_late_records = report.epoch;
  }
  if (report.leads.empty()) return;
  if (!changed_.contains(report.restated))
    changed_.erase(changed_.begin(), changed_.lower_bound(restated_by_all()));
  std::vector<Change>& changed = changed_[report.restated];
  changed.insert(changed.end(), report.changed.begin(), report.changed.end());
  coalesce(changed, RestatementLog::kLimits.changes_per_entry);
}

bool NodeReports::has_lately_heard(const Address& node, Instant now) const {
  const auto found = nodes_.find(node);
  return found != nodes_.end() && now - found->second.heard_at <= kReportLifetime;
}

void NodeReports::hear_clocks(std::vector<Timestamp> times, Instant now) {
  polled_at_ = now;
  polled_ = std::move(times);
}

std::optional<ClusterTime> NodeReports::cluster_time(Instant now, size_t clocks) const {
  if (std::max(nodes_.size(), polled_.size()) > kFewNodes && weighed_ && now - weighed_at_ < kWeighingPeriod)
    return weighed_->after(now - weighed_at_);
  weighed_at_ = now;
  weighed_ = weigh_clocks(now, clocks);
  return weighed_;
}

std::optional<ClusterTime> NodeReports::weigh_clocks(Instant now, size_t clocks) const {
  std::vector<Timestamp> times;
  Timestamp remembered = kEndOfTime;
  for (const auto& [address, node] : nodes_) {
    times.push_back(node.wall_time + (now - node.heard_at));
    if (node.is_extra && clocks >= 3) ++clocks;
    if (node.remembered_time)
      remembered = std::min(remembered, *node.remembered_time + (now - node.heard_at));
  }
  if (polled_.size() > times.size()) {
    times = polled_;
    for (Timestamp& time : times) time += now - polled_at_;
  }
  std::ranges::sort(times);

  if (times.size() < (clocks == 1 ? 1 : 2)) return std::nullopt;
  fastest_ = times.back();
  const size_t last = times.size() - 1;
  const size_t wrong_max = (std::max(clocks, times.size()) - 1) / 2;
  const auto exactly = [](Timestamp time) { return ClusterTime{time, time}; };
  ClusterTime cluster;
  // A right clock shows no less than the one, and a right clock no more than the other.
  if (last >= wrong_max)
    cluster = {times[std::min(last / 2, last - wrong_max)], times[std::max(last / 2, wrong_max)]};
  if (cluster.is_sure()) return exactly(cluster.earliest);
  // What the nodes remember stands in for the clocks that are missing.
  if (remembered != kEndOfTime) return exactly(std::clamp(remembered, cluster.earliest, cluster.latest));
  if (!cluster.is_known() && now - start_ < kReportLifetime) return std::nullopt;
  return cluster;
}

std::vector<PartitionId> NodeReports::unavailable(Instant now) const {
  std::vector<PartitionId> ids;
  for (PartitionId id = 0; id < partitions_.size(); ++id) {
    if (now - partitions_[id].led_at > kReportLifetime) ids.push_back(id);
  }
  return ids;
}

Timestamp NodeReports::merged_through(size_t shards) const {
  Timestamp through = kEndOfTime;
  for (uint32_t shard = 0; shard < shards; ++shard)
    through = std::min(through, merged_.contains(shard) ? merged_.at(shard) : kBeginningOfTime);
  return through;
}

Timestamp NodeReports::sealed_through() const {
  return std::ranges::min(partitions_, {}, &Partition::seal).seal;
}

Timestamp NodeReports::unchanged_before(Epoch epoch) const {
  if (std::ranges::min(partitions_, {}, &Partition::epoch).epoch < epoch) return kBeginningOfTime;
  return std::ranges::min(partitions_, {}, &Partition::unchanged_before).unchanged_before;
}

bool NodeReports::has_pending() const { return std::ranges::any_of(partitions_, &Partition::has_pending); }

std::optional<Epoch> NodeReports::without_late_records() const {
  return std::ranges::min(partitions_, {}, &Partition::without_late_records).without_late_records;
}

std::vector<Slowdown> NodeReports::slowdowns(Instant now) const {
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

uint32_t NodeReports::restated_by_all() const {
  return std::ranges::min(partitions_, {}, &Partition::restated).restated;
}

std::optional<std::vector<Change>> NodeReports::finished(uint32_t restatement) const {
  if (restated_by_all() < restatement) return std::nullopt;
  // Partitions are beyond it only if the clock has lost its last states.
  return changed_.contains(restatement) ? changed_.at(restatement) : std::vector<Change>{{{}, kEndOfTime}};
}

}  // namespace millrace::partition
