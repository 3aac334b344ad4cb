// What `millrace status` asks of each node.
#pragma once

#include "base/access.h"
#include "consensus/group.h"

namespace millrace::node {

struct Inspect {
  struct Reply {
    uint64_t catalog_version = 0;
    uint64_t memory_bytes = 0;  // Counted against its budget.
    uint64_t free_disk_bytes = 0;
    bool doubted = false;          // What it answered by an older catalog may still count.
    bool has_moves_ahead = false;  // From the catalog's leader.
    std::map<consensus::GroupId, consensus::GroupStatus> replicas;
    bool is_recovering = false;
    std::optional<std::string> stopped;  // Why.
  };

  static constexpr std::string_view kName = "node.inspect";

  Permission permission() const { return {.needs_confirmation = true}; }
};

}  // namespace millrace::node
