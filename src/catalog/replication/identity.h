// Which cluster a data directory belongs to, and under which name.
#pragma once

#include "base/rpc.h"

namespace millrace::catalog {

struct Identity {
  static constexpr const char* kPath = "identity";

  // Empty in a directory that has joined no cluster, or whose file is damaged. Throws Error.
  static std::optional<Identity> read(Disk& disk);
  // Throws Error.
  void write(Disk& disk) const;

  uint64_t cluster = 0;
  Address node;

  bool operator==(const Identity&) const = default;
};

// Call it before a node starts. A directory under a name that its cluster does not know is being moved, or is
// a copy which must not disturb the original. So this throws Error unless one of the `join` addresses belongs
// to that cluster. It also throws for a directory under the name of another node of its cluster.
Task<> check_name(Runtime& runtime, std::vector<Address> join);

}  // namespace millrace::catalog
