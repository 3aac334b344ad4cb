// The only trouble of a steady run, and the work that it may cause. A node has its processors taken for a
// while, or moves further away. That may make finals late, but being late creates no work.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Lag {
 public:
  explicit Lag(Stage& stage);

  void tick();
  // Throws if windows have been computed from the table because shards differed, or records have been
  // scanned too often.
  void check_work() const;

 private:
  void begin_spell();
  void end_spell();
  // It does not depend on the lag.
  int64_t scans_allowed() const;

  Stage& stage_;
  const Moment loaded_at_ = stage_.model.now();
  const Duration ends_at_;  // No spell lasts into the healing.
  Duration caught_up_at_;
  Duration next_at_;
  std::optional<size_t> lagging_;
  Duration distance_before_{};
};

}  // namespace millrace::simulation
