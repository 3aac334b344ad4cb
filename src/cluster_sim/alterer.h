// Changes the retention and the allowed_lateness of `readings`, doubles its shards, and replaces views. It
// repeats each statement until it has succeeded, since one that overtook it could undo its effect.
#pragma once

#include "cluster_sim/errands.h"

namespace millrace::simulation {

class Alterer {
 public:
  explicit Alterer(Stage& stage) : stage_(stage) {}

  void tick();
  bool finished() const { return statement_.empty() && errands_.are_done(); }

 private:
  void draw_statement();
  Task<> run(size_t at);
  Task<> double_shards(size_t at);

  Stage& stage_;
  std::string statement_;
  Timing* replacement_ = nullptr;  // If it is one.
  bool retention_is_long_ = false;
  Errands errands_{stage_};
};

}  // namespace millrace::simulation
