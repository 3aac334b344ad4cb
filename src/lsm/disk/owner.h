// What passes between a tree and the replica that owns it.
#pragma once

#include <functional>
#include <string>

#include "base/disk.h"
#include "base/network.h"
#include "base/task.h"
#include "lsm/rows/shape.h"

namespace millrace::lsm {

// A tree's durable state, for another replica to install.
struct Export {
  Position position = 0;  // The log is needed after this.
  Bytes meta;
  std::vector<std::shared_ptr<File>> files;  // Immutable, and readable on any thread for as long as held.
  std::vector<std::string> names;            // One for each file, without slashes. The same on every replica.
};

// Called from the loop, never inside a call to the tree, when stored data fails a check. The owner should
// stop answering from this replica, and install() a peer's export.
using OnDamage = std::function<void(const Error&)>;

// The node that leads the partition, if that is known and is not this one.
using Source = std::function<std::optional<Address>()>;

// Reads the rows of some entries back from the log, from the first position on and at most through the
// second. It may give none, and is then asked again. Throws kDamaged.
using Reread = std::function<Task<std::vector<std::pair<Position, Bytes>>>(Position, Position)>;

}  // namespace millrace::lsm
