// A node's part in recovery. It keeps the node's identity, takes and carries out the plans of `recover`, and
// stops the node once that is found to have another history than its cluster.
#pragma once

#include <mutex>

#include "catalog/replication/copy.h"
#include "catalog/replication/identity.h"
#include "consensus/host.h"

namespace millrace::catalog {

class IncarnationTracker {
 public:
  struct Listener {
    std::function<void()> on_activated;
    std::function<void(consensus::Term)> on_peer_left_behind;
  };

  // Reads the disk, so make it before any group is opened. Throws Error.
  IncarnationTracker(Rpc& rpc, consensus::Host& groups, Copy& copy, std::vector<Address> join,
                     Listener listener);
  ~IncarnationTracker();

  // Call with each state, before its replicas are opened.
  void follow(StatePtr state);

  bool has_cluster() const { return identity_.cluster != 0; }
  // They are ahead of the catalog's, until that has logged the plan.
  const Incarnations& incarnations() const { return identity_.incarnations; }
  // Null unless there is one that the catalog has yet to log.
  const RecoveryPlan* unlogged_plan() const;
  bool is_recovering() const { return identity_.active_plan.has_value(); }
  const std::optional<Stop>& stop() const { return identity_.stop; }

 private:
  // Shared with the worker that writes the file, which must not bring back an older identity.
  struct File {
    void write(Disk& disk);

    std::mutex mutex;
    Identity newest;
  };

  // Both block. The first throws Error, and then changes nothing. The second tries again later.
  void store(Identity identity);
  void store_soon(Identity identity);
  void apply_identity();
  std::map<consensus::GroupId, consensus::Rescue> rescues() const;
  void forget_finished_rescues();

  void store_plan(RecoveryPlan plan);
  bool activate(uint64_t incarnation);
  void stop_for(Stop stop);

  Side side() const;
  void learn_of(const Side& other);
  Task<> meet(Address node);
  Task<> keep_up();
  Task<> keep_file_young();

  Rpc& rpc_;
  consensus::Host& groups_;
  Copy& copy_;
  std::vector<Address> join_;
  Listener listener_;
  const bool began_without_copy_;
  StatePtr state_;
  Identity identity_;
  std::shared_ptr<File> file_ = std::make_shared<File>();
  bool is_unsaved_ = false;
  std::set<Address> meeting_;
  Signal changed_;
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

}  // namespace millrace::catalog
