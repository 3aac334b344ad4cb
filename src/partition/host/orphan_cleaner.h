// Deletes the files of replicas that are not open. It goes by what is on the disk, so it finds whatever a
// crash or a failing disk kept a replica from deleting itself, and it tries until that is gone.
#pragma once

#include <set>

#include "consensus/host.h"
#include "partition/table/table.h"

namespace millrace::partition {

class OrphanCleaner {
 public:
  explicit OrphanCleaner(consensus::Host& groups) : groups_(groups) {}

  // Call it once every replica that a current catalog places here is open. It sweeps all tables.
  void start();
  // Does nothing before start().
  void sweep(TableId table);

 private:
  void sweep_pending();
  void delete_strays(const std::string& directory);

  consensus::Host& groups_;
  bool started_ = false;
  std::set<std::string> pending_;  // Tables' directories.
  Timer retry_;
};

}  // namespace millrace::partition
