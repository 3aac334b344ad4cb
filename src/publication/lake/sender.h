// Keeps one lake up to date, from the node that has it now. It handles no record: it tells the partitions'
// leaders which files to write. See docs/internals/lake.md.
#pragma once

#include "publication/sender.h"

namespace millrace::publication {

class LakeSender {
 public:
  LakeSender(const Surroundings& surroundings, Sender::Def def);

  const catalog::PublicationDef& def() const { return *def_; }
  SenderStatus status() const;
  // As erasure::FlushLakes asks.
  bool flush(uint32_t restated);

 private:
  class Attempt;

  Task<> keep_sending();

  const Surroundings& surroundings_;
  Runtime& runtime_;
  Sender::Def def_;
  catalog::Lake lake_;
  std::shared_ptr<partition::ClockFollower> clock_;
  SenderStatus status_;
  std::optional<uint32_t> restated_;  // The files have the changes through this one.
  uint32_t urged_ = 0;                // The changes through this one do not wait for `rewrite_every`.
  Signal news_;
  TaskScope tasks_;
};

}  // namespace millrace::publication
