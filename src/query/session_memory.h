// What sessions keep between their statements: prepared statements, portals, cursors, savepoints and
// temporary tables.
#pragma once

#include "base/runtime.h"

namespace millrace::query {

// One session's part of a share that all of a node's sessions have together.
class SessionMemory {
 public:
  // It may be destroyed on any thread.
  using Held = std::shared_ptr<void>;
  // Statements that are only kept leave room to run them. And there is more room still for a little that a
  // session needs to go on at all, as it must to commit or to close something.
  enum class Use : uint8_t { kKeeping, kRunning, kGoingOn };

  explicit SessionMemory(Runtime& runtime)
      : budget_(runtime.memory()), bytes_of_all_(runtime.metrics()["session_bytes"]) {}

  // Whether there is room for something that only saves time.
  bool can_spare(size_t bytes) const;
  // Throws kOutOfMemory if the share is about full. A session is never refused its first few kilobytes.
  Held hold(size_t bytes, Use use);
  // For a query that rests within a batch of this size. It holds what it computed that from, too.
  Held hold_unread(size_t bytes) {
    return hold(bytes + std::min<size_t>(4 * bytes, 128 << 10), Use::kRunning);
  }

 private:
  MemoryBudget& budget_;
  Metrics::Value& bytes_of_all_;
  std::shared_ptr<std::atomic<size_t>> own_bytes_ = std::make_shared<std::atomic<size_t>>();
};

}  // namespace millrace::query
