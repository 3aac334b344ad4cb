// What a reader asks of the windows that it is given, and so of those of the views under them.
#pragma once

#include <memory>
#include <optional>

#include "base/time.h"
#include "partition/table/table.h"

namespace millrace::window {

// For those who follow the restatements themselves. The windows then count the changes through `restated`.
// The read fails with kUnavailable unless the clock has come this far.
struct Required {
  Timestamp watermark;
  uint32_t restated;
  bool is_for_subscriber = false;  // See ReadWindows.
  // They also count the pending changes, as far as those were logged before the watermark was.
  bool counts_pending = false;
  // The reader is sending the changes after this restatement. It also gets the windows that the cutoff has
  // passed since those were made, whose records are kept for it.
  uint32_t sends_after = UINT32_MAX;
  bool awaits_panes = false;  // See ReadWindows.
};

class PinnedRead;
class Subtotals;

struct ReadDemands {
  std::optional<Required> required;
  bool prefers_records = false;                // To the mergers' panes and to saved windows.
  std::shared_ptr<const Subtotals> subtotals;  // Of the view, if it has any here.
  // Under allow_incomplete, those that the read has already waited for in vain, in order.
  std::vector<partition::PartitionId> missing;
  // If there is one, every window must be as it was at that moment. The mergers cannot go back there.
  std::shared_ptr<PinnedRead> pin;
};

}  // namespace millrace::window
