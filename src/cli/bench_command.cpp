// `millrace bench`: a utility's load, with every answer checked.
#include <fmt/format.h>

#include <fstream>

#include "cli/client.h"
#include "cli/command.h"
#include "cli/workload_options.h"
#include "grid/run/run.h"
#include "grid/workload/row_queries.h"
#include "runtime/descriptor.h"

namespace millrace::cli {
namespace {

using namespace grid;

constexpr const char* kHubGroup = "Only for hub";

struct Options {
  std::string queries_kind = "grid";
  int seconds = 120;
  int queries = 600;
  bool meter_view = false;
  bool previous_view = false;
  int row_views = 0;
  int64_t rows_one_in = 1000;
  HubOptions hub;
  std::optional<int> subscribers;
  std::optional<int64_t> sample_every;
  std::optional<int> retention_seconds;
  std::string share;
  std::optional<int64_t> start_at;
  std::string csv_file;
  std::string metrics_file;
  double finals_within_seconds = 5;
  bool json = false;
  ClientOptions client{.cluster = {}};
  SiteOptions site;
  RunOptions run;
};

void read_share(Options& options) {
  RunOptions& run = options.run;
  char slash = 0;
  std::istringstream in(options.share);
  if (!(in >> run.share >> slash >> run.shares) || slash != '/' || run.share < 0 || run.share >= run.shares ||
      run.shares > run.workload.feeds) {
    throw Error(sqlstate::kInvalidParameter,
                "--share takes I/N, where I is from 0 to N - 1 and N is at most --feeds");
  }
}

void add_table_option(RunOptions& run, std::string_view option) {
  run.table_options += fmt::format("{}{}", run.table_options.empty() ? "" : ", ", option);
}

// Fills in all that follows from the command line.
void complete(Options& options) {
  RunOptions& run = options.run;
  options.site.cluster = options.client.cluster;
  options.site.network = options.client.network();
  if (!options.share.empty()) read_share(options);
  if (options.start_at) run.start_at = timestamp(*options.start_at * kSecond);
  if (!options.site.cluster.empty()) run.table = fmt::format("readings_{}", run.workload.seed);
  if (run.fault.node > options.site.nodes)
    throw Error(sqlstate::kInvalidParameter, "there is no node {}", run.fault.node);
  if (run.fault.cut_at) options.site.node_to_cut = run.fault.node - 1;

  // A past hour ends a third of the way in, so that hourly views publish, and no speed overtakes the clock.
  constexpr int64_t kSlide = 10 * kSecond;
  const auto span = static_cast<int64_t>(run.pace.event_seconds(options.seconds)) * kSecond;
  const int64_t start = run.start_at ? micros(*run.start_at) : wall_micros();
  const int64_t hour_end = (start - span - 10 * kMinute) / kHour * kHour;
  run.workload.begin = hour_end - span / 3 / kSlide * kSlide;
  run.workload.end = run.workload.begin + std::max(span, kSecond);
  if (options.retention_seconds) {
    // Retention goes by the wall clock, so it has to cover the shift into the past as well.
    const int64_t seconds = (start - run.workload.begin) / kSecond + *options.retention_seconds;
    add_table_option(run, fmt::format("retention = '{} seconds'", seconds));
  }
  run.workload.takes_stale =
      !run.table_options.contains("retention") && !run.table_options.contains("allowed_lateness");
  if ((run.pace.outage_seconds > 0 || run.hold_at) && !run.table_options.contains("feed_timeout"))
    add_table_option(run, "feed_timeout = 'never'");
  if (run.resend_at && run.pace.event_seconds(std::min<double>(*run.resend_at, options.seconds)) * kSecond <
                           run.resend_event_seconds * kSecond + run.workload.lateness)
    throw Error(sqlstate::kInvalidParameter, "by --resend-at, those records have not all been sent once");
  run.sample_every = options.sample_every.value_or(1 + (span - 1) / (5 * kMinute));
  run.subscribers = options.subscribers.value_or(
      std::min(400, options.queries + options.row_views + int{options.previous_view}));
}

std::vector<View> views_of(const Options& options, const Workload& workload) {
  std::vector<Query> queries = options.queries_kind == "hard"    ? hard_queries(options.queries, workload)
                               : options.queries_kind == "mixed" ? mixed_queries(options.queries, workload)
                                                                 : grid_queries(options.queries);
  if (options.meter_view)
    queries.push_back(
        {.keys = {{kMeter}}, .aggregates = {{Aggregate::kSum, kLoad}}, .slide = kMinute, .size = kMinute});
  if (options.previous_view) {
    queries.push_back({.keys = {{kFeeder}},
                       .aggregates = {{Aggregate::kSum, kLoad}},
                       .slide = 10 * kSecond,
                       .size = kMinute,
                       .reach = kHour});
  }
  std::ranges::move(row_queries(options.row_views, options.rows_one_in), std::back_inserter(queries));
  std::vector<View> views;
  views.reserve(queries.size());
  for (const Query& query : queries)
    views.push_back({fmt::format("{}_{}", options.run.table, views.size() + 1), query});
  return views;
}

void write_file(const std::string& path, std::string_view text) {
  if (!path.empty() && !(std::ofstream(path) << text << std::flush)) throw_io_error("write", path);
}

void print_figures(const Options& options, const Site& site, const Results& results) {
  Figures figures = {{"queries_kind", fmt::format("\"{}\"", options.queries_kind)},
                     {"seed", fmt::to_string(options.run.workload.seed)},
                     {"from", fmt::format("\"{}\"", time_text(options.run.workload.begin))},
                     {"seconds", fmt::to_string(options.seconds)},
                     {"meters", fmt::to_string(options.run.workload.meters)},
                     {"speed", fmt::to_string(options.run.pace.speed)},
                     {"queries", fmt::to_string(options.queries)},
                     {"nodes", fmt::to_string(site.cluster().listen.size())},
                     {"server_cores", fmt::to_string(site.server_cores())}};
  std::ranges::move(figures_of(results, options.run), std::back_inserter(figures));
  for (const char* lead = "{"; const auto& [name, value] : figures) {
    if (options.json) {
      fmt::print("{}\"{}\": {}", std::exchange(lead, ", "), name, value);
    } else {
      fmt::print("{:32}{:>14}\n", name, value);
    }
  }
  if (options.json) fmt::print("}}\n");
}

void print_progress(const Results& results) {
  constexpr size_t kSecondsPerLine = 5;
  const size_t last = results.samples.size() - 1;
  if (last % kSecondsPerLine != 0) return;
  fmt::print(stderr, "{}\n",
             progress_line(results, results.samples[last - kSecondsPerLine], results.samples[last]));
}

int bench(Options options) {
  complete(options);
  write_file(options.csv_file, "");  // A bad path should show now, not after the run.
  write_file(options.metrics_file, "");
  const Workload workload(options.run.workload);
  fmt::print(stderr, "Seed {}: {} meters from {} to {}\n", workload.options().seed, workload.options().meters,
             time_text(workload.options().begin), time_text(workload.options().end));
  Site site(options.site);
  Run run(site, options.run, workload, views_of(options, workload),
          {.on_stage = [](std::string_view stage) { fmt::print(stderr, "{}\n", stage); },
           .on_sample = print_progress});
  const Results& results = run.perform();

  write_file(options.csv_file, timeline_csv(results));
  std::string metrics;
  for (const auto& [name, value] : results.metrics) metrics += fmt::format("{} {}\n", name, value);
  write_file(options.metrics_file, metrics);
  fmt::print(stderr, "{}", findings_text(results));
  const double latest_seconds = results.finals_from_watermark.summarize().max_ms / 1000;
  const bool is_late = latest_seconds > options.finals_within_seconds;
  if (is_late) fmt::print(stderr, "LATE: a final came {:.1f} s after the watermark\n", latest_seconds);
  print_figures(options, site, results);
  return results.right() && !is_late ? 0 : 1;
}

void add_load_options(CLI::App& app, Options& options) {
  RunOptions& run = options.run;
  const std::map<std::string, Via> ways = {
      {"native", Via::kNative}, {"http", Via::kHttp}, {"csv", Via::kCsv}, {"copy", Via::kCopy}};
  const auto add = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->group("Load");
  };
  add("--seconds", options.seconds, "How long to send")->check(CLI::Range(1, 86'400))->capture_default_str();
  add("--speed", run.pace.speed, "How fast event time runs")
      ->check(CLI::Range(0.01, 1000.0))
      ->capture_default_str();
  add("--queries", options.queries, "Standing queries")->check(CLI::Range(1, 100'000))->capture_default_str();
  app.add_flag("--meter-view", options.meter_view, "And one with a group for every meter")->group("Load");
  app.add_flag("--previous-view", options.previous_view, "And one that sums each load less the previous one")
      ->group("Load")
      ->excludes("--hot-keys");
  add("--row-views", options.row_views, "And this many views of rows")->check(CLI::Range(0, 10'000));
  add("--rows-one-in", options.rows_one_in, "Each of which passes one record in about this many")
      ->check(CLI::Range(1, 1'000'000))
      ->capture_default_str();
  add("--lake", run.lake, "Publish the table as Parquet to this empty location, in periods of 10 s");
  add("--subscribers", options.subscribers, "Connections that follow them; 400, or one a query")
      ->check(CLI::Range(1, 10'000));
  app.add_flag("--gzip", options.site.accepts_gzip, "They accept gzip, as browsers do")->group("Load");
  add("--analysts", run.analysts, "Each asks an ad-hoc query every 5 s")
      ->check(CLI::Range(0, 100))
      ->capture_default_str();
  add("--via", run.via, "native, http (NDJSON), csv (over HTTP) or copy")
      ->transform(CLI::CheckedTransformer(ways).description(""))
      ->type_name("WAY");
  add("--tick-ms", run.pace.tick_ms, "How often each feed sends")
      ->check(CLI::Range(1, 1000))
      ->capture_default_str();
  add("--request-rows", run.pace.request_rows_max, "The most rows in a request")->check(CLI::PositiveNumber);
  add("--burst-at", run.pace.burst_at_seconds, "When a burst begins")->check(CLI::NonNegativeNumber);
  add("--burst-seconds", run.pace.burst_seconds, "How long it lasts")->check(CLI::NonNegativeNumber);
  add("--burst-factor", run.pace.burst_factor, "How many times the load it has")
      ->check(CLI::Range(1.0, 1000.0))
      ->capture_default_str();
  add("--outage-at", run.pace.outage_at_seconds, "When half of the feeds go out")
      ->check(CLI::NonNegativeNumber);
  add("--outage-seconds", run.pace.outage_seconds, "For how long; they return with their backlog")
      ->check(CLI::Range(0.0, 86'400.0));
  add("--hold-at", run.hold_at, "When a feed begins to hold the watermark")->check(CLI::NonNegativeNumber);
  add("--hold-seconds", run.hold_seconds, "For how long")
      ->check(CLI::Range(0.0, 86'400.0))
      ->capture_default_str();
  add("--resend-at", run.resend_at, "When to send the first records again")->check(CLI::NonNegativeNumber);
  add("--resend-event-seconds", run.resend_event_seconds, "How much event time of them")
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
  add("--pause-merges-at", run.pause_merges_at, "When to pause merges")->check(CLI::NonNegativeNumber);
  add("--pause-merges-seconds", run.pause_merges_seconds, "For how long")
      ->check(CLI::Range(1, 43'200))
      ->capture_default_str();
  add("--retention", options.retention_seconds, "Let the first records expire after this many seconds")
      ->check(CLI::Range(60, 86'400));
  add("--table-options", run.table_options, "More of them, such as \"partitions = 640\"");
  CLI::Option* start_at = add("--start-at", options.start_at, "When to start sending, in seconds since 1970");
  add("--share", options.share, "I/N: be one of N processes that load --cluster, counted from 0")
      ->needs(start_at)
      ->needs("--seed")
      ->needs("--cluster");
}

void add_hub_options(CLI::App& app, Options& options) {
  HubOptions& hub = options.hub;
  const auto add = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->capture_default_str()->group(kHubGroup);
  };
  add("--history-seconds", hub.history_seconds, "Loaded first; late and backdated changes fall within it")
      ->check(CLI::Range(60, 172'800));
  app.add_flag("--merged-history", options.run.merges_history,
               "Wait over two minutes, until the history is merged, as older records are")
      ->group(kHubGroup);
  add("--corrected-percent", hub.corrected_percent, "Readings that get a second version")
      ->check(CLI::Range(0.0, 20.0));
  add("--moves-per-second", hub.moves_per_second, "Meters that move")->check(CLI::Range(0.0, 1000.0));
  add("--feeder-moves-per-second", hub.feeder_moves_per_second, "Feeders that move")
      ->check(CLI::Range(0.0, 10.0));
  add("--erasures-per-second", hub.erasures_per_second, "Meters that are erased")
      ->check(CLI::Range(0.0, 10.0));
}

void choose_hub(const CLI::App& app, Options& options) {
  const bool is_hub = options.queries_kind == "hub";
  const std::set<std::string> not_for_hub = {"--text-key", "--long-key",  "--extra-columns", "--hot-keys",
                                             "--via",      "--retention", "--share",         "--row-views"};
  for (const CLI::Option* given : app.parse_order()) {
    if (is_hub ? not_for_hub.contains(given->get_name()) : given->get_group() == kHubGroup)
      throw Error(sqlstate::kInvalidParameter, "{} does not take {}", options.queries_kind,
                  given->get_name());
  }
  if (!is_hub) return;
  WorkloadOptions& workload = options.run.workload;
  workload.hub = options.hub;
  workload.shape.joined = true;
  if (app.count("--late-percent") == 0) workload.late_percent = 2;
  if (app.count("--late-seconds") == 0)
    workload.late_seconds = options.hub.history_seconds - workload.lateness / kSecond;
}

void add_site_options(CLI::App& app, Options& options) {
  SiteOptions& site = options.site;
  Fault& fault = options.run.fault;
  const auto own = [](CLI::Option* option) {
    return option->group("Its own cluster")->excludes("--cluster");
  };
  own(app.add_option("--nodes", site.nodes, "Processes to start"))
      ->check(CLI::Range(3, 1000))
      ->capture_default_str();
  own(app.add_option("--base-port", site.base_port, "Where to look for free ports"))
      ->check(CLI::Range(1024, 55'000))
      ->capture_default_str();
  own(app.add_option("--data", site.data, "Where to make its directory"))->capture_default_str();
  own(app.add_flag("--keep", site.keep, "Do not delete that directory"));
  own(app.add_option("--server-cores", site.server_cores,
                     "Pin the nodes to this many, or 0 for none; by default half of 16 or more"))
      ->check(CLI::NonNegativeNumber);
  own(app.add_option("--node-arg", site.node_arguments,
                     "Passed to each node, as in --node-arg=--memory=4GiB"))
      ->allow_extra_args(false);
  CLI::Option* kill =
      own(app.add_option("--kill-node-at", fault.kill_at, "kill -9 a node after this many seconds"));
  CLI::Option* pause = own(app.add_option("--pause-node-at", fault.pause_at, "Or pause it"))->excludes(kill);
  own(app.add_option("--cut-node-at", fault.cut_at, "Or cut it off from nodes and clients"))
      ->excludes(kill, pause);
  own(app.add_option("--restart-after", fault.restart_after, "Bring it back this many seconds later"));
  own(app.add_flag("--wipe", fault.wipe, "With an empty disk"))->needs(kill);
  own(app.add_option("--fault-node", fault.node, "Which node, counted from 1"))
      ->check(CLI::PositiveNumber)
      ->capture_default_str();
}

const Command kCommand(
    "bench", "Measure a cluster under a utility's load, and check its answers",
    [](CLI::App& app) -> Command::Action {
      const auto options = std::make_shared<Options>();
      app.footer(
          "The defaults send 1.5 million records a second. For a small machine: millrace bench grid --meters "
          "1000000 --nodes 3");
      app.add_option("queries_kind", options->queries_kind,
                     "grid: a utility's queries; mixed: many people's; hard: random ones; hub: grid's, with "
                     "joins, late readings, corrections and erasures")
          ->check(CLI::IsMember({"grid", "mixed", "hard", "hub"}));
      app.add_flag("--json", options->json, "End with one line of JSON");
      app.add_option("--csv", options->csv_file, "Write each second's figures to this file");
      app.add_option("--metrics", options->metrics_file, "Write the nodes' metrics, summed, to this file");
      app.add_option(
             "--sample-every", options->sample_every,
             "Compare the rows of one window in this many; by default of all in 5 minutes of event time")
          ->check(CLI::PositiveNumber);
      app.add_option("--finals-within", options->finals_within_seconds,
                     "Fail the run if a final comes more seconds than this after the watermark")
          ->check(CLI::NonNegativeNumber);
      app.add_option("--check-views", options->run.check_views,
                     "Compute one view in this many again, which shortens the check of a large run")
          ->check(CLI::PositiveNumber);
      add_workload_options(app, options->run.workload);
      options->client.add_to(app);
      add_load_options(app, *options);
      add_hub_options(app, *options);
      add_site_options(app, *options);
      return [options, &app] {
        choose_hub(app, *options);
        return bench(*options);
      };
    });

}  // namespace
}  // namespace millrace::cli
