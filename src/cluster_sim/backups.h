// An administrator who takes backups, and restores `readings` from the last as `restored`, all under the
// faults.
#pragma once

#include "backup/command/commands.h"
#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Backups {
 public:
  explicit Backups(Stage& stage);

  // Whether the restore has succeeded.
  bool finished() const { return tasks_.size() == 0; }
  // Checks the restored table, as a read that began with its backup. False if the cluster could not answer.
  Task<bool> read_back(size_t at);

 private:
  Task<> run();
  Task<> insist(std::string what, std::function<Task<>()> command);
  backup::Session session();

  Stage& stage_;
  sim::Machine& machine_ = stage_.world.add_client();
  Rpc& rpc_ = machine_.emplace<Rpc>(machine_.runtime());
  backup::MemoryStore store_{machine_.runtime(), stage_.nodes.objects};
  Model::Moment began_ = 0;
  TaskScope tasks_;
};

}  // namespace millrace::simulation
