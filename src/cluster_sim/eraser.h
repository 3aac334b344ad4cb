// Erases meters, wholly or before a time, and now and then runs VACUUM. It repeats a call that has failed.
#pragma once

#include "cluster_sim/errands.h"

namespace millrace::simulation {

class Eraser {
 public:
  explicit Eraser(Stage& stage) : stage_(stage) {}

  void tick();
  bool finished() const { return pending_ == nullptr && calls_.are_done(); }
  // Runs VACUUM, and checks that no disk has a value of a record that was erased by then. False if the
  // cluster could not answer.
  Task<bool> check_purge(size_t at, Moment erased_by);

 private:
  bool may_cut(const Erasure& erasure, const ViewSpec& view) const;
  bool reaches_expired_total(const Erasure& erasure) const;
  Task<> erase(size_t at);
  Task<> vacuum(size_t at);
  Task<> read_aside(size_t at);

  Stage& stage_;
  const double chance_ = stage_.scenario.steady      ? 0.04
                         : stage_.random.chance(0.5) ? 0.005
                                                     : 0.03;  // For each tick.
  Erasure* pending_ = nullptr;
  Errands calls_{stage_};
  Errands others_{stage_};
};

}  // namespace millrace::simulation
