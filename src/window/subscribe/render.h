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
  SharedWindowVersion previous;  // What the subscriber has, if it is to get only the rows that differ.
  uint32_t revision = 0;
  Cursor cursor;
  bool json = false;
  bool more = false;         // The window version is only some of the window's rows, and not the last.
  bool is_restated = false;  // The subscriber has passed its final.
  std::optional<uint64_t> known_digest;  // Of what the subscriber has. If it is the same, nothing is sent.
  std::vector<WindowChange> changes;     // If the window has several, their sum is sent in place of the last.
  std::optional<uint32_t> restatement;   // As in Event.
  std::vector<WindowChange> patches;     // That the subscriber has applied to `previous`.
  // All that the subscriber has, if it may be ahead of `previous`. No group is removed that this lacks.
  SharedWindowVersion had;

  bool deflates = false;       // As in SubscribeRequest.
  bool notes_failure = false;  // In the cursor, if the window is closed and has failed.
  bool is_spooled = false;

  bool operator==(const Delivery&) const = default;
};

struct Rendered {
  std::vector<EventPtr> events;  // None if the delivery tells nothing new.
  uint64_t digest = 0;           // If the window is closed.
};

// Tells versions of a window apart by their error, or by their rows that pass the filter. It is zero for no
// rows, and those of a window's pages add up to the window's. Not for the event loop, and neither is
// render(), unless there are no rows.
uint64_t digest_of(const View& view, const std::optional<expr::Evaluator>& filter,
                   const WindowResult& result);

Rendered render(const View& view, const std::optional<expr::Evaluator>& filter, const Delivery& delivery);

// The same in two steps, so that several workers can share the second, which makes the JSON.
struct Draft {
  Event event;
  Batch replaced;  // What its rows were, if they do not show their groups.
};

struct Drafts {
  std::vector<Draft> events;
  uint64_t digest = 0;
};

Drafts draft(const View& view, const std::optional<expr::Evaluator>& filter, const Delivery& delivery);
Event with_json(const View& view, Draft draft, bool deflates);

// The same rows in small events, each a page of `spool`. They lack their view, and have the newest layout.
void render(const View& view, const std::optional<expr::Evaluator>& filter, const Delivery& delivery,
            Spool& spool);

// For kProgress and kChanged.
EventPtr render_notice(Event notice, bool json);

}  // namespace millrace::window
