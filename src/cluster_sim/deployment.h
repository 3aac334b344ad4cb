// The nodes of a simulated cluster, each running the real Node.
#pragma once

#include "backup/store/memory_store.h"
#include "cluster_sim/destinations.h"
#include "cluster_sim/lake_store.h"
#include "cluster_sim/scenario.h"
#include "node/node.h"

namespace millrace::simulation {

using Counters = std::map<std::string, int64_t>;

class Deployment {
 public:
  // Starts the nodes, empty.
  Deployment(sim::World& world, const Scenario& scenario);

  size_t size() const { return nodes_.size(); }
  const std::vector<Address>& addresses() const { return addresses_; }
  sim::Machine& machine(size_t index) const { return world_.machine(addresses_[index]); }
  // Null while its process is not running.
  node::Node* node(size_t index) const { return machine(index).running() ? nodes_[index].node : nullptr; }
  // Runs a client's task inside the node's process, so that it stops and ends with that.
  void spawn(size_t index, std::move_only_function<Task<>()> make);

  // Starts a further node, empty.
  void add_node();
  // By node. Any further nodes have none.
  void set_handicaps(std::span<const Handicap> handicaps);
  void start(size_t index);
  void pause(size_t index);
  void resume(size_t index);
  bool paused(size_t index) const { return nodes_[index].paused; }
  // Rises with each start.
  uint64_t run(size_t index) const { return nodes_[index].run; }

  // The newest that a node has been seen to have, and `readings` as that defines it.
  std::shared_ptr<const catalog::State> newest_catalog();
  partition::TablePtr table() { return catalog::find(newest_catalog()->tables, Scenario::kTable); }
  std::optional<size_t> leader_of(consensus::GroupId group) const;
  std::optional<size_t> index_of(const Address& address) const;
  // Whether all nodes but one have been down ever since `since`.
  bool was_down_to_one(Duration since) const;
  void note_ended_processes();
  // Empty once every node is ready and every replica is at work. Otherwise, what is not.
  std::string trouble() const;
  // Empty unless a file that a node relies on is damaged. Otherwise, which.
  std::string damage() const;
  // Throws if a log has outgrown its limit.
  void check_log_sizes();
  void note_old_disk(size_t index) { given_old_disks_.insert(index); }
  // Throws if a replica has found that its leader lacks entries which were committed.
  void check_agreement() const;
  // Throws if a group has a voter that the catalog has let go, which would not come back from an empty disk.
  void check_voters();
  // Summed over all processes, past and present.
  Counters counters() const;

  // Where backups go. Every other node can reach it.
  backup::MemoryStore::Objects objects{[this] { return world_.wall_time(); }};
  Destinations destinations;
  LakeStore lake_store;

 private:
  struct Slot {
    node::Node* node = nullptr;
    TaskScope* clients = nullptr;
    uint64_t run = 0;
    bool paused = false;
    std::optional<Duration> down_since;
    uint64_t table_bytes_seen = 0;  // What this process had logged for tables at the last check.
    bool log_was_measured = false;
  };
  // Since a log was found full.
  struct Overflow {
    uint64_t changes_before = 0;
    uint64_t start_bytes = 0;
    uint64_t table_bytes = 0;
  };

  // The changes that even a full log takes: those of the catalog, of leaders and of members.
  uint64_t count_essential_changes();

  sim::World& world_;
  const Scenario& scenario_;
  std::vector<Address> addresses_;
  std::vector<Slot> nodes_;
  std::vector<Metrics*> metrics_;
  std::map<size_t, Overflow> overflows_;     // By node.
  std::map<size_t, uint64_t> largest_logs_;  // Likewise, over all its runs.
  std::set<size_t> given_old_disks_;
  std::shared_ptr<const catalog::State> newest_catalog_ = std::make_shared<catalog::State>();
};

}  // namespace millrace::simulation
