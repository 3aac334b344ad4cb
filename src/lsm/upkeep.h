// A tree's work in the background: flushes, merges and retention.
#pragma once

#include "lsm/memory_table.h"
#include "lsm/store.h"

namespace millrace::lsm {

// What a tree's foreground and background share.
struct Contents {
  Store& store;
  MemoryTable memory;
  Commit committed;
  Timestamp cutoff = kBeginningOfTime;
};

// Destroying it abandons whatever is running, which leaves the store as it was before that or as it would
// have been after.
class Upkeep final : public Scheduler::Member {
 public:
  // `on_flushed` is called when memory has been released.
  Upkeep(Scheduler& scheduler, Contents& contents, std::function<void()> on_flushed);

  void flush_before(Timestamp time) { flush_before_ = std::max(flush_before_, time); }
  void persist_through(Position position);
  // After a commit.
  void check_strays();
  uint64_t merge_backlog_bytes();

  bool flush_due() override;
  size_t flushable_bytes() const override;
  void flush(Scheduler::Turn turn, bool to_free_memory) override;
  uint64_t next_merge_bytes() override;
  void merge(Scheduler::Turn turn) override;

 private:
  struct FlushPlan;

  bool can_flush() const;
  bool is_due(const Slice& slice) const;
  bool strays_overflow() const;
  bool has_expired_component() const;
  FlushPlan plan_flush(bool to_free_memory) const;
  Task<> run_flush(FlushPlan plan);
  const std::vector<Components>& due_merges();
  Task<> run_merge(Components inputs);
  Task<> run_guarded(Task<> work, Scheduler::Turn turn, bool& running);

  Scheduler& scheduler_;
  Runtime& runtime_;
  const Tuning& tuning_;
  Contents& contents_;
  std::function<void()> on_flushed_;
  Timestamp flush_before_ = kBeginningOfTime;
  Position persist_through_ = 0;
  Instant last_flush_;
  Timestamp last_flush_begin_ = kBeginningOfTime;
  bool flushing_ = false;
  bool merging_ = false;

  // The last plan, and what it was made from.
  std::vector<Components> due_merges_;
  std::weak_ptr<const Components> planned_components_;
  Timestamp planned_closed_through_ = kBeginningOfTime;

  std::shared_ptr<void> enrolment_;
  TaskScope scope_;
};

}  // namespace millrace::lsm
