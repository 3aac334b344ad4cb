// Gives a reader saved windows with the changes that their saver has yet to write.
#pragma once

#include "window/read/patcher.h"

namespace millrace::window {

class UnsavedChanges {
 public:
  UnsavedChanges(const Context& context, SharedView view)
      : context_(context), view_(std::move(view)), charge_(context) {}

  // Tries to patch the windows that end in `ends`, which are saved and have their records. It forgets the
  // patches of earlier calls.
  Task<> find(TimeRange ends, partition::ClockState marks, ReadDemands of_source);
  void forget();
  // The windows that it has tried, and those of them that load() gives with all changes until then.
  const EndSet& tried() const { return tried_; }
  const EndSet& patched() const { return patched_; }

  // As SavedReader::load().
  Task<std::vector<SharedWindowVersion>> load(SavedReader& reader, partition::TableId saved_in,
                                              std::vector<SavedWindow> windows, GroupTerms groups);

 private:
  const Context& context_;
  SharedView view_;
  EndSet tried_;
  EndSet patched_;
  std::map<Timestamp, Patch> patches_;  // By end.
  Charge charge_;
};

}  // namespace millrace::window
