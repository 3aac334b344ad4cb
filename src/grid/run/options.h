// What a run is to do.
#pragma once

#include <filesystem>

#include "grid/load/target.h"
#include "grid/workload/query.h"

namespace millrace::grid {

enum class Via : uint8_t { kNative, kHttp, kCsv, kCopy };

// One node is hurt once during the run.
struct Fault {
  std::optional<double> kill_at;
  std::optional<double> pause_at;
  std::optional<double> cut_at;
  std::optional<double> restart_after;  // Or resume, or reconnect, in seconds after the fault.
  bool wipe = false;                    // It comes back with an empty disk.
  int node = 1;
};

// The cluster to start, unless there is one already.
struct SiteOptions {
  std::vector<Address> cluster;
  NetworkOptions network;

  int nodes = 6;
  int base_port = 27400;
  std::filesystem::path data = "/var/tmp";  // The run makes its own directory in here.
  bool keep = false;
  std::optional<int> server_cores;  // Zero pins nothing.
  std::vector<std::string> node_arguments;
  std::optional<size_t> node_to_cut;
  bool accepts_gzip = false;  // Whether subscribers do.
};

struct View {
  std::string name;
  Query query;
};

struct RunOptions {
  WorkloadOptions workload;
  PaceOptions pace;
  Fault fault;
  std::string table = "readings";
  std::string table_options;
  std::string lake;  // A location to publish the table to, if any.
  Via via = Via::kNative;
  int subscribers = 400;
  int analysts = 1;
  int64_t sample_every = 1;
  int check_views = 1;          // One view in this many is computed again.
  bool merges_history = false;  // The hub's, before the load.
  std::optional<double> pause_merges_at;
  int pause_merges_seconds = 300;
  // One more feed opens, sends nothing, and closes.
  std::optional<double> hold_at;
  double hold_seconds = 60;
  // The first `resend_event_seconds` of the workload are sent again.
  std::optional<double> resend_at;
  int resend_event_seconds = 60;

  // This process sends every `shares`th feed and has every `shares`th subscriber. Share 0 sets the table up,
  // and measures the servers.
  int share = 0;
  int shares = 1;
  // When the workload's beginning is due, by the wall clock. By default, as soon as all is ready.
  std::optional<Timestamp> start_at;

  // For the demo: nothing is kept for a check, and nodes that are killed from outside are started again.
  bool endless = false;
  bool revives_nodes = false;
};

}  // namespace millrace::grid
