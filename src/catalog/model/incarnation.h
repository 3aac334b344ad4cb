// How a cluster passes from one incarnation to the next, and what nodes of different ones do when they meet.
// docs/internals/replication.md has the rule.
#pragma once

#include "base/rpc.h"
#include "catalog/model/state.h"

namespace millrace::catalog {

Rpc::ClusterTag tag_of(uint64_t cluster, std::span<const Incarnation> incarnations);
inline Rpc::ClusterTag tag_of(const State& state) { return tag_of(state.cluster, state.incarnations); }
// Of the cluster as `init` made it, and then of each incarnation.
std::vector<Rpc::ClusterTag> tags_of(uint64_t cluster, std::span<const Incarnation> incarnations);

bool is_same(std::span<const Incarnation> a, std::span<const Incarnation> b);
// Whether `later` came from `earlier` by one recovery or more.
bool precedes(std::span<const Incarnation> earlier, std::span<const Incarnation> later);

// All that one `recover` decides. Every survivor stores it before any acts on it.
struct RecoveryPlan {
  struct Group {
    partition::Replicas voters;  // As in consensus::Rescue.
    bool has_log = true;         // False if it goes on from files, or from nothing.

    bool operator==(const Group&) const = default;
  };

  uint64_t cluster = 0;
  Incarnations incarnations;  // The last is the one that it begins.
  std::set<Address> given_up;
  consensus::Term term = 0;  // As in consensus::Rescue.
  std::map<consensus::GroupId, Group> groups;

  bool operator==(const RecoveryPlan&) const = default;
};

// Why a node takes no part in its cluster. Only `recover` or `--rejoin` ends that.
struct Stop {
  std::string reason;                  // For people.
  bool is_shared = false;              // It holds for every node of the incarnation.
  consensus::Term left_behind_in = 0;  // See the function of that name.

  bool operator==(const Stop&) const = default;
};

// What a node tells one of another incarnation.
struct Side {
  Address node;
  uint64_t cluster = 0;
  Incarnations incarnations;
  uint64_t catalog_version = 0;
  std::set<Address> nodes;  // In that catalog.
  std::optional<Stop> stop;
};

// Whether the node of `own` must stop, now that it knows of `other`.
std::optional<Stop> stop_on_meeting(const Side& own, const Side& other);

}  // namespace millrace::catalog
