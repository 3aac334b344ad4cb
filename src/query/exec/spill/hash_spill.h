// What a stage that gathers rows by key does when memory runs short: it writes its input to disk, divided
// by key, and in the end runs a new stage like itself over each part. That may overflow in turn.
#pragma once

#include <array>

#include "column/builder.h"
#include "query/exec/core/split.h"
#include "query/exec/core/stage.h"

namespace millrace::query {

class Overflow {
 public:
  static constexpr size_t kParts = 16;
  // Gives the stage for a part, or null to skip it.
  using MakeStage = std::function<std::unique_ptr<Stage>(size_t part, bool is_empty)>;

  // Whether a stage that holds this much should overflow.
  static bool is_due(const Room& room, size_t bytes) {
    return room.depth < kDepthMax && room.memory->is_crowded_by(bytes);
  }

  Overflow(Room room, std::span<const Type> types, std::span<const Expr> keys);

  Split split() const { return {kParts, room_.depth + 1}; }
  Room room_below() const { return {room_.memory, room_.depth + 1}; }

  void add(const Batch& rows);
  void add(size_t part, const Batch& rows);

  // After the last add(), either of these. replay() works like Stage::pull().
  Pages take(size_t part);
  std::optional<Chunk> replay(const MakeStage& make);

  size_t memory_bytes() const { return unsplit_.memory_bytes() + (stage_ ? stage_->memory_bytes() : 0); }

 private:
  // What is still too large in 65,536 parts has few keys, and dividing it further cannot help.
  static constexpr uint32_t kDepthMax = 4;

  void flush();

  Room room_;
  std::vector<Type> types_;
  expr::Projection keys_;
  BatchBuilder unsplit_;
  std::array<Pages, kParts> parts_;

  size_t next_part_ = 0;
  std::unique_ptr<Stage> stage_;
  Pages unread_;  // The next is at the back.
  bool stage_finished_ = false;
};

}  // namespace millrace::query
