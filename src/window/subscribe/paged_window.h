// One subscriber's way through a closed window that comes in pages.
#pragma once

#include "window/subscribe/channel.h"

namespace millrace::window {

// It shares the pages with the node's other subscribers. If those are lost, it reads the rest for itself.
class PagedWindow {
 public:
  // `required` is for that read.
  PagedWindow(const Context& context, Channel& channel, SharedView view, SharedWindowVersion window_version,
              Priority priority, Required required);

  // Until a part has no more after it. If the first fails, the caller can begin the window again.
  Task<SharedPages::Part> next();
  bool was_read_again() const { return rest_.has_value(); }

 private:
  Task<SharedPages::Part> next_shared();
  std::unique_ptr<WindowReader> make_reader(TimeRange ends) const;

  const Context& context_;
  Channel& channel_;
  SharedView view_;
  SharedWindowVersion window_version_;
  Priority priority_;
  Required required_;
  std::shared_ptr<SharedPages> shared_;
  size_t rows_given_ = 0;          // From those.
  SharedWindowVersion last_part_;  // Likewise.
  std::optional<LastingPages> rest_;
};

}  // namespace millrace::window
