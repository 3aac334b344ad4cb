// The tombstones of a tree that are in memory: those since the last flush, and those that it carried. Only
// these can hide a row in memory. With them are all its erasure rules.
//
// Positions here are as tombstones have them: see Checkpoint::earlier_positions.
#pragma once

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "lsm/memory/slice.h"
#include "lsm/rows/erasures.h"
#include "lsm/rows/hash_sieve.h"
#include "lsm/rows/tombstones.h"

namespace millrace::lsm {

// Rules out most keys that have no tombstone, from a few kilobytes. The event loop adds to it while workers
// read it, which only lets more keys through for them.
class TombstoneSieve {
 public:
  explicit TombstoneSieve(size_t room) : words_(std::bit_ceil(room / kHashesPerWord + 1)) {}

  size_t room() const { return words_.size() * kHashesPerWord; }
  size_t memory_bytes() const { return words_.size() * sizeof(uint64_t); }

  void add(uint32_t hash) { words_[word_of(hash)].fetch_or(bits_of(hash), std::memory_order_relaxed); }
  bool may_have(uint32_t hash) const {
    return (~words_[word_of(hash)].load(std::memory_order_relaxed) & bits_of(hash)) == 0;
  }

 private:
  static constexpr size_t kHashesPerWord = 4;

  size_t word_of(uint32_t hash) const { return hash >> 12 & (words_.size() - 1); }
  static uint64_t bits_of(uint32_t hash) { return uint64_t{1} << hash % 64 | uint64_t{1} << hash / 64 % 64; }

  std::vector<std::atomic<uint64_t>> words_;
};

// The committed ones. Immutable.
struct TombstoneView {
  static TombstoneView of(const Checkpoint& checkpoint);

  size_t size() const;
  // By a key's identity hash.
  bool may_have(uint32_t hash) const { return !sieve || sieve->may_have(hash); }
  // No tombstone or rule that hid a row of `time` is later, in memory or not. It is exact to a slice for
  // recent times.
  Position last_within(TimeRange time) const;
  // Of a row in memory that was logged at `position`. Only a later tombstone hides it.
  Position position_of_row(Position position) const {
    return earlier_positions + (position > 0 ? position : carried_through);
  }

  std::vector<TombstoneRun> runs;  // Oldest first.
  TimeRange extent = kNoTime;      // Of those.
  uint64_t logged = 0;             // Ever, and the rows that rules have hidden.
  std::vector<LastTombstone> last;
  Position earlier_positions = 0;
  Position carried_through =
      0;  // Where the log was when the rows that have lost their positions were carried.
  std::shared_ptr<const ErasureRules> rules = std::make_shared<ErasureRules>();
  Sweeps sweeps;
  std::shared_ptr<const TombstoneSieve> sieve;  // Has all of `runs`, if it is there.
};

class RecentTombstones {
 public:
  RecentTombstones() = default;
  explicit RecentTombstones(const Checkpoint& checkpoint);

  const std::shared_ptr<const TombstoneView>& view() const { return view_; }
  size_t memory_bytes() const { return memory_bytes_; }

  // These three count staged tombstones too. `hash` is the key's identity hash.
  bool empty() const { return hashes_.empty(); }
  bool may_have(int64_t time, uint32_t hash) const {
    return time < micros(end_) && sieve_ && sieve_->may_have(hash) && hashes_.contains(hash);
  }
  Tombstone latest(KeyAt key) const;

  // These take positions of the log. `hidden` is as in LoggedRows.
  void stage(Position position, const Batch& hidden);
  void stage(Position position, std::shared_ptr<const Erasure> erasure);
  void commit(Position position);
  void discard_staged();
  // After a flush: of the tombstones through `position`, only `carried` stay.
  void release(Position position, const TombstoneRun& carried);
  // After the flush that has ended the sweep which began at `position`, as tombstones have them.
  void end_sweep(Position position);

 private:
  void commit_erasures(Position position);
  void enter(const TombstoneRun& run);
  void enter_all();
  void make_sieve(size_t hashes);
  void weigh();

  std::shared_ptr<const TombstoneView> view_ = std::make_shared<TombstoneView>();
  std::vector<TombstoneRun> staged_;
  std::vector<std::pair<Position, std::shared_ptr<const Erasure>>> staged_erasures_;
  boost::unordered_flat_set<uint32_t> hashes_;
  std::shared_ptr<TombstoneSieve> sieve_;  // Of those, if there are any. It spares most misses of the cache.
  Timestamp end_ = kBeginningOfTime;
  size_t memory_bytes_ = 0;
};

// Finds the rows of a slice that are hidden. Use it on one thread at a time.
class HiddenInSlice {
 public:
  // It knows only of the rows within `time`.
  HiddenInSlice(std::shared_ptr<const TombstoneView> tombstones, const Shape& shape, const SliceView& slice,
                TimeRange time);

  // Of that slice's rows from `begin` to `end`, in order.
  Rows among(const SliceView& slice, size_t begin, size_t end) const;

 private:
  // A tombstone, among those whose keys have one hash.
  struct Link {
    uint32_t run;
    uint32_t row;
    uint32_t previous;  // Plus one.
  };

  Rows noted(size_t begin, size_t end) const;
  Rows with_tombstones(const SliceView& slice, size_t begin, size_t end) const;

  std::shared_ptr<const TombstoneView> tombstones_;
  std::vector<uint32_t> order_;
  bool has_rules_;
  std::vector<uint64_t> noted_;  // A bit for each row, if the slice has noted any. The rest is then unused.
  std::vector<Link> links_;
  boost::unordered_flat_map<uint32_t, uint32_t> last_links_;  // By the key's hash, plus one.
  HashSieve sieve_;                                           // Of those hashes.
};

}  // namespace millrace::lsm
