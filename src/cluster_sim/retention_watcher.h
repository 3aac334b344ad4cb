// Keeps asking the table's clock how far retention has come, so that the model excuses no more than that.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class RetentionWatcher {
 public:
  explicit RetentionWatcher(Stage& stage);
  RetentionWatcher(const RetentionWatcher&) = delete;
  ~RetentionWatcher() { machine_.kill(); }

 private:
  Task<> run();

  Stage& stage_;
  sim::Machine& machine_ = stage_.world.add_client();
};

}  // namespace millrace::simulation
