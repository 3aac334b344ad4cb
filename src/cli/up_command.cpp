#include <fmt/ranges.h>

#include "catalog/replication/identity.h"
#include "cli/client.h"
#include "cli/command.h"
#include "cli/node_memory.h"
#include "grid/local_cluster.h"
#include "runtime/endpoint.h"

namespace millrace::cli {
namespace {

// A node that ends is reported and left down, since killing one is a good way to try the cluster out.
Task<> report_deaths(Runtime& runtime, grid::LocalCluster& cluster) {
  for (size_t running = cluster.addresses().size(); running > 0; co_await sleep(runtime, 250ms)) {
    for (const size_t node : cluster.reap()) {
      --running;
      fmt::print(stderr, "Node {} has ended. Its log ends with:\n{}", cluster.addresses()[node],
                 cluster.last_words(node));
    }
  }
  throw Error(sqlstate::kUnavailable, "all of the nodes have ended");
}

// A node's name is its address, so a cluster keeps the ports that it was formed on.
void check_same_ports(const grid::LocalCluster::Options& options) {
  const std::filesystem::path first = options.directory / "node1";
  if (!std::filesystem::exists(first)) return;
  SystemRuntime runtime({.data_directory = first});
  const std::optional<catalog::Identity> identity = catalog::Identity::read(runtime.disk());
  const int port = identity ? or_throw(parse_address(identity->node)).port : options.base_port;
  if (port == options.base_port) return;
  throw Error(
      sqlstate::kInvalidParameter,
      "the cluster in {} runs only with --base-port {}. To have its data on other ports, restore a backup",
      options.directory.native(), port);
}

int up(grid::LocalCluster::Options options, const LocalMemory& memory) {
  options.node_arguments = memory.node_arguments(options.nodes);
  // Otherwise a cluster that has these ports would be taken for the new one.
  if (const int free = grid::LocalCluster::free_base_port(options.base_port, options.nodes);
      free != options.base_port) {
    throw Error(sqlstate::kIo,
                "ports from {} on are in use, perhaps by another `millrace up`; for a new cluster, try "
                "another --data and --base-port {}",
                options.base_port, free);
  }
  check_same_ports(options);
  grid::LocalCluster cluster(options);
  SystemRuntime runtime;
  runtime.on_interrupt([&] { runtime.stop(); });

  const Address& first = cluster.addresses().front();
  fmt::print(
      "A cluster of {} nodes is up, with its data and logs in {}.\n\n"
      "  psql -h 127.0.0.1 -p {} millrace\n"
      "  http://{}/\n"
      "  export MILLRACE_CLUSTER={}\n\n"
      "Ctrl-C stops it.\n",
      options.nodes, options.directory.native(), parse_address(grid::sql_address(first))->port,
      grid::http_address(first), fmt::join(cluster.addresses(), ","));
  std::fflush(stdout);

  try {
    runtime.run(report_deaths(runtime, cluster));
  } catch (const Error& error) {
    if (!error.is(sqlstate::kCancelled)) throw;
  }
  return EXIT_SUCCESS;
}

Command::Action define(CLI::App& app) {
  const auto options = std::make_shared<grid::LocalCluster::Options>("millrace-data");
  app.add_option("--nodes", options->nodes, "How many")->check(CLI::Range(3, 1000))->capture_default_str();
  app.add_option("--data", options->directory, "Where they keep their data and logs")->capture_default_str();
  app.add_option("--base-port", options->base_port,
                 "The first node's --listen port; SQL is at +32 and HTTP at +80")
      ->check(CLI::Range(1, 60000))
      ->capture_default_str();
  const auto memory = std::make_shared<LocalMemory>();
  memory->add_to(app);
  return [options, memory] { return up(*options, *memory); };
}

const Command kCommand("up", "Start, or restart, a cluster on this machine", define);

}  // namespace
}  // namespace millrace::cli
