// Which cluster and incarnation a data directory belongs to, and under which name.
#pragma once

#include "catalog/model/incarnation.h"

namespace millrace::catalog {

struct Identity {
  static constexpr const char* kPath = "identity";

  // Empty in a directory that has joined no cluster, or whose file is damaged. Throws Error.
  static std::optional<Identity> read(Disk& disk);
  // Throws Error.
  void write(Disk& disk) const;

  uint64_t cluster = 0;
  Address node;
  Since<6> since_6;
  partition::TableId first_table = 0;  // See consensus::Host::set_first_table().
  Incarnations incarnations;
  std::vector<RecoveryPlan> stored_plans;  // None of them has been activated here.
  // The one that began this incarnation, with the groups that this node has yet to rescue. It goes once those
  // are none, and the catalog has logged it.
  std::optional<RecoveryPlan> active_plan;
  consensus::Lineage activated_under = consensus::kNoLineage;
  std::optional<Stop> stop;

  bool operator==(const Identity&) const = default;
};

// Call it before a node starts. A directory under a name that its cluster does not know is being moved, or is
// a copy which must not disturb the original. So this throws Error unless one of the `join` addresses belongs
// to that cluster. It also throws for a directory under the name of another node of its cluster.
Task<> check_name(Runtime& runtime, std::vector<Address> join);

}  // namespace millrace::catalog
