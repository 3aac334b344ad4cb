// A line of stages, driven a step at a time.
#pragma once

#include "query/exec/memory.h"
#include "query/exec/stage.h"

namespace millrace::query {

// How many steps a worker takes before it looks for more urgent work.
inline constexpr size_t kStepsPerJob = 64;

// Use it on one thread at a time.
class Pipeline {
 public:
  // The joins among `ops` have their rows, and no correlations.
  Pipeline(std::span<const Op> ops, std::vector<Type> input, const std::shared_ptr<QueryMemory>& memory);

  bool needs_input() const { return needs_input_; }
  bool ended() const { return ended_; }
  // Whether it has met so little data that a step is too short to hand to a worker.
  bool is_light() const;

  // Only if it needs input. Nothing marks the end. The work is left to step().
  void feed(std::optional<Batch> input);
  // Moves one chunk on by one stage. Returns it if it has left the last.
  std::optional<Batch> step();

 private:
  std::optional<Batch> hand_on(Chunk chunk, size_t stage);

  std::vector<std::unique_ptr<Stage>> stages_;
  std::optional<Batch> input_;
  bool input_ended_ = false;
  size_t finished_ = 0;  // The stages before this have had all their input.
  bool needs_input_ = false;
  bool ended_ = false;
  size_t weight_ = 0;
  Holding holding_;
};

}  // namespace millrace::query
