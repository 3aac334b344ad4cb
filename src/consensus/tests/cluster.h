// Simulated nodes that each run a Host and a Ledger for every group, whether or not they are its members. The
// Cluster stands in for the catalog.
#pragma once

#include <set>

#include "consensus/tests/ledger.h"
#include "sim_runtime/world.h"

namespace millrace::consensus {

struct ClusterOptions {
  uint64_t seed = 1;
  size_t nodes = 3;  // The first three found every group.
  uint32_t groups = 1;
  bool knows_founders = true;  // Their lineages.
  HostOptions host{.log_bytes_max = 256 << 10, .segment_bytes = 32 << 10};
  bool allocates_ahead = true;  // Turn it off for disks that are smaller than what a node would allocate.
};

class Cluster {
 public:
  explicit Cluster(ClusterOptions options = {});

  static Address address(size_t node) { return fmt::format("n{}:1", node); }
  sim::Machine& machine(size_t node) { return world.machine(address(node)); }
  bool up(size_t node) { return machine(node).running() && hosts_[node] != nullptr; }
  Host& host(size_t node) { return *hosts_[node]; }
  Ledger& ledger(size_t node, uint32_t group = 0) { return *ledgers_[node][group]; }
  Group& group(size_t node, uint32_t group = 0) { return ledger(node, group).group(); }
  History& history(uint32_t group = 0) { return histories_[group]; }
  int64_t metric(size_t node, std::string_view name) { return machine(node).runtime().metrics()[name]; }
  // Summed over all processes, past and present.
  std::map<std::string, int64_t> metrics() const;

  // Starts the node, or restarts it.
  void start(size_t node);
  void set_voters(uint32_t group, const std::vector<size_t>& nodes);
  const std::vector<size_t>& voters(uint32_t group) const { return placements_[group].voters; }
  // Records a floor, if the group's leader has just the voters that it should. No node is told.
  bool lay_floor(uint32_t group = 0);
  // Tells a node of the group's voters and floor. It drops its replica if that is no longer wanted.
  void inform(size_t node, uint32_t group = 0);
  // Sets the voters, waits for the move, and informs the nodes that are up.
  bool move(const std::vector<size_t>& nodes, uint32_t group = 0);

  // Gives the group a rescue with these voters, on every node that is up.
  void rescue(const std::vector<size_t>& voters, uint32_t group = 0);
  // Restarts the node on an empty disk that is younger than every group.
  void replace_disk(size_t node);

  // The leader with the highest term.
  std::optional<size_t> leader(uint32_t group = 0);
  // Runs until a leader has committed the command. False if none did within `limit`.
  bool write(const std::string& command, uint32_t group = 0, Duration limit = 10s);
  // Runs until every voter of every group is at work and has applied the whole history.
  bool converge(Duration limit = 30s);
  std::string describe();

  sim::World world;

 private:
  struct Placement {
    std::vector<size_t> voters;
    EntryId floor;
    std::set<size_t> holders;  // The voters since the floor was laid.
  };

  void start_host(size_t node);
  void open_ledgers(size_t node);
  bool converged();

  ClusterOptions options_;
  std::map<uint32_t, History> histories_;
  std::vector<Host*> hosts_;
  std::vector<std::vector<Ledger*>> ledgers_;
  std::vector<Placement> placements_;
  Lineages first_lineages_;
  std::set<size_t> with_new_disks_;
  std::vector<Metrics*> metrics_;
};

}  // namespace millrace::consensus
