// Aggregates the rows of a stacked view's source into panes, as leaders do with records.
#pragma once

#include "window/definition/context.h"
#include "window/definition/shard.h"
#include "window/panes/pane_store.h"
#include "window/read/demands.h"

namespace millrace::window {

class KeptRows;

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

  // A row that moved between two slices of a window would count twice, or not at all. Once that may have
  // happened, the rows of each window are read only once, and kept on disk for all its slices.
  void begin_slices();
  Task<> begin_slice(TimeRange window, ReadDemands demands);
  // False if the slice's pulls have had other rows than the first's. The slices must then be begun again.
  bool end_slice();

  // Adds the missing feeds of the windows that have been pulled for it.
  void annotate(WindowResult& result) const;
  // Under allow_incomplete: what has been left out so far, and whether rows may be among that.
  const std::optional<Error>& warning() const { return warning_; }
  bool is_incomplete() const { return is_incomplete_; }

 private:
  // `demands` are on the source.
  Task<std::optional<std::vector<PackedPane>>> aggregate(SharedPaneSet set, TimeRange part, Shard slice,
                                                         ReadDemands demands);
  // Gives it the rows of the windows that start in `part`. False if it has had too many.
  template <class Sink>
  Task<bool> read(TimeRange part, ReadDemands demands, Sink& sink);

  const Context& context_;
  SharedView view_;
  bool allow_incomplete_;
  std::map<std::string, std::set<Timestamp>> absences_;  // By feed, the starts of the windows that lack it.
  std::optional<Error> warning_;
  bool is_incomplete_ = false;
  std::optional<uint64_t> digest_;  // Of this slice's rows so far, if any can move.
  std::optional<uint64_t> first_digest_;
  bool has_changed_ = false;
  std::shared_ptr<const KeptRows> kept_;
};

}  // namespace millrace::window
