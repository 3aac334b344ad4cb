// `millrace demo`: a small utility, live in the terminal.
#include <fmt/color.h>
#include <unistd.h>

#include "base/error.h"
#include "cli/command.h"
#include "cli/demo_restatement.h"
#include "cli/node_memory.h"
#include "cli/workload_options.h"
#include "grid/run/run.h"

namespace millrace::cli {
namespace {

using namespace grid;

struct Options {
  std::optional<int> seconds;
  LocalMemory memory;
  SiteOptions site{.nodes = 3, .base_port = 7400, .server_cores = 0};
  RunOptions run{.workload = {.meters = 200'000, .feeds = 4, .lateness = 15 * kSecond},
                 .subscribers = 1,
                 .analysts = 0,
                 .revives_nodes = true};
};

std::vector<View> demo_views() {
  using enum Aggregate::Function;
  constexpr int64_t kSlide = 10 * kSecond;
  return {
      {"grid_load",
       {.aggregates = {{kSum, kLoad}, {kRows}},
        .names = {"load_kw", "readings"},
        .slide = kSlide,
        .size = kSlide}},
      {"district_load",
       {.keys = {{kDistrict}},
        .aggregates = {{kSum, kLoad}, {kRows}},
        .names = {"load_kw", "readings"},
        .slide = kSlide,
        .size = kMinute}},
      {"low_voltage",
       {.filters = {{.term = {kVoltage}, .greatest = 1949}},
        .keys = {{kFeeder}},
        .aggregates = {{kMin, kVoltage}},
        .names = {"least_voltage"},
        .slide = kSlide,
        .size = 30 * kSecond}},
      {"outages",
       {.filters = {{{kStatus}, kOutage, kOutage}},
        .keys = {{kFeeder}},
        .aggregates = {{kRows}},
        .names = {"reports"},
        .slide = kSlide,
        .size = kSlide}},
  };
}

std::string describe_rows(std::string_view view, simdjson::dom::array rows) {
  if (view == "district_load") return fmt::format("{} districts", rows.size());
  if (view == "low_voltage") return fmt::format("{} feeders below 195 V", rows.size());
  if (view == "outages") return fmt::format("{} feeders without power", rows.size());
  if (rows.size() == 0) return "unchanged";
  const simdjson::dom::element row = rows.at(0);
  return fmt::format("{:6} readings, {:11.3f} kW in all", row["readings"].get_int64().value(),
                     row["load_kw"].get_double().value());
}

// Every message of grid_load, and the finals of the rest.
void show_window(simdjson::dom::element message) {
  const std::string_view view = message["view"];
  const std::string_view status = message["status"];
  const bool final = status == "final";
  if (view != "grid_load" && !final) return;
  const auto clock_time = [&](const char* field) {
    return message[field].get_string().value().substr(11, 8);
  };
  const std::string state =
      final ? "FINAL" : fmt::format("{} #{}", status, message["revision"].get_int64().value());
  const auto colour = final                     ? fmt::terminal_color::green
                      : status == "provisional" ? fmt::terminal_color::yellow
                                                : fmt::terminal_color::red;
  fmt::print(isatty(STDOUT_FILENO) != 0 ? fg(colour) : fmt::text_style(), "{:14}{} to {}  {:16}{}\n", view,
             clock_time("window_start"), clock_time("window_end"), state,
             describe_rows(view, message["rows"]));
  std::fflush(stdout);
}

void introduce(Site& site, const WorkloadOptions& workload) {
  const Cluster& cluster = site.cluster();
  const std::string& sql = cluster.sql.front();
  fmt::print(
      "{} meters report every 20 s to {} nodes. Some readings come up to {} s late, so each window is\n"
      "provisional and revised until the watermark passes it, and then final. Times are UTC.\n\n"
      "  Console:      http://{}/\n"
      "  SQL:          psql -h 127.0.0.1 -p {} millrace -c 'SELECT * FROM district_load LIMIT 5'\n"
      "  Kill a node:  kill -9 {}\n\n",
      workload.meters, cluster.listen.size(), workload.lateness / kSecond, cluster.http.nodes.front(),
      sql.substr(sql.rfind(':') + 1), site.local()->pid(cluster.listen.size() - 1));
  std::fflush(stdout);
}

int demo(Options options) {
  RunOptions& run = options.run;
  options.site.node_arguments = options.memory.node_arguments(options.site.nodes);
  Site site(options.site);
  show_restatements(site.cluster().http);
  run.endless = !options.seconds;
  run.workload.seed = std::random_device()();
  run.workload.begin = wall_micros() / kSecond * kSecond;
  run.workload.end = run.workload.begin + options.seconds.value_or(10 * 365 * 86'400) * kSecond;
  const Workload workload(run.workload);
  introduce(site, run.workload);

  Run demo(site, run, workload, demo_views(), {.on_window = show_window});
  try {
    const Results& results = demo.perform();
    fmt::print("\n{}Checked {} finals ({} rows) and the table's {} records against a recomputation: {}.\n",
               findings_text(results), results.verdict.windows_checked, results.verdict.rows_checked,
               results.table_records, results.right() ? "they match" : "THEY DIFFER");
    return results.right() ? 0 : 1;
  } catch (const Error& error) {
    if (!run.endless || !error.is(sqlstate::kCancelled)) throw;
    return 0;
  }
}

Command::Action define(CLI::App& app) {
  const auto options = std::make_shared<Options>();
  app.add_option("--seconds", options->seconds,
                 "Stop after this long and check the finals; by default run until Ctrl-C")
      ->check(CLI::Range(1, 86'400));
  app.add_option("--meters", options->run.workload.meters, "Each reports every 20 s")
      ->check(CLI::Range(1000, 30'000'000))
      ->capture_default_str();
  app.add_option("--base-port", options->site.base_port, "Where to look for free ports")
      ->check(CLI::Range(1024, 55'000))
      ->capture_default_str();
  app.add_option("--data", options->site.data, "Where to keep its data until it ends")->capture_default_str();
  options->memory.add_to(app);
  return [options] { return demo(*options); };
}

const Command kCommand("demo", "Run a small utility's meters on a local cluster, and show live results",
                       define);

}  // namespace
}  // namespace millrace::cli
