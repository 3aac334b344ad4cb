// How restatements have changed the windows that a merger has given out.
#pragma once

#include "window/results/window_version.h"

namespace millrace::window {

struct WindowChange {
  // Its rows are not here, as when a top has moved, an error has come or gone, or too many rows differ.
  bool must_be_read() const { return !after; }

  TimeRange window;
  // Both have only the groups whose rows differ. A group that has left is only in `before`.
  SharedWindowVersion before;
  SharedWindowVersion after;

  bool operator==(const WindowChange&) const = default;
};

struct RowChanges {
  // Whether they may have moves that another shard's of the same number lack.
  bool is_ahead() const { return as_of.last_move > number; }
  size_t bytes() const;  // Only on the event loop.

  // The first restatement that they cover. It is the same on every node.
  uint32_t number = 0;
  // The last that they may have a change of. Panes take in changes as they come, so it may not be done yet.
  uint32_t last = 0;
  Timestamp through;  // They change the finals through this, which must therefore be sent first.
  // By end. A window is listed again for each other version of it that was given out.
  std::vector<WindowChange> windows;
  Since<7> since_7;
  // Of all the panes that they lead to. If it is ahead, they are published even without any windows.
  AsOf as_of;
};

using SharedRowChanges = std::shared_ptr<const RowChanges>;

// One for each number, with the pieces of the shards' changes. Each shard's stay in order.
// It is ahead only if the shards do not agree, and all its windows must then be read.
// So must a window that ends by `covered_after`, since some shard does not list its part of that one.
std::vector<SharedRowChanges> joined(std::span<const std::vector<SharedRowChanges>> shards,
                                     Timestamp covered_after);
// Not for the event loop.
SharedRowChanges decoded(const View& view, const RowChanges& changes);

}  // namespace millrace::window
