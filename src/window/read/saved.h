// Reading the windows that a roll-up has saved.
#pragma once

#include "partition/routing/agents.h"
#include "window/definition/context.h"
#include "window/read/records.h"

namespace millrace::window {

// For each window from one end of `ends`, the highest revision of one page. To that page's leader.
struct ReadSaved {
  struct Answer {
    Timestamp cutoff;  // The windows that end earlier are gone. If `ends` has any such, nothing is read.
    std::vector<SavedRecord> records;
    TimeRange rest;
    consensus::Term last_loss = 0;  // As in partition::Snapshot.
  };

  static constexpr std::string_view kName = "window.read_saved";
  using Reply = partition::FromRole<Answer>;

  partition::TableId table = 0;
  int32_t page = SavedRecord::kHead;
  std::optional<int64_t> revision;  // Only this one.
  TimeRange ends;
  bool descending = false;
  Duration span = 1us;  // It goes no further than this from the first window that there may be.
};

Task<ReadSaved::Reply> answer_saved(const Context& context, ReadSaved request);

// Use it for one pass through the windows, in one direction. It throws kUnavailable for want of a majority.
class SavedReader {
 public:
  struct Stretch {
    std::vector<WindowVersion> window_versions;
    TimeRange rest;
  };

  SavedReader(const Context& context, SharedView view, bool descending);

  // Some windows from one end of `ends`, or none if that raises cutoff() into them.
  Task<Stretch> take(partition::TableId saved_in, TimeRange ends);
  // As far as is known, the windows that end before this are past the roll-up's retention.
  Timestamp cutoff() const { return cutoff_; }
  // The last term in which the partition that gave the latest stretch had given replicas up, or 0.
  consensus::Term last_loss() const { return last_loss_; }

 private:
  const Context& context_;
  SharedView view_;
  bool descending_;
  Duration span_;  // It grows for as long as the stretches stay small.
  Timestamp cutoff_ = kBeginningOfTime;
  consensus::Term last_loss_ = 0;
};

// The window version's result, with the rows of one of its saved pages. They are numbered from 1.
Task<WindowResult> read_saved_page(const Context& context, SharedView view,
                                   SharedWindowVersion window_version, uint32_t page);

}  // namespace millrace::window
