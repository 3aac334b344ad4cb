// A tree's work in the background: flushes, merges, sweeps and retention.
#pragma once

#include "lsm/background/contents.h"
#include "lsm/background/flush.h"
#include "lsm/background/merge.h"
#include "lsm/background/merge_policy.h"

namespace millrace::lsm {

class Upkeep final : public Scheduler::Member {
 public:
  Upkeep(Scheduler& scheduler, Contents& contents);

  // Abandons whatever is running, and starts nothing until the returned handle is destroyed.
  [[nodiscard]] std::shared_ptr<void> pause();
  // A follower flushes only when it must.
  void set_following(bool following);
  // Until this tree next flushes, or stops following.
  void leave_merges_to_leader();
  uint64_t spare_disk_bytes() const { return scheduler_.spare_disk_bytes(); }

  void flush_before(Timestamp time) { flush_before_ = std::max(flush_before_, time); }
  void persist_through(Position position);
  // A follower that must persist does not flush while `ask_leader` says that the leader will. It is asked
  // until the returned handle is destroyed.
  [[nodiscard]] std::shared_ptr<void> rely_on_leader(std::function<bool()> ask_leader);
  // How far the leader's checkpoint must be durable to spare this follower a flush. Zero if it needs none.
  Position wanted_of_leader() const;
  // Returns whether the checkpoint has reached `position`, or is on its way.
  bool persist_for_follower(Position position);
  // After the contents have been replaced.
  void forget_requests() { persist_through_ = 0; }
  // After a commit.
  void check_strays();
  // Late rows are coming, so the next strays that are flushed get a filter at once.
  void expect_late_rows() { expects_late_rows_ = true; }
  // Between the steps of a replay. It returns at once unless memory is full and flushes can free some.
  Task<> await_room();
  // Null if `make`, which runs on a worker, gives none.
  Task<ComponentPtr> write_receipts(std::function<Batch()> make);

  bool is_busy() override;
  size_t memory_bytes() const override { return contents_.memory_bytes(); }
  bool flush_due() override;
  void free_spare_memory() override { contents_.leave_rows_to_log(); }
  size_t flushable_bytes() const override;
  void flush(Scheduler::Turn turn, bool to_free_memory) override;
  Duration flush_delay() const override { return flushing_ ? runtime_.now() - flush_moved_at_ : 0us; }
  size_t merges_due() override;
  uint64_t merge_backlog_bytes() override;
  uint64_t next_merge_bytes() override;
  void merge(Scheduler::Turn turn) override;

 private:
  struct FlushPlan;

  bool has_watermark() const { return flush_before_ != kBeginningOfTime; }
  bool can_flush() const;
  bool must_persist() const;
  bool is_quiet(const Slice& slice) const;
  bool is_streaming() const;
  bool is_due(const Slice& slice) const;
  bool strays_overflow() const;
  bool tombstones_overflow() const;
  bool has_expired_component() const;
  FlushPlan plan_flush(bool to_free_memory) const;
  FlushPlan plan_flush_in_replay() const;
  Task<ComponentPtr> write(FlushPart part, const FlushPlan& plan);
  Task<> drop_hidden_rows(FlushPlan& plan, Store::Edit& edit);
  // Returns those that are carried.
  Task<Batch> save_tombstones(FlushPlan& plan, Rows carried_strays, Position swept, Store::Edit& edit);
  Task<> run_flush(bool to_free_memory);
  void note_flush_step();
  void note_flush(const FlushPlan& plan, const Components& written);
  const std::vector<Components>& due_merges();
  Task<> drop_expired(Store::Edit drop);
  std::shared_ptr<Merge> start_merge(const Components& inputs, Timestamp cutoff) const;
  Task<> run_merge(Components inputs);
  ComponentPtr next_to_summarize() const;
  Task<> summarize(ComponentPtr component);
  Task<> run_guarded(Task<> work, Scheduler::Turn turn, bool& running);

  // These are in sweep.cpp.
  const Sweeps& sweeps() const;
  void persist_for_sweep();
  bool sweeps_components() const;
  bool is_unswept(const Component& component) const;
  ComponentPtr next_records_to_sweep() const;
  // The position of the running sweep, once no component of records is left to it. Otherwise zero.
  Position records_swept() const;
  // ComponentInfo::tombstones_applied for new tombstones, so that a sweep which `swept` lacks comes back to
  // them.
  Position applied_to_tombstones(const Checkpoint& checkpoint, Position swept) const;
  // The inputs of one merge, or none.
  Components next_to_sweep() const;
  bool can_end_sweep() const;
  Task<> sweep(Components inputs);
  Task<> save_rules(std::shared_ptr<const TombstoneView> view, bool ends_sweep, Checkpoint& checkpoint,
                    Store::Edit& edit);

  Scheduler& scheduler_;
  Runtime& runtime_;
  const Tuning& tuning_;
  Contents& contents_;

  Timestamp flush_before_ = kBeginningOfTime;
  // As of the last flush.
  size_t strays_carried_ = 0;
  Timestamp strays_settled_before_ = kBeginningOfTime;
  Position persist_through_ = 0;
  std::function<bool()> ask_leader_;
  Instant relied_on_leader_at_;
  Instant last_flush_;
  Instant flush_moved_at_;
  Timestamp closed_through_ = kBeginningOfTime;
  size_t pauses_ = 0;
  bool following_ = false;
  bool expects_late_rows_ = false;
  bool leader_merges_ = false;
  bool flushing_ = false;
  bool merging_ = false;
  bool has_failed_ = false;  // The last flush or merge.

  // The last plan, and what it was made from.
  std::vector<Components> due_merges_;
  std::weak_ptr<const Components> planned_components_;
  MergeMarks planned_marks_;

  std::shared_ptr<void> enrolment_;
  std::shared_ptr<void> scrubbing_;
  TaskScope scope_;
};

}  // namespace millrace::lsm
