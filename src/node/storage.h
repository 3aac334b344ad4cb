// The half of a node that holds data: its log, its catalog and its partitions.
#pragma once

#include "catalog/access/gate.h"
#include "catalog/replication/replicated_service.h"
#include "feed/client.h"
#include "feed/relay.h"
#include "node/protocol.h"
#include "partition/host/host.h"
#include "window/definition/tuning.h"

namespace millrace::node {

struct Options {
  catalog::ServiceOptions catalog;
  consensus::HostOptions log;
  lsm::Tuning trees;
  partition::ChangeLogTuning change_logs;
  window::Tuning views;
  size_t flat_nodes_max = partition::Branches::kFlatNodesMax;

  // No file then goes longer than `period` without being checked or replaced.
  void scrub_every(Duration period) {
    trees.scrub_every = period;
    log.file_age_max = std::min(log.file_age_max, period);
  }
};

// Opens and deletes replicas as the catalog says. It starts from the catalog on its own disk, so it needs no
// other node to do so.
class Storage {
 public:
  // Blocks while it reads the disk. Throws Error if that fails, or has a newer format.
  Storage(Runtime& runtime, const Options& options);

  // Whether the node belongs to a cluster.
  bool ready() const { return catalog.state()->cluster != 0; }
  // While there are any, stopping another node may stop their groups.
  size_t replicas_unable_to_vote() const;

  Rpc rpc;
  consensus::Host groups;
  catalog::ReplicatedService catalog;
  lsm::Scheduler scheduler;
  partition::Router router;
  partition::Host partitions;
  feed::Client feeds;

 private:
  void follow(const catalog::State& state);
  Inspect::Reply inspect() const;
  Task<> keep_reporting_sizes();

  catalog::Gate gate_;
  feed::Relay relay_{router};
  std::shared_ptr<void> answering_clocks_ = feeds.answer_clocks();
  std::map<partition::TableId, partition::TablePtr> tables_;
  // Those that the process had by the time that the catalog knew it, in order.
  std::optional<std::vector<consensus::GroupId>> first_groups_;
  bool strays_dropped_ = false;
  std::shared_ptr<void> serving_;
  std::shared_ptr<void> serving_pauses_;
  TaskScope tasks_;
};

}  // namespace millrace::node
