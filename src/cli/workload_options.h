// The options that `gen` and `bench` share.
#pragma once

#include <CLI/CLI.hpp>
#include <random>

#include "grid/workload/delivery.h"

namespace millrace::cli {

inline void add_workload_options(CLI::App& app, grid::WorkloadOptions& workload) {
  workload.seed = std::random_device()();
  const auto add = [&](const char* name, auto& value, const char* help) {
    return app.add_option(name, value, help)->capture_default_str()->group("Workload");
  };
  add("--seed", workload.seed, "Decides every record; fresh by default")->default_str("");
  add("--meters", workload.meters, "Each reports every 20 s")->check(CLI::Range(1000, 200'000'000));
  add("--feeds", workload.feeds, "How many senders share them, unevenly")->check(CLI::Range(1, 10'000));
  add("--delayed-percent", workload.delayed_percent, "Records out of order")->check(CLI::Range(0.0, 20.0));
  add("--resent-percent", workload.resent_percent, "Records sent twice")->check(CLI::Range(0.0, 50.0));
  add("--late-percent", workload.late_percent, "Records that come behind the watermark")
      ->check(CLI::Range(0.0, 20.0));
  add("--late-seconds", workload.late_seconds, "How far behind it they come, at most")
      ->check(CLI::Range(1, 43'200));
  add("--extra-columns", workload.shape.extra_columns, "More bigint columns")->check(CLI::Range(0, 500));
  app.add_flag("--text-key", workload.shape.text_key, "Make meter_id text")->group("Workload");
  app.add_flag("--long-key", workload.shape.long_key, "Start the key with feeder_id and transformer_id")
      ->group("Workload");
  app.add_flag("--hot-group", workload.hot_group, "Put half of the meters on one feeder")->group("Workload");
  app.add_flag("--hot-keys", workload.hot_keys, "Have one meter send all of every eighth feed's readings")
      ->group("Workload");
  app.parse_complete_callback([&workload] {
    if (workload.meters < 20 * workload.feeds)
      throw CLI::ValidationError("--feeds", "each needs at least 20 meters");
    // The largest feed has about three times the mean, and a meter reports at most once a microsecond.
    if (workload.hot_keys && workload.meters > int64_t{5'000'000} * workload.feeds)
      throw CLI::ValidationError("--hot-keys", "needs a feed for every 5 million meters");
  });
}

inline int64_t wall_micros() {
  return std::chrono::floor<std::chrono::microseconds>(std::chrono::system_clock::now())
      .time_since_epoch()
      .count();
}

}  // namespace millrace::cli
