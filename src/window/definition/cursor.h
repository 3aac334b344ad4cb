// A subscriber's place in a view's results.
#pragma once

#include <string>

#include "base/time.h"

namespace millrace::window {

// It speaks only of the table's log, so it means the same on every node. As text it is safe in a URL.
struct Cursor {
  // Throws kInvalidParameter.
  static Cursor parse(std::string_view whole);
  std::string to_string() const;
  void note_failure(Timestamp end) { former_rows_through = std::max(former_rows_through, end); }

  uint32_t view = 0;                     // Its id.
  Timestamp through = kBeginningOfTime;  // The subscriber has the finals that end by this,
  uint32_t restated = 0;                 // with the changes of the restatements through this one.
  // Among the windows that end by `restating_through`, it has the changes through `restating` too.
  Timestamp restating_through = kBeginningOfTime;
  uint32_t restating = 0;
  uint64_t cluster = 0;  // Whose view it is.
  // It has no claim to later windows that start before this: retention had cut into them when it began.
  Timestamp claims_from = kBeginningOfTime;

  // It has had no window that ends by this. Subscribers at one place differ only here, so the events that
  // they share leave it out, and the text has it at the end.
  Timestamp began_after = kBeginningOfTime;

  // The term in which the table's clock had last resumed, so that the cursor can show what the clock forgets.
  static constexpr uint64_t kUnknownTerm = UINT64_MAX;
  uint64_t clock_term = 0;

  // It asked to begin there, and so wants no rows of earlier windows. This too is at the end.
  bool chose_beginning = false;

  uint32_t replacement = 0;  // The view's, when the cursor was given.
  // The subscriber's windows that end by this may be of a replaced query. Under a policy they may also have
  // failed. Either way, a change of rows that it does not see now can alter what it has.
  Timestamp former_rows_through = kBeginningOfTime;
  // Only 0.5.1 gave this out: the windows that end by it may have other edges than the view's.
  Timestamp old_edges_through = kBeginningOfTime;

  static std::string suffix_for(Timestamp began_after, bool chose_beginning);

  auto operator<=>(const Cursor&) const = default;
};

}  // namespace millrace::window
