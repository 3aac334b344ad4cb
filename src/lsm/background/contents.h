// What a tree holds beyond its store: rows in memory, and log entries that a follower has put off decoding.
#pragma once

#include <boost/container/deque.hpp>

#include "lsm/background/scheduler.h"
#include "lsm/disk/store.h"
#include "lsm/memory/memory_table.h"
#include "lsm/read/tombstone_reader.h"
#include "lsm/rows/logged_rows.h"

namespace millrace::lsm {

class Contents {
 public:
  // Starts as of the store's checkpoint.
  Contents(Scheduler& scheduler, Store& store, Shape shape);
  ~Contents() { scheduler_.account_memory(accounted_bytes_, 0); }

  Store& store() const { return store_; }
  MemoryTable& memory() { return *memory_; }
  // The last commit, and the last that memory() reflects. Those between are deferred.
  const Commit& latest() const { return deferred_.empty() ? applied_ : deferred_.back().commit; }
  const Commit& applied() const { return applied_; }
  // Rows that came from a checkpoint have lost their positions, which are this or less.
  Position positions_known_after() const { return positions_known_after_; }
  Timestamp cutoff() const { return std::max(cutoff_, store_.cutoff()); }
  size_t memory_bytes() const { return memory_->memory_bytes() + deferred_bytes_; }
  size_t deferred_bytes() const { return deferred_bytes_; }
  bool has_deferred() const { return !deferred_.empty(); }
  uint64_t unflushed_rows() const;
  // Among those, and in components.
  int64_t hidden_rows() const;
  // As of applied(), or of the checkpoint if that is later.
  Tombstones tombstones() const { return {memory_->tombstones().view(), store_.tombstones()}; }

  // As in Tree. Nothing may be deferred when the first two are called.
  void append(Position position, LoggedRows logged);
  void commit(Commit commit);
  void defer(Commit commit, std::string_view rows);
  void drop_before(Timestamp cutoff) { cutoff_ = std::max(cutoff_, cutoff); }

  // As in Tree.
  void set_log(Reread reread) { reread_ = std::move(reread); }
  void expect_to_lead(bool expected) { expects_to_lead_ = expected; }
  // Frees the rows of deferred entries that the log can give again.
  void leave_rows_to_log();

  // Applies some deferred entries, in a few milliseconds. It stops at one whose rows were left to the log.
  void replay_some();
  // Likewise, after reading those back. Throws kDamaged if that fails.
  Task<> fetch_and_replay_some();
  // Applies the deferred entries on workers, and builds the identity sets there. It leaves those that there
  // is no memory for. Only if it is_worth_workers(), and no flush may run meanwhile.
  Task<> replay_on_workers();
  bool is_worth_workers() const;
  // Makes memory what the store's checkpoint says. The deferred entries after that are kept.
  void rebase();
  // Likewise, but they are not: the log will be replayed.
  void restart();
  // Tells the scheduler of a change made through memory().
  void account_memory();

 private:
  struct Deferred {
    Commit commit;
    Bytes rows;
    LoggedCounts counts;

    bool is_left_to_log() const { return !counts.is_empty && rows.empty(); }
  };

  using Entries = std::vector<Deferred>;

  // Some of the deferred entries from the `first` on, with their rows.
  Task<Entries> lend_entries(size_t first);
  MemoryTable checkpointed_memory() const;
  size_t rows_beyond_checkpoint(const Deferred& entry) const;
  void hold_rows(Deferred& entry, std::string_view rows);
  void replay(Deferred entry);
  Deferred take_deferred();

  Scheduler& scheduler_;
  Store& store_;
  std::optional<MemoryTable> memory_;
  Commit applied_;
  Position positions_known_after_ = 0;
  uint64_t rebases_ = 0;
  Timestamp cutoff_ = kBeginningOfTime;
  Reread reread_;
  bool expects_to_lead_ = true;
  // Unlike the standard one, it takes no memory until it is used.
  boost::container::deque<Deferred> deferred_;
  Arena arena_;  // Of their rows.
  size_t deferred_bytes_ = 0;
  uint64_t deferred_rows_ = 0;  // That the checkpoint does not count.
  size_t accounted_bytes_ = 0;
};

}  // namespace millrace::lsm
