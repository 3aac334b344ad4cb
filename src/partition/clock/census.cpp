#include "partition/clock/census.h"

#include <algorithm>

namespace millrace::partition {
namespace {

// Nodes report about twice a second.
constexpr Duration kReportLifetime = 1500ms;
constexpr Duration kAgreement = 1s;
constexpr Duration kWaitForThirdClock = 1s;
constexpr size_t kClocksMax = 9;

}  // namespace

void Census::hear(const Address& node, const NodeReport& report, Instant now) {
  std::erase_if(nodes_, [&](const auto& known) { return now - known.second.heard_at > kReportLifetime; });
  if (nodes_.size() < kClocksMax || nodes_.contains(node)) nodes_[node] = {now, report.wall_time};

  for (const PartitionId id : report.leads) {
    if (id >= partitions_.size()) continue;
    partitions_[id] = {now, std::max(partitions_[id].restated, report.restated)};
  }
  std::vector<TimeRange>& changed = changed_[report.restated];
  changed.insert(changed.end(), report.changed.begin(), report.changed.end());
  coalesce(changed);
}

std::optional<Timestamp> Census::cluster_time(Instant now) const {
  std::vector<Timestamp> times;
  times.reserve(nodes_.size());
  for (const auto& [address, node] : nodes_) times.push_back(node.wall_time + (now - node.heard_at));
  std::ranges::sort(times);

  if (times.size() < 2) return std::nullopt;
  const bool undecided = times.size() == 2 && times[1] - times[0] > kAgreement;
  if (undecided && now - start_ < kWaitForThirdClock) return std::nullopt;
  return times[(times.size() - 1) / 2];
}

std::vector<PartitionId> Census::unavailable(Instant now) const {
  std::vector<PartitionId> ids;
  for (PartitionId id = 0; id < partitions_.size(); ++id) {
    if (now - partitions_[id].led_at > kReportLifetime) ids.push_back(id);
  }
  return ids;
}

std::optional<std::vector<TimeRange>> Census::finished(uint32_t restatement) const {
  if (std::ranges::min(partitions_, {}, &Partition::restated).restated != restatement) return std::nullopt;
  return changed_.at(restatement);
}

}  // namespace millrace::partition
