// The rows of one closed window that comes in pages, fetched and merged once for all of a node's subscribers
// that are at about the same place in it.
#pragma once

#include <deque>

#include "window/read/lasting_pages.h"

namespace millrace::window {

class SharedPages {
 public:
  struct Part {
    SharedWindowVersion rows;
    bool more = false;
  };

  // Behind the fastest subscriber, it keeps up to `kept_bytes_max` for the others.
  SharedPages(const Context& context, SharedView view, SharedWindowVersion window_version, Priority priority,
              size_t kept_bytes_max);

  // Whoever has had a part goes on with this one, which may be a copy on this node's disk.
  const SharedWindowVersion& window_version() const { return window_version_; }
  // Whether it has the rows from that one on, or can still read them.
  bool can_go_on_from(size_t row) const { return row >= first_row_ && !error_; }
  // Some rows from that one on. Nothing if it cannot go on from there. Throws what reading them throws.
  Task<std::optional<Part>> part_from(size_t row);

 private:
  struct Kept {
    Part part;
    size_t end_row;
  };

  Task<> read();

  const Context& context_;
  SharedView view_;
  SharedWindowVersion window_version_;
  Priority priority_;
  size_t kept_bytes_max_;
  // The caller's, by whose address the channel knows these pages.
  SharedWindowVersion asked_for_ = window_version_;
  std::deque<Kept> kept_;
  size_t first_row_ = 0;   // Of those.
  size_t wanted_row_ = 0;  // The furthest that has been asked for.
  std::optional<Error> error_;
  Signal changed_;
  Charge charge_;
  TaskScope tasks_;
};

}  // namespace millrace::window
