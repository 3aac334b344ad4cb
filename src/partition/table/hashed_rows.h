// Rows of a dimension, laid out so that joining a record misses the processor's caches once.
//
// Each series has one slot of 16 bytes, with its last row: the key, the values, and a bound on valid_from.
// The exact valid_from, and the series' earlier rows, are read only for a record that is before that bound.
#pragma once

#include <atomic>

#include "partition/table/dimension.h"
#include "partition/table/packed_values.h"
#include "partition/table/perfect_hash.h"

namespace millrace::partition {

// `key` ends with valid_from.
Batch series_of(const Batch& rows, std::span<const uint32_t> key);

// The records that are looked up.
struct Probes {
  Probes(const Batch& series, std::span<const int64_t> times);

  const Batch& series;
  std::span<const int64_t> times;
  Bytes words;  // A series is known by a word: its one integer, or else its hash.
};

// Safe on any thread. A row is known by an id, which is not its number in the batch.
class HashedRows {
 public:
  static constexpr uint32_t kNone = UINT32_MAX;

  // Some rows, by their ids, and what is needed to read their values.
  struct Found {
    Rows ids;
    std::vector<uint64_t> values;
  };

  // Of two rows with one key, the later counts. With `keeps_rows`, number_of() can be used.
  HashedRows(std::vector<uint32_t> key, const Batch& rows, bool keeps_rows);

  const std::vector<uint32_t>& key() const { return key_; }
  size_t memory_bytes() const;

  // The last row of the probe's series that is not after `time`, or kNone.
  uint32_t find(const Probes& probes, size_t probe, int64_t time) const;
  // The same for each probe at its own time. `unsure` gets those that have none, or whose series is flagged,
  // in no order. They are given some other row.
  Found find_all(const Probes& probes, Rows& unsure) const;
  // It is only a hint, so older states may see it too.
  void flag(const Batch& series) const;

  // Ids are below this, and a few of them belong to no row.
  size_t id_end() const { return slots_.size() + earlier_.size(); }
  Batch read_all(uint32_t first_id, uint32_t end_id, std::span<const DimensionColumn> columns) const;

  int64_t valid_from(uint32_t id) const;
  uint64_t values_of(uint32_t id) const;
  uint32_t number_of(uint32_t id) const { return values_.number_in(values_of(id)); }
  // The column is not one of the series.
  Column read(DimensionColumn column, const Found& found) const;

 private:
  // The top byte of a slot's values is its era: a place in `era_ends_`.
  static constexpr uint64_t kFlaggedEra = 255;
  static constexpr uint32_t kSlotsPerStart = 4;

  struct alignas(16) Slot {
    uint64_t word;  // If the slot is free, that of another.
    std::atomic<uint64_t> values;
  };
  struct [[gnu::packed]] Earlier {
    uint32_t slot;
    int64_t valid_from;
    uint64_t values;
  };

  void fill(std::span<const uint64_t> words, const Column& times, std::span<const uint64_t> values);
  void choose_eras(std::span<const int64_t> times, RowSpan last_rows);
  void pack_valid_from(std::span<const int64_t> by_slot);
  uint32_t find_in(uint32_t slot, const Probes& probes, size_t probe, int64_t time) const;
  void find_earlier(const Probes& probes, RowSpan some, Found& found, Rows& unsure) const;
  void confirm_series(const Probes& probes, const Found& found, Rows& unsure) const;
  Column read_words(Type type, RowSpan ids) const;
  bool is_of_series(uint32_t id, const Probes& probes, size_t probe) const;

  std::vector<uint32_t> key_;
  bool has_exact_words_;
  bool is_empty_;
  PackedValues values_;
  PerfectHash hash_;
  mutable std::vector<Slot> slots_;  // Their places are the first ids.
  uint32_t home_of_spare_word_ = 0;  // The slot whose word the free ones have.
  std::vector<int64_t> era_ends_;    // No row of an era begins later. They ascend.
  // The slots' valid_from, as bit-packed distances from the least.
  Buffer valid_from_;
  int64_t least_valid_from_ = 0;
  unsigned valid_from_bits_ = 0;
  std::vector<Earlier> earlier_;  // In order of slot, valid_from and row. They have the other ids.
  Rows earlier_starts_;           // For every few slots, and then the end. Empty if there are no such rows.
};

}  // namespace millrace::partition
