// Writes some of a roll-up's windows into its table.
#pragma once

#include "feed/client.h"
#include "window/definition/context.h"
#include "window/read/records.h"

namespace millrace::window {

// Any number may write the same windows, side by side or after a failure: the first head of a revision stays.
// Its calls throw Error, after which it is of no use.
class WindowWriter {
 public:
  WindowWriter(const Context& context, feed::Client& feeds, SharedView view, partition::TableId saved_in,
               int64_t revision);

  // `window version` is closed, as of `marks`.
  Task<> add(SharedWindowVersion window_version, const partition::ClockState& marks);
  // On return, all that were added are saved, or are past the roll-up's retention. Storage can then settle
  // as far as `through`.
  Task<> finish(Timestamp through);

 private:
  // Each writes the window's pages, and returns it for its head.
  Task<WindowResult> copy_pages(SharedWindowVersion window_version, SavedPages& pages);
  Task<WindowResult> compute_pages(TimeRange window, const partition::ClockState& marks, SavedPages& pages);
  Task<> add_pages(WindowResult part, SavedPages& pages);
  Task<> flush();
  Task<> write(std::vector<SavedRecord> records);

  const Context& context_;
  SharedView view_;
  int64_t revision_;
  feed::Request request_;
  std::vector<std::pair<SharedWindowVersion, SavedPages>> waiting_;  // For their heads.
  size_t waiting_bytes_ = 0;
  Charge charge_;
};

}  // namespace millrace::window
