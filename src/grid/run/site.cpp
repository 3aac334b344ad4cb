#include "grid/run/site.h"

#include <sys/resource.h>

#include <sstream>

#include "catalog/replication/client.h"
#include "grid/check/parallel.h"
#include "runtime/descriptor.h"
#include "runtime/system_runtime.h"
#include "runtime/witness.h"

namespace millrace::grid {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kCpuMetric = "millrace_process_cpu_micros_total";

// Each subscriber takes a few descriptors.
void allow_many_files() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
}

}  // namespace

void MetricsReader::read_node(size_t node) {
  Values values;
  try {
    std::istringstream text(HttpClient(http_, node, 1s).get("/metrics").body);
    for (std::string line; std::getline(text, line);) {
      const size_t space = line.rfind(' ');
      if (line.starts_with("millrace_"))
        values[line.substr(0, space)] = std::strtod(line.c_str() + space, nullptr);
    }
  } catch (const Error&) {
    return;
  }
  auto& [before_restarts, last] = nodes_[node];
  if (values[std::string(kCpuMetric)] < last[std::string(kCpuMetric)]) {
    for (const auto& [name, value] : last) before_restarts[name] += name.contains("_total") ? value : 0;
  }
  last = std::move(values);
}

MetricsReader::Values MetricsReader::read() {
  constexpr size_t kThreads = 16;
  in_parallel(nodes_.size(), [&](size_t node) { read_node(node); }, kThreads);
  Values sums;
  for (Node& node : nodes_) {
    for (const auto& [name, value] : node.before_restarts) sums[name] += value;
    for (const auto& [name, value] : node.last) sums[name] += value;
    peak_rss_bytes_ = std::max<int64_t>(peak_rss_bytes_, node.last["millrace_process_resident_peak_bytes"]);
  }
  return sums;
}

Site::Site(const SiteOptions& options) : keep_(options.keep) {
  allow_many_files();
  sched_getaffinity(0, sizeof(all_cores_), &all_cores_);
  try {
    options.cluster.empty() ? start_cluster(options) : find_cluster(options);
  } catch (...) {
    shut_down();
    throw;
  }
  cluster_.http.accepts_gzip = options.accepts_gzip;
  metrics_.emplace(cluster_.http);
}

Site::~Site() { shut_down(); }

void Site::find_cluster(const SiteOptions& options) {
  SystemRuntime runtime({.network = options.network});
  Rpc rpc(runtime);
  cluster_ = {.http = {.tls = options.network.tls, .credentials = options.network.credentials},
              .network = options.network};
  // Zones take turns, so that a client that moves on to the next node also leaves a zone that has failed.
  const catalog::State state = or_throw(runtime.run(catalog::fetch_state(rpc, options.cluster, 60s)));
  std::map<std::string, size_t> counts;
  std::map<std::pair<size_t, std::string>, catalog::NodeDef> by_turn;
  for (const catalog::NodeDef& node : state.nodes) by_turn[{counts[node.zone]++, node.zone}] = node;
  for (const auto& [turn, node] : by_turn) {
    cluster_.listen.push_back(node.address);
    cluster_.sql.push_back(node.sql);
    cluster_.http.nodes.push_back(node.http);
  }
}

void Site::start_cluster(const SiteOptions& options) {
  fs::create_directories(options.data);
  std::string directory = options.data / "millrace-XXXXXX";
  if (mkdtemp(directory.data()) == nullptr) throw_io_error("create", directory);
  directory_ = directory;
  require_disk_space();
  local_ = std::make_unique<LocalCluster>(
      LocalCluster::Options{.directory = directory_,
                            .nodes = options.nodes,
                            .base_port = LocalCluster::free_base_port(options.base_port, options.nodes),
                            .node_arguments = options.node_arguments,
                            .cores = split_cores(options.server_cores),
                            .node_to_cut = options.node_to_cut});
  cluster_.listen = local_->addresses();
  for (size_t node = 0; node < cluster_.listen.size(); ++node) {
    cluster_.sql.push_back(local_->route_to(node, sql_address));
    cluster_.http.nodes.push_back(local_->route_to(node, http_address));
  }
}

std::optional<cpu_set_t> Site::split_cores(std::optional<int> wanted) {
  constexpr int kCoresWorthSplitting = 16;
  const int cores = CPU_COUNT(&all_cores_);
  server_cores_ = wanted.value_or(cores >= kCoresWorthSplitting ? cores / 2 : 0);
  if (server_cores_ == 0) return std::nullopt;
  if (server_cores_ >= cores) {
    throw Error(sqlstate::kInvalidParameter, "--server-cores must leave the load one of the {} cores", cores);
  }
  cpu_set_t servers{};
  cpu_set_t load{};
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    cpu_set_t* side = CPU_COUNT(&servers) < server_cores_ ? &servers : &load;
    if (CPU_ISSET(core, &all_cores_)) CPU_SET(core, side);
  }
  sched_setaffinity(0, sizeof(load), &load);
  return servers;
}

MetricsReader::Values Site::metrics() {
  const std::scoped_lock lock(metrics_mutex_);
  return metrics_->read();
}

Usage Site::usage() {
  if (local_) return local_->usage();
  const std::scoped_lock lock(metrics_mutex_);
  MetricsReader::Values values = metrics_->read();
  return {values[std::string(kCpuMetric)] / 1e6,
          static_cast<int64_t>(values["millrace_process_resident_bytes"]), metrics_->peak_rss_bytes()};
}

void Site::wipe(size_t node) { fs::remove_all(directory_ / fmt::format("node{}", node + 1)); }

int64_t Site::disk_bytes() const {
  int64_t bytes = 0;
  std::error_code gone;  // Files come and go.
  for (fs::recursive_directory_iterator entry(directory_, gone), end; entry != end; entry.increment(gone)) {
    const uintmax_t size = entry->file_size(gone);
    if (!gone) bytes += static_cast<int64_t>(size);
  }
  return bytes;
}

void Site::require_disk_space() const {
  if (directory_.empty()) return;
  const fs::space_info space = fs::space(directory_);
  if (space.available < std::min(uintmax_t{3} << 30, space.capacity / 20)) {
    throw Error(sqlstate::kIo, "stopped, since {} has only {} MB free", directory_.string(),
                space.available / 1'000'000);
  }
}

void Site::shut_down() {
  local_.reset();
  sched_setaffinity(0, sizeof(all_cores_), &all_cores_);
  const fs::path directory = std::exchange(directory_, {});
  if (directory.empty()) return;
  if (keep_) return fmt::print(stderr, "The nodes' data and logs are kept in {}\n", directory.string());
  std::error_code ignored;
  fs::remove_all(directory, ignored);
  for (const Address& node : cluster_.listen) fs::remove(Witness::path_for(node), ignored);
}

}  // namespace millrace::grid
