// A run of one view's closed windows, read once for all of a node's subscribers that are at about the same
// place.
#pragma once

#include "window/read/reader.h"
#include "window/results/result_log.h"

namespace millrace::window {

class History {
 public:
  struct Terms {
    // The windows have at least the changes through this restatement.
    uint32_t restated = 0;
    bool takes_rows = false;  // Its subscribers go on with the mergers' row changes.
    // Windows that end here are included even if they have no records.
    TimeRange including_empty{kEndOfTime, kEndOfTime};
    uint32_t sends_after = UINT32_MAX;  // As in Required.
    EndSet only;                        // Unless it is empty, the other windows are left out.
  };

  // The windows that end after `after` and by `through`.
  History(const Context& context, const SharedView& view, Timestamp after, Timestamp through, Terms terms,
          std::shared_ptr<const Subtotals> subtotals);

  // What has been read, and is still kept.
  const ResultLog& windows() const { return windows_; }
  // Whether the window that follows `after` is among those, or is the next to be read.
  bool can_go_on_from(Timestamp after, const Terms& terms) const;
  // Reads some more, or waits for whoever does. It also returns when that begins to await the leaders. Throws
  // what reading throws.
  Task<> extend();
  // How long the reading that extend() would wait for has been under way.
  Duration reading_for() const { return tasks_.size() > 0 ? context_.runtime.now() - reading_since_ : 0us; }
  // Whether that reading is in their queue, where it may meet other views' and share their scans.
  bool awaits_leaders() const { return awaits_leaders_; }
  // Nobody is to go on from it, since the pages of one of its windows could not be had.
  void abandon() { is_abandoned_ = true; }
  // The last window that was passed over because retention had cut into it.
  std::optional<TimeRange> last_retired() const { return last_retired_; }

 private:
  Task<> read();

  const Context& context_;
  Timestamp through_;
  Terms terms_;
  std::unique_ptr<WindowReader> reader_;  // Null once it has finished or failed.
  ResultLog windows_;
  std::optional<TimeRange> last_retired_;
  std::optional<Error> error_;
  Timestamp spooled_through_ = kBeginningOfTime;  // The last window that is on disk.
  bool is_abandoned_ = false;
  bool awaits_leaders_ = false;
  Instant reading_since_;
  Signal extended_;
  Charge charge_;
  TaskScope tasks_;
};

}  // namespace millrace::window
