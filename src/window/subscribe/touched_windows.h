// Finds the windows in which rows that a subscriber can see have changed.
//
// The table's clock knows only the times of changes, and joins those that lie close. That will do where a
// node can compare a window with what it has sent. For any other window, the partitions' change logs tell
// which records came and went. They keep them for about a minute.
#pragma once

#include "window/definition/context.h"
#include "window/definition/end_set.h"

namespace millrace::window {

struct TouchedWindows {
  EndSet touched;  // A record of a visible row has come or gone.
  EndSet unknown;  // The change logs cannot tell. No visible row has changed in a window outside both.
};

// One view's subscribers share it. Policies on the same columns share each read of the change logs.
class TouchedWindowFinder {
 public:
  TouchedWindowFinder(const Context& context, SharedView view);

  // By the restatements after `after`, and at least through `through`, which is done. `policy` is over the
  // view's columns, and passes the visible rows.
  Task<TouchedWindows> find(uint32_t after, uint32_t through, expr::Expr policy);

 private:
  struct Question {
    uint32_t after;
    uint32_t through;
    std::vector<expr::Expr> values;  // Of a record.

    auto operator<=>(const Question&) const = default;
  };

  struct Answer {
    // A row for each window and each combination of those values that its changed records have. The window's
    // two edges come first.
    Batch changed;
    EndSet unknown;
  };

  Task<TouchedWindows> find_by_source(uint32_t after, uint32_t through, expr::Expr policy);
  // The windows that have changed in a way that the change logs do not have.
  EndSet unlogged(const partition::ClockState& marks, uint32_t after) const;
  Task<std::shared_ptr<const Answer>> ask(Question question) const;

  const Context& context_;
  SharedView view_;
  std::unique_ptr<TouchedWindowFinder> of_source_;  // For a stacked view, once it is needed.
  SharedCalls<Question, std::shared_ptr<const Answer>> calls_;
};

}  // namespace millrace::window
