// The catalog as a real node has it.
#pragma once

#include <list>

#include "base/semaphore.h"
#include "catalog/access/fence.h"
#include "catalog/access/tombstones.h"
#include "catalog/balance/rebalancer.h"
#include "catalog/replication/incarnation_tracker.h"
#include "catalog/replication/parcels.h"
#include "catalog/replication/receipts.h"
#include "catalog/replication/replica.h"
#include "catalog/replication/stale_requests.h"
#include "partition/routing/router.h"

namespace millrace::catalog {

struct ServiceOptions {
  NodeDef self;
  std::vector<Address> join;
  bool secured = false;
  Duration replace_after = 5min;     // Of silence, after which a node's replicas are made anew elsewhere.
  uint64_t slack_bytes = 256 << 20;  // A smaller difference between two nodes moves no replica.
};

// An empty node waits to be made a founder, and meanwhile asks the `join` addresses for a cluster. A member
// consults the catalog's leader at a steady pace, which both shows that it is alive and repairs missed
// updates.
class ReplicatedService final : public Service {
 public:
  // Called with each new state before anything else can see it, and with state() already showing it.
  using Observer = std::function<void(const State&)>;

  ReplicatedService(Rpc& rpc, consensus::Host& groups, ServiceOptions options, CatalogReplica::Rules rules);
  // Calls `observer` with the state on disk, and begins to follow the cluster.
  void start(Observer observer);

  StatePtr state() const override { return state_; }
  Signal& changes() override { return changes_; }
  Task<Result<>> change(Change change) override {
    return change_for_request(std::move(change), Instant::max());
  }
  Task<Result<>> change_for_request(Change change, Instant asked_at) override {
    return make(std::move(change), std::nullopt, asked_at);
  }
  Task<Result<>> change_unless_overtaken(Change change, uint64_t version, Instant asked_at) override {
    return make(std::move(change), version, asked_at);
  }
  Task<Result<>> await_removal_of(Name name) override { return tombstones_.await_named({std::move(name)}); }
  Task<Result<>> sync() override;
  Task<> sync_if_out_of_touch() override;
  Task<Result<>> confirm_rights(std::span<const uint32_t> relations) override {
    return lease_.hold(relations);
  }
  Task<Result<>> confirm_login(std::string user) override { return lease_.hold_for_login(std::move(user)); }
  Task<Result<>> confirm_definitions(std::span<const uint32_t> relations) override {
    return lease_.take_anew(relations);
  }

  // `wrapper` is given the task that makes each operator's change, and must run it. A later one wraps the
  // earlier ones.
  using CommandWrapper = std::function<Task<>(const Caller&, const Administer&, Task<>)>;
  void wrap_commands(CommandWrapper wrapper) {
    wrap_command_ = [inner = std::move(wrap_command_), outer = std::move(wrapper)](
                        const Caller& caller, const Administer& request, Task<> change) {
      return outer(caller, request, inner(caller, request, std::move(change)));
    };
  }

  // Call about once a minute, with the partitions that this node leads.
  void report_sizes(GroupBytes bytes);
  void report_load(const Load& load);

  Task<> introduce_self() override;
  // Whether that has succeeded. A group that is founded before then may not recognise this node.
  bool is_introduced() const { return is_introduced_; }
  // Whether state() has been confirmed by the catalog's leader at some time since this process began.
  bool has_synced() const { return has_synced_; }
  // Whether answers may count that this node has given, or would after a restart, without the catalog's
  // floors.
  bool is_doubted() const { return !has_synced_ || copy_.is_unsaved() || runtime_.now() < doubted_until_; }
  // Whether this node leads the catalog, and may yet move a replica.
  bool has_moves_ahead() const;
  // Whether the node has yet to finish its part of a recovery.
  bool is_recovering() const { return tracker_.is_recovering(); }
  // Why the node takes no part in its cluster, if it does not.
  const std::optional<Stop>& stop() const { return tracker_.stop(); }
  // Throws that, as kUnavailable.
  void check_running() const;
  // Null unless this node keeps a replica of the catalog.
  consensus::Group* group() const { return keeper_ ? &keeper_->group() : nullptr; }

 private:
  bool note_new_shards(const State& next);
  Task<> log_new_shards(StatePtr next);
  void publish(StatePtr state);
  void hear(const Announcement& announcement);
  Task<> keep_in_touch();
  Task<> keep_asking_silent_nodes();
  Task<> compare_copies(Address node);
  Task<> announce_self();
  Task<> log_plan();
  Task<Result<>> make(Change change, std::optional<uint64_t> judged_at, Instant asked_at);
  Task<Result<>> propose(Proposal proposal, Instant asked_at);
  Task<> run_syncs();
  Task<Result<>> consult(std::optional<Proposal> proposal, Duration patience,
                         Instant asked_at = Instant::max());
  Address next_to_ask();
  Task<Result<Consult::Reply>> ask(Address node, std::optional<Proposal> proposal, Duration timeout);
  Task<> fetch_update(Address node, uint64_t version);

  Task<Consult::Reply> answer(Consult request);
  Task<Result<std::optional<Error>>> decide(Consult request);
  Task<> propose_drop(Proposal proposal, Address origin, Future<CatalogReplica::Verdict> verdict);
  Task<bool> answer(AwaitDrops request);
  Task<Parcel> answer(OfferUpdate request);
  Task<std::monostate> answer(AwaitVersion request);
  Task<State> describe(Caller caller, Describe request);
  Task<> administer(Administer request);
  Task<CheckMembers::Reply> answer(CheckMembers request);
  Task<Inquire::Reply> answer(Inquire request);
  Task<std::monostate> answer(Found request);
  template <class Request>
  void serve();
  bool is_empty() const;

  Rpc& rpc_;
  Runtime& runtime_;
  consensus::Host& groups_;
  ServiceOptions options_;
  CatalogReplica::Rules rules_;
  Observer observer_;
  CommandWrapper wrap_command_ = [](const Caller&, const Administer&, Task<> change) { return change; };
  StatePtr state_;
  Signal changes_;
  Copy copy_;
  IncarnationTracker tracker_;
  Parcels parcels_{rpc_};
  Semaphore fetching_{runtime_, 1};
  Instant fetching_until_;  // Unless another piece of an update comes first.
  Announcer announcer_;
  partition::Router router_{rpc_, [this](partition::TableId id) { return find(state_->tables, id); }};
  std::unique_ptr<CatalogReplica> keeper_;
  std::optional<Rebalancer> rebalancer_;
  consensus::Term rebalancer_term_ = 0;
  std::list<std::vector<partition::TablePtr>> drops_;  // From the collection of receipts to the verdict.
  Signal drop_ended_{runtime_};

  // The transactions that this node is proposing, and whether one of them must be alone.
  size_t proposing_ = 0;
  bool proposes_alone_ = false;
  Signal proposal_ended_{runtime_};

  VersionHistory versions_;
  const uint64_t run_;
  Instant founding_until_;
  Instant in_touch_until_;
  Address leader_;          // A guess.
  LeaderTime leader_time_;  // The last that was heard, and when.
  Instant leader_time_heard_at_;
  size_t guesses_ = 0;
  uint64_t first_version_ = 0;  // That this process began with.
  Instant doubted_until_;
  bool has_synced_ = false;
  bool is_introduced_ = false;
  bool is_down_ = false;
  bool was_member_ = false;
  bool syncing_ = false;
  std::vector<Future<Result<>>> sync_waiters_;

  Lease lease_{router_, *this};
  Tombstones tombstones_{router_, *this, lease_};
  std::vector<std::shared_ptr<void>> handlers_;
  TaskScope tasks_;
};

}  // namespace millrace::catalog
