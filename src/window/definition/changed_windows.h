// The one place that says which windows of a view the table's changes have reached. Readers, savers and
// subscribers all go by it, so they cannot disagree. See journal/changed-windows.md.
#pragma once

#include "catalog/model/state.h"
#include "partition/clock/reading.h"
#include "window/definition/end_set.h"

namespace millrace::window {

struct View;

// What a view's windows depend on, besides the records of their own time.
struct Dependencies {
  static Dependencies of(const View& view);

  bool empty() const { return dimensions.empty() && reach == 0us; }

  std::span<const uint32_t> dimensions;  // Those that it joins.
  Duration reach{};
};

// The input that counts differently after a change of records or dimensions, or nothing if the view cannot
// tell the difference.
std::optional<partition::Change> effect_of(const partition::Change& change, Dependencies dependencies);
// The same for a change that it can tell. With a reach, a record that comes or goes replaces its successor's
// row too.
partition::Change with_reach(partition::Change change, Duration reach);

// Whether any restatement has altered the final of `window`.
bool is_restated(TimeRange window, const partition::ClockState& marks, Dependencies dependencies);

// Whose copy of the windows is in question.
enum class Copy : uint8_t {
  // A subscriber's or a merger's. Its first final has every change from before the window closed.
  kSent,
  // A roll-up's. If that is stacked, a window is saved from its source as of a restatement, so it may also
  // lack a
  // change that came while it was open. An erasure blanks the rows of one that is grouped by the key.
  kSaved,
};

// The changes of the restatements after `after` and through `through`, and some that have no number yet.
struct ChangeSpan {
  uint32_t after = 0;
  uint32_t through = UINT32_MAX;
  std::span<const partition::Change> pending;
  bool with_saved_rows = true;  // Finding out whether those matter takes the plans of the whole stack.
};

// It may cover more than has changed, but never less. It must not outlive its view.
struct ChangedWindows {
  // Each is a bit, so that they can be selected together.
  enum Cause : uint8_t {
    kLogged = 1,    // Records or dimensions have changed, and the change logs may still tell how.
    kUnlogged = 2,  // The query has a new meaning, or the changed records have expired since.
    kLoss = 4,      // An accepted loss may have taken saved windows.
    kSavedRows =
        8,  // An erasure has taken saved rows, or retention has left a saved window without a change.
    kAnyCause = 15,
  };

  struct Stretch {
    TimeRange times;  // Of the input that counts differently, even if no window has closed there.
    TimeRange ends;   // It may be empty.
    Timestamp seal;   // The latest under which it changed.
    Cause cause;
    bool may_remove_rows;
  };

  EndSet ends(int causes = kAnyCause) const;
  // Those that may have lost rows, and so may be empty now.
  EndSet reduced_ends() const;
  bool overlaps(TimeRange times) const;

  const Windows* windows;
  std::vector<Stretch> stretches;
  bool has_new_meaning = false;
  // After a loss, the windows that end later than this are open again, and their finals are void.
  std::optional<Timestamp> reopened_after;
};

ChangedWindows changed_windows(const catalog::State& state, const View& view,
                               const partition::ClockState& marks, ChangeSpan span, Copy copy);
// For changes of records or dimensions that the clock has not numbered.
ChangedWindows changed_windows(const View& view, std::span<const partition::Change> pending, Copy copy);

}  // namespace millrace::window
