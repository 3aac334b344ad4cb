// Moves the directories of destroyed trees to the trash. Any number of them share its syncs, which block the
// loop. The moves are durable when it ends, and that must be before the loop goes on and empties the trash.
#pragma once

#include <set>
#include <string>

#include "base/runtime.h"

namespace millrace::lsm {

class Burial {
 public:
  explicit Burial(Runtime& runtime) : runtime_(runtime) {}
  Burial(const Burial&) = delete;
  Burial& operator=(const Burial&) = delete;
  ~Burial();

  // Returns the directory's new path.
  std::string bury(const std::string& directory);

 private:
  Runtime& runtime_;
  std::set<std::string> parents_;  // Of those that were moved.
};

}  // namespace millrace::lsm
