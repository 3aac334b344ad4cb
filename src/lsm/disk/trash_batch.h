// Moves the directories of destroyed trees to the trash. Any number of them share its syncs, which block the
// loop. The moves are durable when it ends, and that must be before the loop goes on and empties the trash.
#pragma once

#include <set>
#include <string>

#include "base/runtime.h"

namespace millrace::lsm {

class TrashBatch {
 public:
  explicit TrashBatch(Runtime& runtime) : runtime_(runtime) {}
  TrashBatch(const TrashBatch&) = delete;
  TrashBatch& operator=(const TrashBatch&) = delete;
  ~TrashBatch();

  // Returns the directory's new path.
  std::string bury(const std::string& directory);
  // Deletes a small file, or a directory whose trees have been buried. One sync then covers all that it held.
  void remove(const std::string& path);

 private:
  Runtime& runtime_;
  std::set<std::string> parents_;  // Of those that were moved or deleted.
  bool has_trash_ = false;
};

}  // namespace millrace::lsm
