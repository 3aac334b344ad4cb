#include "node/load_meter.h"

#include <cmath>
#include <ranges>

namespace millrace::node {
namespace {

constexpr Duration kInterval = 500ms;
constexpr double kBytesPerSecondMin = 20e3;  // Of a partition that is worth reporting.
constexpr double kSaturatedLoop = 0.85;
// If a leader fails, each of its followers takes on half of its work.
constexpr double kRoomForFailover = 1.5;
// No sound link or disk takes this long over an entry, since as much silence would bring an election.
constexpr Duration kEntryTimeMax = 1s;
constexpr double kLagMax = 0.6;
// A node with many writes looks this often whether its loop wakes when it should.
constexpr Duration kWatchEvery = 100ms;
constexpr Duration kFinalsLateFrom = 3s;

double in_seconds(Duration duration) { return duration / 1.0s; }

LoadMeter::Totals totals_of(Storage& node) {
  std::map<std::string, int64_t> metrics = node.rpc.runtime().metrics().read();
  const auto used_by = [&](std::string_view work) {
    return Duration(metrics[fmt::format("cpu_micros_total{{work=\"{}\"}}", work)]);
  };
  LoadMeter::Totals totals{
      .loop = used_by("loop"),
      .loop_waiting = Duration(metrics["loop_waiting_micros_total"]),
      .writes = used_by("intake") + used_by("flush") + used_by("merge"),
      .views = used_by("pane") + used_by("revision") + Duration(metrics["window_background_micros_total"]),
      .records_saved = metrics[R"(records_total{outcome="saved"})"],
      .records_scanned = metrics["window_records_scanned_total"]};
  totals.sets_behind = Duration(metrics["window_sets_behind_micros_total"]);
  for (const consensus::GroupId id : node.groups.awake_groups()) {
    const consensus::Group& group = *node.groups.find(id);
    LoadMeter::Replica& replica =
        totals.replicas[id] = {group.applied_bytes(), group.leading(), group.applied()};
    if (group.has_majority())
      replica.due = replica.leads ? group.next_index() - 1 : group.status().leader_commit_index;
  }
  return totals;
}

// Sleeps for about kInterval, and returns for how much of that the loop could not be woken.
Task<Duration> sleep_watchfully(Runtime& runtime, Duration step) {
  Duration overslept{};
  for (const Instant end = runtime.now() + kInterval; runtime.now() < end;) {
    const Instant due = runtime.now() + step;
    co_await sleep(runtime, step);
    overslept += runtime.now() - due;
  }
  co_return overslept;
}

}  // namespace

// Most of those that it leads, or most of those that it follows. One alone may have slow peers.
bool LoadMeter::are_replicas_behind(const Totals& totals, const Reading& reading) {
  std::map<bool, int> surplus;  // Of those that are behind, by whether they lead.
  for (const consensus::GroupId id : std::views::keys(reading.bytes_per_second)) {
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
  for (const auto& [id, replica] : totals.replicas) {
    if (const double rate = follow(groups_[id].bytes, replica.applied_bytes); rate >= kBytesPerSecondMin)
      reading.bytes_per_second[id] = rate;
  }

  uptime_ += passed;
  lag_ = std::lerp(are_replicas_behind(totals, reading) ? 1 : 0, lag_, weight_of_past);
  reading.lags = std::max({lag_, follow(overslept_, in_seconds(totals.overslept)),
                           follow(sets_behind_, in_seconds(totals.sets_behind))}) > kLagMax;
  return reading;
}

Task<> keep_reporting_load(Storage& node) {
  Runtime& runtime = node.rpc.runtime();
  LoadMeter meter(runtime.worker_count());
  Duration under_pressure{};
  Duration overslept{};
  bool has_writes = false;
  for (Instant report_at = runtime.now();;) {
    const Instant began = runtime.now();
    overslept += co_await sleep_watchfully(runtime, has_writes ? kWatchEvery : kInterval);
    const Duration passed = runtime.now() - began;
    LoadMeter::Totals totals = totals_of(node);
    totals.under_pressure = under_pressure += node.scheduler.pressure() > 0 ? passed : Duration();
    totals.overslept = overslept;
    const LoadMeter::Reading reading = meter.update(totals, passed);
    has_writes = !reading.bytes_per_second.empty();

    catalog::Load load{.busy_permille = static_cast<uint32_t>(reading.busy * 1000),
                       .lags = reading.lags,
                       .finals_are_late = runtime.metrics()["finals_behind_seconds"] >= kFinalsLateFrom / 1s};
    runtime.metrics()["lagging"] = load.lags ? 1 : 0;
    runtime.metrics()["busy_percent"] = load.busy_permille / 10;
    if (!has_writes || (runtime.now() < report_at && !reading.is_saturated)) continue;
    for (const auto& [id, rate] : reading.bytes_per_second) {
      if (node.groups.find(id)->leading()) load.led[id] = static_cast<uint64_t>(rate);
    }
    node.catalog.report_load(load);
    report_at = began + catalog::heartbeat_interval(*node.catalog.state()) + kInterval / 2;
  }
}

}  // namespace millrace::node
