// What erasures and their followers tell the clock of a roll-up's saved windows. See erasure_marks.h. All of
// it needs layout 8.
#pragma once

#include "partition/clock/client.h"
#include "partition/clock/erasure_marks.h"

namespace millrace::partition {

// Keeps all the windows of one roll-up from its retention, until their followers have the erasure.
class ErasureHold {
 public:
  ErasureHold(Router& router, TableId saved_in) : router_(router), saved_in_(saved_in) {}
  // If rows may have been blanked, it leaves the call to the roll-up's saver, which has it restated.
  ~ErasureHold();

  // False while the followers catch up. Otherwise cutoff() stays as it is from now on.
  Task<bool> try_take();
  Timestamp cutoff() const { return cutoff_; }
  void note_blanking() { restated_.reset(); }
  // The restatement is done, and names the windows that have lost rows.
  Task<> release(uint32_t restated);

 private:
  Task<> keep_renewing();

  Router& router_;
  TableId saved_in_;
  uint64_t call_ = 0;  // Zero unless the clock may have the hold.
  Timestamp cutoff_ = kBeginningOfTime;
  std::optional<uint32_t> restated_ = 0;  // That the followers need, if that is known.
  TaskScope renewal_;
};

// Tells that a follower has the restatements through `restated`. With `has_advanced` it has only just got
// there, so it is at work. ErasureMarks::kRollups stands for those of that version of the catalog.
Task<ErasureMarks> note_followed(Router& router, TableId saved_in, uint32_t follower, uint32_t restated,
                                 bool has_advanced, uint64_t catalog_version = UINT64_MAX);
// Ends a call that was found abandoned before that restatement was asked for.
Task<> end_abandoned_erasure(Router& router, TableId saved_in, uint64_t call, uint32_t restated);

}  // namespace millrace::partition
