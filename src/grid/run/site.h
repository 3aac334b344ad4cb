// The cluster under test: one that the run starts and removes, or one that it is pointed at.
#pragma once

#include "grid/local_cluster.h"
#include "grid/run/options.h"

namespace millrace::grid {

// The nodes' metrics, summed. A node that restarts or does not answer keeps what it had counted.
class MetricsReader {
 public:
  using Values = std::map<std::string, double, std::less<>>;

  explicit MetricsReader(const HttpAccess& http) : http_(http), nodes_(http.nodes.size()) {}

  Values read();
  int64_t peak_rss_bytes() const { return peak_rss_bytes_; }

 private:
  struct Node {
    Values before_restarts;
    Values last;
  };

  void read_node(size_t node);

  HttpAccess http_;
  std::vector<Node> nodes_;
  int64_t peak_rss_bytes_ = 0;
};

class Site {
 public:
  // If there are cores to spare, the servers get some and this thread, with those that it starts, the rest.
  explicit Site(const SiteOptions& options);
  ~Site();

  const Cluster& cluster() const { return cluster_; }
  // Null if the cluster is not ours.
  LocalCluster* local() { return local_.get(); }
  int server_cores() const { return server_cores_; }

  // These two may be called from any thread.
  Usage usage();
  MetricsReader::Values metrics();

  void wipe(size_t node);
  // Of all nodes' directories, logs included. Zero if the cluster is not ours.
  int64_t disk_bytes() const;
  void require_disk_space() const;
  // Ends a cluster that is ours, and lets this thread use its cores.
  void shut_down();

 private:
  void find_cluster(const SiteOptions& options);
  void start_cluster(const SiteOptions& options);
  std::optional<cpu_set_t> split_cores(std::optional<int> wanted);

  Cluster cluster_;
  std::filesystem::path directory_;
  bool keep_;
  cpu_set_t all_cores_{};
  int server_cores_ = 0;
  std::unique_ptr<LocalCluster> local_;
  std::mutex metrics_mutex_;
  std::optional<MetricsReader> metrics_;
};

}  // namespace millrace::grid
