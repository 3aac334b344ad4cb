// A partition's leader, for one term: it decides each record's outcome, and logs the result.
#pragma once

#include <deque>

#include "consensus/group.h"
#include "partition/admission/admission_queue.h"
#include "partition/admission/group_commit.h"
#include "partition/clock/log_recorder.h"
#include "partition/replica/corrections.h"
#include "partition/replica/dimension_versions.h"
#include "partition/replica/eraser.h"
#include "partition/replica/late_rows.h"
#include "partition/replica/store.h"
#include "partition/replica/write.h"

namespace millrace::partition {

class ColocatedLeaders;

// What the replicas of one table on one node share.
struct TableContext {
  // That of a dimension which is colocated with this table, but for its `table`.
  TableContext for_dimension() const;

  Runtime& runtime;
  Router& router;
  lsm::Scheduler& scheduler;
  lsm::ComponentTransport& transport;
  AdmissionQueue& admission_queue;
  GroupCommit& group_commit;
  std::shared_ptr<ChangeLogPools> change_logs;
  DimensionCopies& dimension_copies;
  TablePtr table;
  std::shared_ptr<ClockFollower> clock;
  std::optional<LogRecorder> log_recorder;  // With `clock`.
  // Slices before this have been offered for flushing, so records there are likely to need a search.
  Timestamp settled_before = kBeginningOfTime;
  Duration window_size{};  // This and the next two are as in ViewDemands.
  WindowEnds window_ends;
  TableId saves_windows_of = 0;
  const ViewDemands* views = nullptr;
  ColocatedDimensions colocated;
  std::shared_ptr<DimensionPool> dimension_pool;  // With that.
  // Of a small dimension, by the tables whose views join it, as of the last write.
  Timestamp closed_before = kBeginningOfTime;
};

// A log entry that is being put together. Its records must be staged.
struct DraftEntry {
  lsm::Position position;
  Limits limits;
  PartitionState& header;
  LateRows late;
  Entry entry;
};

// Destroying it answers every waiting row as unacknowledged, and takes back the rows that it staged.
class Leader {
 public:
  // That of a colocated dimension logs its entries `through` its partition's.
  Leader(TableContext& context, consensus::Group& group, Store& store, ColocatedLeaders* through = nullptr);
  ~Leader();

  // This one, or that of a colocated dimension. Null if there is none yet.
  Leader* of(TableId table);

  void submit(Part part);
  // Whether it is unable to commit, rather than busy. It then answers edits at once, since their senders wait
  // for a busy leader much longer than for one that has failed.
  bool is_stalled() const;
  // Logs the clock's seal, cutoff and restatement, if they have moved.
  void follow_clock();
  // Says that a read waits for this seal, which then does not wait for the beat.
  void hurry_seal(Timestamp seal);
  // Logs the table's epoch and retention, if they have changed.
  void follow_table();
  // Logs the latest copies of the small dimensions that views join. Returns the entry that must then be
  // committed, or nothing if this node is behind on one that is `awaited`.
  std::optional<consensus::LogIndex> follow_small_dimensions(std::span<const TableId> awaited);
  const DimensionVersions& small_dimensions() const { return small_dimensions_; }
  // After an election that may have lost entries, windows through the clock's seal may have counted rows
  // that are gone. So the leader logs no seal until it is told that one, and then marks the time as changed.
  bool is_in_doubt() const { return header_.led_in != group_.term(); }
  void end_doubt(Timestamp seal_of_clock);
  // As of the next entry.
  const PartitionState& header() const { return header_; }
  // Logs a change to the header with the next entry.
  void amend(const std::function<void(PartitionState&)>& change);
  // Has `fill` make an entry of its own, once the disk and the log have room. The result is set when that is
  // committed. One at a time.
  Future<> propose_alone(std::function<void(DraftEntry&)> fill);
  Eraser& eraser() { return eraser_; }
  // Earlier records are in no window that has yet to close.
  Timestamp needed_by_views_from() const;
  // Applies the oldest entry that this leader proposed, and answers the rows that rest on it.
  void commit(consensus::LogIndex index);
  // Zero if all are committed.
  consensus::LogIndex last_proposed() const { return proposals_.empty() ? 0 : proposals_.back().index; }
  // As in NodeReport.
  Timestamp unchanged_before() const;
  bool has_uncommitted_changes() const;

 private:
  friend class ColocatedLeaders;

  struct Proposal {
    consensus::LogIndex index;
    Entry entry;  // Without its records, which the tree has staged.
    std::vector<PendingOutcomes> pending_outcome_sets;
    std::optional<Future<>> committed;
    Timestamp earliest_change = kEndOfTime;
  };

  struct OpenEntry;

  void follow_clock_as_colocated();
  void follow_retention(const ClockState& marks);
  void request_beat();
  void watch_edits();
  Limits limits_at(ClusterTime time) const;
  void propose();
  void propose_writes(bool can_take, ClusterTime time);
  OpenEntry open_entry() const;
  void add_rows(OpenEntry& entry, std::vector<Part> parts, ClusterTime time);
  bool add_corrections(OpenEntry& entry, ClusterTime time);
  AsideWriter& aside_of(OpenEntry& entry, ClusterTime time);
  void close(OpenEntry entry);
  void propose_draft(ClusterTime time);
  Timestamp arrival_time(ClusterTime time) const;
  void settle_aside_stamps();
  AsideWriter start_aside(ClusterTime time);
  void log_entry(Proposal proposal, const Bytes& records, const LateRows& late);
  LateRows start_late_rows() const;
  Bytes note_changes(const LateRows& late);
  Bytes note_open_changes(const LateRows& late) const;
  std::vector<Part> take_waiting();
  Bytes admit(consensus::LogIndex index, std::span<const Part> parts, const Limits& limits);
  // Turns verdicts into outcomes. Returns false if any row is to be set aside.
  static bool decide(const Part& part, const Limits& limits);
  // Takes from the part the rows that may change a stored record.
  void queue_corrections(Part& part, const std::function<lsm::Finding(size_t)>& finding_of);
  void search_later(Part part);
  Task<> search_components();
  // Returns the stored records that it has copied, if they are large.
  Task<std::weak_ptr<const Batch>> search_for_waiting();

  TableContext& context_;
  consensus::Group& group_;
  Store& store_;
  PartitionState header_;  // As of the next entry, and as that has it: without its changes.
  bool header_changed_ = false;
  Timestamp proposed_seal_ = header_.seal;
  Timestamp awaited_seal_ = kEndOfTime;  // The earliest beyond that.
  std::optional<TimeRange> doubted_;     // The next entry marks it.
  DimensionVersions small_dimensions_{context_.runtime.now()};

  std::vector<Part> waiting_;
  std::vector<Part> unsearched_;
  CorrectionQueue corrections_;
  WriteMemory write_memory_{context_.runtime, header_.applied_writes};
  bool searching_ = false;
  std::optional<std::pair<std::function<void(DraftEntry&)>, Future<>>> to_draft_;
  std::deque<Proposal> proposals_;

  std::shared_ptr<Callback> on_beat_;
  bool beat_requested_ = false;
  Timer retry_;
  Timer edit_watch_;
  Instant commit_awaited_since_;  // While there are proposals.
  ColocatedLeaders* through_;
  std::unique_ptr<ColocatedLeaders> colocated_;
  TaskScope tasks_;
  Eraser eraser_{context_, *this, store_, through_};
};

}  // namespace millrace::partition
