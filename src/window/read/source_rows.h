// Aggregates the rows of a stacked view's source into panes, as leaders do with records.
#pragma once

#include "window/definition/context.h"
#include "window/definition/shard.h"
#include "window/panes/pane_store.h"
#include "window/read/demands.h"

namespace millrace::window {

// A row's time is the start of its window.
class SourceRows {
 public:
  SourceRows(const Context& context, SharedView view, bool allow_incomplete)
      : context_(context), view_(std::move(view)), allow_incomplete_(allow_incomplete) {}

  // The stretch of `range` in which any roll-up under the view has saved windows.
  Task<std::optional<TimeRange>> find_saved(TimeRange range, const partition::ClockState& marks);
  // One slice of the groups in `part`. Nothing if they do not fit in memory. A window that has failed gives
  // its pane its error. Throws kClockMoved if retention has taken one.
  Task<std::optional<std::vector<PackedPane>>> pull(SharedPaneSet set, TimeRange part, Shard slice,
                                                    const partition::ClockState& marks, ReadDemands demands);

  // Adds the missing feeds of the windows that have been pulled for it.
  void annotate(WindowResult& result) const;
  // Under allow_incomplete: what has been left out so far, and whether rows may be among that.
  const std::optional<Error>& warning() const { return warning_; }
  bool is_incomplete() const { return is_incomplete_; }

 private:
  // `demands` are on the source.
  Task<std::optional<std::vector<PackedPane>>> aggregate(SharedPaneSet set, TimeRange part, Shard slice,
                                                         ReadDemands demands);

  const Context& context_;
  SharedView view_;
  bool allow_incomplete_;
  std::map<std::string, std::set<Timestamp>> absences_;  // By feed, the starts of the windows that lack it.
  std::optional<Error> warning_;
  bool is_incomplete_ = false;
};

}  // namespace millrace::window
