// Computes a view's windows from stored records, with no help from the mergers. A stacked view's records are
// its source's rows.
#pragma once

#include "window/definition/end_set.h"
#include "window/panes/sweep.h"
#include "window/read/pinned_read.h"
#include "window/read/readers.h"
#include "window/read/source_rows.h"
#include "window/read/unrolled_view.h"
#include "window/results/window_version.h"
#include "window/source/pull.h"

namespace millrace::window {

Error loss_during_read(const View& view);
Error too_large(const View& view);

// Its results count every record that was acknowledged before it was made. Use it for one pass through the
// windows, in one direction. Cancel take() only to destroy it.
class Recomputation {
 public:
  struct Options {
    bool descending = false;
    bool allow_incomplete = false;
    // Scans each window's records for it alone, which is slow, and so makes a good check.
    bool each_alone = false;
    // With that, and no top: is given each part of a result on a worker, to make it smaller.
    void (*condense)(WindowResult&) = nullptr;
    ReadDemands of_source;
  };

  Recomputation(const Context& context, SharedView view, Options options);

  void demand_of_source(ReadDemands demands) { options_.of_source = std::move(demands); }

  // Lets leaders keep it waiting, so as to read the records for other views in the same scans. It is for
  // closed windows, in ascending order. `before_waiting` is called by each take().
  void join_convoys(std::function<void()> before_waiting);

  // Some windows from one end of `ends`: perhaps none, but it always leaves less. Those that `marks` closes
  // are final. Throws kClockMoved. `goes_on` says that later windows than those will be asked for too.
  Task<Chunk> take(TimeRange ends, partition::ClockState marks, bool goes_on = false);

  struct Part {
    WindowResult result;
    bool is_last = true;
  };
  // Instead, for a closed window whose rows do not fit in memory: as many as do, of
  // those after the last that it gave. Each call scans all the window's records.
  Task<Part> take_part(TimeRange window, partition::ClockState marks);
  // Or all of such a window, as pages on this node's disk.
  Task<SharedWindowVersion> spool(TimeRange window, partition::ClockState marks);

  // Finds the stretch of `range` that has records as of now, or may have lost some to retention. Like take(),
  // it throws if a partition cannot be reached, unless results may be incomplete.
  Task<std::optional<TimeRange>> find_records(TimeRange range, Timestamp sealed_through = kBeginningOfTime);
  // Narrows `ends` to the windows that may have records.
  Task<TimeRange> skip_empty(TimeRange ends, const partition::ClockState& marks);
  // Throws unless results may be incomplete.
  void leave_out(std::vector<partition::PartitionId> missing,
                 std::optional<partition::TableId> lacked_dimension = {});
  // The partitions left out so far.
  const std::vector<partition::PartitionId>& missing() const { return missing_; }
  // Whether those or anything else has made its results incomplete, and what it has done without.
  bool is_incomplete() const { return !missing_.empty() || (source_ && source_->is_incomplete()); }
  std::optional<Error> warning() const;

 private:
  // What is touched on workers.
  struct Workspace {
    Workspace(SharedPaneSet set, SharedBinding binding) : store(set), sweeper(*set, std::move(binding)) {}

    PaneStore store;
    Sweeper sweeper;
  };

  void start_over(const SharedView& view);
  Task<> pin(const partition::ClockState& marks);
  Task<> begin_slices(const partition::ClockState& marks);
  Error changed_during_read() const;
  template <class T>
  Task<T> at_one_state(TimeRange time, const partition::ClockState& marks, std::function<Task<T>()> work);
  bool can_dimensions_change(TimeRange time, const partition::ClockState& marks) const;
  Task<std::optional<DimensionStamp>> survey_dimensions(TimeRange time);
  ReadDemands demands_of_source() const;
  void annotate(WindowResult& result, const partition::ClockState& marks) const;
  SharedWindowVersion failed(WindowResult result, const partition::ClockState& marks) const;
  Task<Chunk> sweep(TimeRange some, const partition::ClockState& marks);
  Task<Chunk> sweep_once(TimeRange some, const partition::ClockState& marks);
  Task<Chunk> sweep_in_slices(TimeRange some, const partition::ClockState& marks);
  Task<Part> sweep_part(TimeRange window, const partition::ClockState& marks);
  Task<Part> sweep_part_of_top(TimeRange window, const partition::ClockState& marks);
  Task<SharedWindowVersion> spool_parts(TimeRange window, const partition::ClockState& marks);
  // Nothing if it must be done the other way.
  Task<std::optional<Chunk>> sweep_unrolled(TimeRange some, const partition::ClockState& marks,
                                            bool is_pinned = false);
  Chunk finished(Chunk chunk, TimeRange ends, TimeRange some, const partition::ClockState& marks) const;
  bool has_pinned_slices() const;
  Task<bool> load(TimeRange needed, const partition::ClockState& marks, bool is_repeated);
  Task<bool> may_have_lost_records(TimeRange time, uint32_t restated);
  void hold(size_t bytes);
  Task<> give_way(Duration span);
  size_t small_chunk_bytes() const;
  template <class Job>
  auto work(Job job) const;
  Task<std::optional<std::vector<PackedPane>>> pull_part(std::vector<UnrolledView::Layer> layers,
                                                         const partition::ClockState& marks, bool is_pinned);

  const Context& context_;
  SharedView view_;
  Options options_;
  std::optional<SourceRows> source_;  // Of a stacked view.
  bool may_unroll_ = false;
  std::shared_ptr<const UnrolledView> unrolled_;  // Made when it is first needed.
  SharedPaneSet set_;
  std::shared_ptr<Workspace> workspace_;
  SharedPanes panes_;
  TimeRange held_{kEndOfTime, kEndOfTime};
  DimensionStamp held_stamp_;
  DimensionStamp pulled_stamp_;  // Of the last part.
  ChangePositions held_positions_;
  ChangePositions pulled_positions_;  // Likewise.
  uint32_t held_restated_ = 0;        // The held panes have every change through this restatement.
  Timestamp watermark_ = kBeginningOfTime;
  uint32_t last_loss_ = 0;  // That the panes come after.
  std::vector<partition::PartitionId> missing_;
  std::optional<partition::TableId> lacked_dimension_;  // If that is why.

  // The groups that the store is for. A window with too many for this node is computed a part at a time.
  Shard slice_;
  std::shared_ptr<PinnedRead> pin_;  // For all the slices of one window, or for one run of windows.
  // Of a stacked view: a dimension has changed while its source was read, or had changed shortly before.
  bool pins_source_ = false;
  bool source_counts_pending_ = false;
  Batch last_key_;                     // That take_part() has given.
  Ranking::Progress ranked_;           // The same for a top.
  std::set<uint64_t> ranked_records_;  // How many records the window had in each scan for those ranks.
  bool should_skip_ = true;
  bool is_slow_ = false;
  Duration chunk_span_;  // Of window ends. It grows for as long as the panes stay small.
  Duration pull_span_ = kEndOfTime - Timestamp();
  bool has_few_records_ = false;  // In each window of the last chunk.
  Pacing pacing_;
  std::function<void()> before_waiting_;        // Only in convoys.
  Timestamp read_ahead_to_ = kBeginningOfTime;  // Where the others of a convoy stop too.
  Readers::Seat seat_;
};

}  // namespace millrace::window
