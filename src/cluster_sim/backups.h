// An administrator who takes backups under the faults. Meanwhile it restores `readings` from the last as
// `restored`, or else the run ends with a restore of all that was backed up.
#pragma once

#include "backup/command/commands.h"
#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Backups {
 public:
  explicit Backups(Stage& stage);

  bool finished() const { return tasks_.size() == 0; }
  bool restores_beside() const { return restores_beside_; }
  // Later erasures need not have reached `restored`.
  Moment restore_began() const { return restore_began_; }
  // Checks the restored table, as a read that began with its backup. False if the cluster could not answer.
  Task<bool> read_back(size_t at);
  // Drops the tables, restores them, and writes from `watermark` on. Throws unless they have all that came
  // before the backup but nothing that was erased, and each view agrees with them.
  void restore_in_place(Timestamp watermark);

 private:
  class Restore;

  Task<> run();
  Task<> insist(std::string what, std::function<Task<>()> command);
  backup::Session session();

  Stage& stage_;
  sim::Machine& machine_ = stage_.world.add_client();
  Rpc& rpc_ = machine_.emplace<Rpc>(machine_.runtime());
  backup::MemoryStore store_{machine_.runtime(), stage_.nodes.objects};
  const bool restores_beside_;
  Moment began_;
  Moment ended_;
  Moment restore_began_ = kNever;
  TaskScope tasks_;
};

}  // namespace millrace::simulation
