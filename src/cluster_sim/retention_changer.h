// A table whose retention is shortened and lengthened in turn. It is lengthened while records are being
// deleted, and while every node is sent records that only the longer one keeps.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class RetentionChanger {
 public:
  static constexpr const char* kCreateStatement =
      "CREATE TABLE expiring (id int, ts timestamptz, PRIMARY KEY (id, ts)) "
      "WITH (event_time = 'ts', partitions = 2)";

  explicit RetentionChanger(Stage& stage) : stage_(stage) {}

  void tick();
  // After every event, since a clock can step back and forth within a tick.
  void watch() {
    if (phase_ == Phase::kLengthening) note_slowest_clock();
  }

 private:
  enum class Phase : uint8_t { kShortening, kShort, kLengthening, kLong, kChecking };

  void note_slowest_clock();
  void take_step();
  Task<> run_step(size_t at);
  Task<> note_survivors(size_t at);
  Task<bool> read_back(size_t at);
  Task<> write(size_t at, Timestamp time);
  void enter(Phase phase);

  Stage& stage_;
  Phase phase_ = Phase::kShortening;
  Duration phase_ends_at_{};
  uint64_t round_ = 0;
  // The node, and its run, on which a statement is under way. One that overtook it could undo its effect.
  std::optional<std::pair<size_t, uint64_t>> busy_;
  int32_t next_id_ = 0;
  std::map<int32_t, Timestamp> slowest_clock_during_;  // By the id of a record that is being written.
  std::set<int32_t> must_stay_;
};

}  // namespace millrace::simulation
