// Has the mergers take the changes of the partitions that this node leads, before its change logs overflow.
//
// It does nothing while few changes are untaken. Then it asks the mergers how far they have come, and if that
// leaves many, has them pull again and again. Late writes wait for that: see ChangeLogPool.
//
// Only the sets that follow the watermark are waited for, and only while they get on. Any other reads the
// changed time again when it needs it.
#pragma once

#include "window/definition/context.h"
#include "window/merging/protocol.h"

namespace millrace::window {

class ChangeCaller {
 public:
  explicit ChangeCaller(const Context& context);
  ChangeCaller(const ChangeCaller&) = delete;
  ~ChangeCaller();

 private:
  Task<> run();
  Task<> call(partition::TableId table);
  Task<std::vector<uint64_t>> ask_mergers(TakeChanges request) const;

  const Context& context_;
  partition::ChangeLogPool& pool_;
  Signal wanted_;
  std::map<partition::TableId, TaskScope> calls_;
  TaskScope tasks_;
};

}  // namespace millrace::window
