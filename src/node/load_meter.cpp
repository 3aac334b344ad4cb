#include "node/load_meter.h"

#include <cmath>

namespace millrace::node {
namespace {

constexpr Duration kInterval = 500ms;
constexpr double kBytesPerSecondMin = 20e3;  // Of a partition that is worth reporting.
constexpr double kSaturatedLoop = 0.85;
// If a leader fails, each of its followers takes on half of its work.
constexpr double kRoomForFailover = 1.5;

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
  for (const consensus::GroupId id : node.groups.awake_groups())
    totals.applied_bytes[id] = node.groups.find(id)->applied_bytes();
  return totals;
}

}  // namespace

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

  std::erase_if(groups_, [&](const auto& group) { return !totals.applied_bytes.contains(group.first); });
  for (const auto& [id, bytes] : totals.applied_bytes) {
    if (const double rate = follow(groups_[id], bytes); rate >= kBytesPerSecondMin)
      reading.bytes_per_second[id] = rate;
  }
  return reading;
}

Task<> keep_reporting_load(Storage& node) {
  Runtime& runtime = node.rpc.runtime();
  LoadMeter meter(runtime.worker_count());
  Duration under_pressure{};
  for (Instant report_at = runtime.now();;) {
    const Instant began = runtime.now();
    co_await sleep(runtime, kInterval);
    const Duration passed = runtime.now() - began;
    LoadMeter::Totals totals = totals_of(node);
    totals.under_pressure = under_pressure += node.scheduler.pressure() > 0 ? passed : Duration();
    const LoadMeter::Reading reading = meter.update(totals, passed);

    catalog::Load load{static_cast<uint32_t>(reading.busy * 1000)};
    runtime.metrics()["busy_percent"] = load.busy_permille / 10;
    if (reading.bytes_per_second.empty() || (runtime.now() < report_at && !reading.is_saturated)) continue;
    for (const auto& [id, rate] : reading.bytes_per_second) {
      if (node.groups.find(id)->leading()) load.led[id] = static_cast<uint64_t>(rate);
    }
    node.catalog.report_load(load);
    report_at = began + catalog::heartbeat_interval(*node.catalog.state()) + kInterval / 2;
  }
}

}  // namespace millrace::node
