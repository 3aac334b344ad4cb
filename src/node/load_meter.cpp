#include "node/load_meter.h"

#include <cmath>

namespace millrace::node {
namespace {

constexpr double kBytesPerSecondMin = 20e3;  // Of a partition that is worth reporting.

// How fast a total has lately grown.
class Rate {
 public:
  // Returns the growth a second.
  double update(int64_t total, Duration passed) {
    const auto grown = static_cast<double>(std::max<int64_t>(total - last_.value_or(total), 0));
    last_ = total;
    rate_ = std::lerp(grown * (1.0s / passed), rate_, std::exp(-1.0 * passed / catalog::Load::kMemory));
    return rate_;
  }

 private:
  std::optional<int64_t> last_;
  double rate_ = 0;
};

}  // namespace

Task<> keep_reporting_load(Storage& node) {
  Runtime& runtime = node.rpc.runtime();
  Rate loop;
  Rate workers;
  Rate pressure;
  int64_t pressed_micros = 0;
  std::map<consensus::GroupId, Rate> groups;
  for (;;) {
    const Instant began = runtime.now();
    co_await sleep(runtime, catalog::heartbeat_interval(*node.catalog.state()));
    const Duration passed = runtime.now() - began;

    std::map<std::string, int64_t> totals = runtime.metrics().read();
    const auto used_by = [&](std::string_view work) {
      return totals[fmt::format("cpu_micros_total{{work=\"{}\"}}", work)];
    };
    pressed_micros += node.scheduler.pressure() > 0 ? passed.count() : 0;
    const double busy_micros = std::max(
        {loop.update(used_by("loop") + totals["loop_waiting_micros_total"], passed),
         workers.update(used_by("intake") + used_by("flush") + used_by("pane") + used_by("merge"), passed) /
             static_cast<double>(runtime.worker_count()),
         pressure.update(pressed_micros, passed)});
    catalog::Load load{static_cast<uint32_t>(busy_micros / 1000)};
    runtime.metrics()["busy_percent"] = load.busy_permille / 10;

    bool takes_writes = false;
    std::map<consensus::GroupId, Rate> known = std::exchange(groups, {});
    for (const consensus::GroupId id : node.groups.awake_groups()) {
      const consensus::Group& group = *node.groups.find(id);
      const double rate =
          (groups[id] = known[id]).update(static_cast<int64_t>(group.applied_bytes()), passed);
      if (rate < kBytesPerSecondMin) continue;
      takes_writes = true;
      if (group.leading()) load.led[id] = static_cast<uint64_t>(rate);
    }
    if (takes_writes) node.catalog.report_load(load);
  }
}

}  // namespace millrace::node
