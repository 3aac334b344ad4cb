// Makes a subscription's events.
#pragma once

#include "window/definition/cursor.h"
#include "window/results/result_log.h"

namespace millrace::window {

// About the size of an event that waits on disk.
inline constexpr size_t kSpooledEventBytes = size_t{32} << 10;

// One window for one subscriber. Equal ones give equal events.
struct Delivery {
  SharedWindowVersion window_version;
  SharedWindowVersion previous;  // The provisional window version that the subscriber has, if any.
  uint32_t revision = 0;
  Cursor cursor;
  bool json = false;
  bool more = false;  // The window version is only some of the window's rows, and not the last.

  bool is_spooled = false;

  bool operator==(const Delivery&) const = default;
};

// None if a provisional window version, or a page, tells nothing new. Not for the event loop.
std::vector<EventPtr> render(const View& view, const std::optional<expr::Evaluator>& filter,
                             const Delivery& delivery);

// The same rows in small events, each a page of `spool`. They lack their view.
void render(const View& view, const std::optional<expr::Evaluator>& filter, const Delivery& delivery,
            Spool& spool);

EventPtr render_progress(Event progress, bool json);

}  // namespace millrace::window
