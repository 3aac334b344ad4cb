#include "node/load_meter.h"

#include <cmath>
#include <ranges>
#include <set>

namespace millrace::node {
namespace {

constexpr Duration kInterval = 500ms;
constexpr double kBytesPerSecondMin = 20e3;  // Of a partition that is worth reporting.
// What slows a node also slows its partitions, so one that lags reports far smaller ones.
constexpr double kWatchedBytesPerSecondMin = 1e3;
constexpr double kNodeBytesPerSecondMin = 50e3;
constexpr double kSaturatedLoop = 0.85;
// If a leader fails, each of its followers takes on half of its work.
constexpr double kRoomForFailover = 1.5;
// No sound link or disk takes this long over an entry, since as much silence would bring an election.
constexpr Duration kEntryTimeMax = 1s;
constexpr double kLagMax = 0.6;
// A line that is full seems so only part of the time, since buffers on its way hide the rest. It is the
// node's own only if it holds up two peers.
constexpr double kFullLine = 0.4;
constexpr double kPeerWaitsMin = 0.1;
// A node with many writes looks this often at its links, and whether its loop wakes when it should.
constexpr Duration kWatchEvery = 100ms;
constexpr Duration kFinalsLateFrom = 3s;

double in_seconds(Duration duration) { return duration / 1.0s; }

// Brings up to date all that watch() does not.
void read_totals(Storage& node, LoadMeter::Totals& totals) {
  std::map<std::string, int64_t> metrics = node.rpc.runtime().metrics().read();
  const auto used_by = [&](std::string_view work) {
    return Duration(metrics[fmt::format("cpu_micros_total{{work=\"{}\"}}", work)]);
  };
  totals.loop = used_by("loop");
  totals.loop_waiting = Duration(metrics["loop_waiting_micros_total"]);
  totals.writes = used_by("intake") + used_by("flush") + used_by("merge");
  totals.views = used_by("pane") + used_by("revision") + Duration(metrics["window_background_micros_total"]);
  totals.sets_behind = Duration(metrics["window_sets_behind_micros_total"]);
  totals.records_saved = metrics[R"(records_total{outcome="saved"})"];
  totals.records_scanned = metrics["window_records_scanned_total"];
  totals.replicas.clear();
  for (const consensus::GroupId id : node.groups.awake_groups()) {
    const consensus::Group& group = *node.groups.find(id);
    totals.replicas[id] = {group.applied_bytes(), group.leading(), group.applied()};
    if (group.has_majority())
      totals.replicas[id].due = group.leading() ? group.next_index() - 1 : group.status().leader_commit_index;
  }
}

// Those with which it shares a group that takes many writes.
std::set<Address> busy_peers(Storage& node, const LoadMeter::Reading& reading) {
  std::set<Address> peers;
  for (const consensus::GroupId id : reading.watched)
    std::ranges::move(node.groups.find(id)->members().voters, std::inserter(peers, peers.end()));
  peers.erase(node.rpc.runtime().network().self());
  return peers;
}

// Sleeps for about kInterval, and meanwhile adds up what no counter has.
Task<> watch(Runtime& runtime, const std::set<Address>& peers, LoadMeter::Totals& totals) {
  const Duration step = peers.empty() ? kInterval : kWatchEvery;
  std::erase_if(totals.transferring_with, [&](const auto& peer) { return !peers.contains(peer.first); });
  for (const Instant end = runtime.now() + kInterval; runtime.now() < end;) {
    const Instant due = runtime.now() + step;
    co_await sleep(runtime, step);
    totals.overslept += runtime.now() - due;
    Duration with_any{};
    for (const Address& peer : peers) {
      if (runtime.network().is_amid_transfer(peer)) {
        totals.transferring_with[peer] += step;
        with_any = step;
      }
    }
    totals.transferring += with_any;
  }
}

}  // namespace

// Most of those that it leads, or most of those that it follows. One alone may have slow peers.
bool LoadMeter::are_replicas_behind(const Totals& totals, const Reading& reading) {
  std::map<bool, int> surplus;  // Of those that are behind, by whether they lead.
  for (const consensus::GroupId id : reading.watched) {
    const Replica& replica = totals.replicas.at(id);
    auto& due = groups_.at(id).due;
    std::erase_if(due, [&](const auto& then) { return then.second <= replica.applied || replica.due == 0; });
    const bool is_behind = !due.empty() && uptime_ - due.front().first >= kEntryTimeMax;
    surplus[replica.leads] += is_behind ? 1 : -1;
    if (due.empty() || due.back().second < replica.due) due.emplace_back(uptime_, replica.due);
  }
  return surplus[true] > 0 || surplus[false] > 0;
}

LoadMeter::Reading LoadMeter::update(const Totals& totals, Duration passed) {
  Reading reading;
  const double loop_total = in_seconds(totals.loop);
  reading.is_saturated = loop_total - loop_.total.value_or(loop_total) >= kSaturatedLoop * in_seconds(passed);
  const double weight_of_past = reading.is_saturated ? 0 : std::exp(-1.0 * passed / catalog::Load::kMemory);
  const auto follow = [&](Rate& rate, auto count) {
    const auto total = static_cast<double>(count);
    const double grown = std::max(total - std::exchange(rate.total, total).value_or(total), 0.0);
    return rate.mean = std::lerp(grown / in_seconds(passed), rate.mean, weight_of_past);
  };

  // Views that catch up scan more than is saved. That passes, and moving a leader would only add to it.
  const double saved = follow(saved_, totals.records_saved);
  const double scanned = follow(scanned_, totals.records_scanned);
  const double views = follow(views_, in_seconds(totals.views)) * (scanned > saved ? saved / scanned : 1);
  const double workers = follow(writes_, in_seconds(totals.writes)) + views;
  const double loop = follow(loop_, loop_total);
  // The loop shares the workers' processors, unless there is only one worker.
  reading.busy = std::max({loop + follow(loop_waiting_, in_seconds(totals.loop_waiting)), workers / workers_,
                           kRoomForFailover * (loop + workers) / std::max(workers_, 2.0),
                           follow(under_pressure_, in_seconds(totals.under_pressure))});

  std::erase_if(groups_, [&](const auto& group) { return !totals.replicas.contains(group.first); });
  double bytes = 0;
  for (const auto& [id, replica] : totals.replicas) bytes += follow(groups_[id].bytes, replica.applied_bytes);
  for (const auto& [id, group] : groups_) {
    if (group.bytes.mean >=
        (bytes >= kNodeBytesPerSecondMin ? kWatchedBytesPerSecondMin : kBytesPerSecondMin))
      reading.watched.push_back(id);
  }

  uptime_ += passed;
  lag_ = std::lerp(are_replicas_behind(totals, reading) ? 1 : 0, lag_, weight_of_past);
  std::erase_if(transferring_with_,
                [&](const auto& peer) { return !totals.transferring_with.contains(peer.first); });
  int waiting_peers = 0;
  for (const auto& [peer, time] : totals.transferring_with)
    waiting_peers += follow(transferring_with_[peer], in_seconds(time)) > kPeerWaitsMin ? 1 : 0;
  const bool is_line_full =
      follow(transferring_, in_seconds(totals.transferring)) > kFullLine && waiting_peers >= 2;
  reading.lags = std::max({lag_, follow(overslept_, in_seconds(totals.overslept)),
                           follow(sets_behind_, in_seconds(totals.sets_behind))}) > kLagMax ||
                 is_line_full;
  for (const consensus::GroupId id : reading.watched) {
    if (const double rate = groups_.at(id).bytes.mean; rate >= kBytesPerSecondMin || reading.lags)
      reading.bytes_per_second[id] = rate;
  }
  return reading;
}

Task<> keep_reporting_load(Storage& node) {
  Runtime& runtime = node.rpc.runtime();
  LoadMeter meter(runtime.worker_count());
  LoadMeter::Totals totals;
  std::set<Address> peers;
  for (Instant report_at = runtime.now();;) {
    const Instant began = runtime.now();
    co_await watch(runtime, peers, totals);
    const Duration passed = runtime.now() - began;
    read_totals(node, totals);
    totals.under_pressure += node.scheduler.pressure() > 0 ? passed : Duration();
    const LoadMeter::Reading reading = meter.update(totals, passed);
    peers = busy_peers(node, reading);

    catalog::Load load{.busy_permille = static_cast<uint32_t>(reading.busy * 1000),
                       .lags = reading.lags,
                       .finals_are_late = runtime.metrics()["finals_behind_seconds"] >= kFinalsLateFrom / 1s};
    runtime.metrics()["lagging"] = load.lags ? 1 : 0;
    runtime.metrics()["busy_percent"] = load.busy_permille / 10;
    if (reading.watched.empty() || (runtime.now() < report_at && !reading.is_saturated)) continue;
    for (const auto& [id, rate] : reading.bytes_per_second) {
      if (node.groups.find(id)->leading()) load.led[id] = static_cast<uint64_t>(rate);
    }
    node.catalog.report_load(load);
    report_at = began + catalog::heartbeat_interval(*node.catalog.state()) + kInterval / 2;
  }
}

}  // namespace millrace::node
