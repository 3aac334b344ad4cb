// Finding partitions' leaders, from a node or a client.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "base/actor.h"
#include "base/rpc.h"
#include "partition/routing/branches.h"
#include "partition/routing/write_id.h"

namespace millrace::partition {

// The nodes that hold a partition, by one version of its table.
struct Whereabouts {
  uint64_t table_version = 0;
  Replicas holders;
};

// A node's answer for a partition that it cannot serve now.
struct Redirect {
  PartitionId partition;
  Address leader;           // Empty if it knows of none.
  Whereabouts whereabouts;  // For a caller that has not seen the last move.
};

using Redirects = std::vector<Redirect>;

// Guesses each partition's leader, and learns from wrong guesses. It needs no catalog quorum.
class Router {
 public:
  // Gives the newest known definition, or null for a table that does not exist.
  using Lookup = std::function<TablePtr(TableId)>;

  // Brings those definitions up to date if it can, and says whether the catalog confirmed them.
  using Refresh = std::function<Task<bool>()>;

  // All of the cluster's, for a way around links that are cut.
  using Nodes = std::function<std::vector<Address>()>;

  Router(Rpc& rpc, Lookup lookup, Refresh refresh = {}, Nodes nodes = {})
      : rpc_(rpc), lookup_(std::move(lookup)), refresh_(std::move(refresh)), nodes_(std::move(nodes)) {}

  Rpc& rpc() const { return rpc_; }
  Runtime& runtime() const { return rpc_.runtime(); }

  // Throws if the table has been dropped.
  TablePtr table(TableId id) const;
  Task<bool> refresh() const { co_return refresh_&& co_await refresh_(); }

  // Valid until the next call for the same table.
  const Branches& branches(const TableDef& table);
  // Before the first of those calls. Tests lower it, so that a few nodes take the paths of many.
  void set_flat_nodes_max(size_t count) { flat_nodes_max_ = count; }

  const Address& leader(const TableDef& table, PartitionId partition);
  // False while all of its replicas are suspected, and there is no detour.
  bool reaches(const TableDef& table, PartitionId partition) {
    return rpc_.can_reach(leader(table, partition));
  }
  // Notes that `asked` did not serve a partition.
  void redirect(const TableDef& table, const Address& asked, const Redirect& redirect);
  // For a call to `asked` that is slow. If that node seems silent, asks the replica that would take its place
  // whether it has lost it too, and if so fails the call at once. Otherwise each process in a chain would
  // take its own second to find out, and only then open a link to the successor.
  void inquire_after(const TableDef& table, const Address& asked, PartitionId partition);

  // Notes how an attempt at a partition has ended. Returns since when all attempts have failed.
  Instant note_failure(TableId table, PartitionId partition);
  void note_success(TableId table, PartitionId partition) { outages_.erase({table, partition}); }

  // For a request that nobody waits for. It ends with the router.
  void spawn(Task<> request) { inquiries_.spawn(std::move(request)); }

  // For a new write. Give it back when that has ended.
  WriteId take_write_id();
  void give_back(WriteId id) { free_lanes_.push_back(id); }

  // By a table's name and an author: until when the audit log has a row for corrections. See CorrectionWatch.
  using Announced = std::map<std::tuple<std::string, audit::Actor, std::string>, Instant, std::less<>>;
  Announced& announced_corrections() { return announced_corrections_; }

 private:
  struct Outage {
    Instant began;
    Instant last_seen;
  };

  struct Guess {
    Address leader;
    // Without a hint, replicas take turns. Hints leave the turn alone, or a wrong one could keep leading back
    // to the same two.
    size_t turn = 0;
    Whereabouts told;  // The newest that a node has sent.
  };

  Guess& guess(const TableDef& table, PartitionId partition);
  void try_next_replica(Guess& guess, const TableDef& table, PartitionId partition);
  Task<> inquire(Address node, Address witness);
  void seek_detours(const TableDef& table, const Replicas& replicas);
  Task<> seek_detour(Address node, Address via);

  Rpc& rpc_;
  Lookup lookup_;
  Refresh refresh_;
  Nodes nodes_;
  Announced announced_corrections_;
  std::map<TableId, std::vector<Guess>> guesses_;  // By partition, then the clock's and the shards'.
  std::map<TableId, Branches> branches_;
  size_t flat_nodes_max_ = Branches::kFlatNodesMax;
  std::vector<WriteId> free_lanes_;
  std::map<std::pair<TableId, PartitionId>, Outage> outages_;
  Instant outages_swept_at_;
  std::set<Address> inquired_after_;
  std::set<Address> sought_;  // Those to which a detour is being sought.
  TaskScope inquiries_;
};

// Asks one node for some partitions. It either uses the node's answer and returns the partitions that the
// answer leaves out, or uses nothing and fails.
using Attempt = std::function<Task<Result<Redirects>>(Address node, std::vector<PartitionId> partitions)>;

// Has each of `partitions` served exactly once, by its leader, with one attempt per node side by side.
// Partitions that are redirected, or whose attempt fails with kUnavailable, are tried again until `patience`
// has passed since the call; any other error is thrown, and cancels the other attempts. Returns the
// partitions that were never served, in order. The time since `waiting_since` counts too, as far as others
// found a partition unreachable in it, so a queue of callers does not wait once for each.
Task<std::vector<PartitionId>> scatter(Router& router, TableId table, std::vector<PartitionId> partitions,
                                       Duration patience, Attempt attempt,
                                       Instant waiting_since = Instant::max());

// With this a node gives up an attempt because its disk hangs and others lead now. The time that the attempt
// took costs no patience.
Error disk_hangs();

// The error for partitions that scatter() did not reach.
Error unreachable(const TableDef& table, std::span<const PartitionId> partitions);

}  // namespace millrace::partition
