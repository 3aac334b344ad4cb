// Rows on their way into a tree.
#pragma once

#include "base/time.h"
#include "column/row_frame.h"
#include "lsm/rows/shape.h"

namespace millrace::lsm {

// Frames that came together, with what identity needs of their rows. Rows are numbered through all of them.
class Arrival {
 public:
  // `frames` lie in `bytes`, and have been checked. `keys` is their rows, with at least the key's columns.
  Arrival(Bytes bytes, std::vector<RowFrame> frames, const Batch& keys, std::span<const uint32_t> key,
          uint32_t time);
  // For rows that will not be offered to a tree.
  Arrival(Bytes bytes, std::vector<RowFrame> frames);

  size_t size() const { return starts_.back(); }
  std::span<const RowFrame> frames() const { return frames_; }
  uint32_t first_row(size_t frame) const { return starts_[frame]; }
  std::span<const int64_t> times() const { return times_.as<int64_t>(); }
  std::span<const uint32_t> hashes() const { return hashes_.as<uint32_t>(); }

  Bytes reading;             // For Shape::same_record.
  bool must_repack = false;  // Some of its rows must not reach the log, even beside others in their frame.

 private:
  Bytes bytes_;
  std::vector<RowFrame> frames_;
  Rows starts_;
  Bytes times_;
  Bytes hashes_;
};

// What identity knows each row's key by: a uint32_t for each. `columns` are the key's, and include `time`.
Bytes identity_hashes(const Batch& keys, std::span<const uint32_t> columns, uint32_t time);

// A series is the records whose keys differ only in time. A record's identity hash is that of its series, XOR
// this of its time. So a filter can have one entry for a series, and be asked without the key's values.
inline uint32_t hash_of_time(int64_t time) {
  const uint64_t mixed = static_cast<uint64_t>(time) * 0x9e3779b97f4a7c15;
  return ((mixed ^ mixed >> 32) * 0xbf58476d1ce4e5b9) >> 32;
}

struct AdmitRules {
  // A new key whose time is outside this is kAbsent rather than inserted.
  TimeRange insertable;
  // The generation of a snapshot whose find() called all these rows absent. A row is then kUnknown only if a
  // later flush overlaps its time.
  std::optional<uint64_t> searched;
};

// Some rows of one frame, for Tree::admit.
struct Offer {
  const Arrival* arrival;
  uint32_t frame;
  RowSpan rows;  // Of the arrival. They ascend.
  AdmitRules rules;
  std::span<Verdict> verdicts;  // By row of the arrival. Set for each of `rows`.

  const RowFrame& packed() const { return arrival->frames()[frame]; }
  bool is_whole() const { return rows.size() == packed().rows(); }
  uint32_t row_in_frame(size_t i) const { return rows[i] - arrival->first_row(frame); }
};

size_t count_inserted(std::span<const Verdict> verdicts);

// The rows of several offers, numbered through all of them.
struct Offered {
  explicit Offered(std::span<const Offer> offers);

  size_t size() const { return starts.back(); }
  void prefetch(size_t row) const;
  void load(size_t row, std::span<const Type> types, BorrowedRow& out) const;
  size_t offer_of(size_t row) const;
  // Tells the offers.
  void give_verdicts() const;

  std::span<const Offer> offers;
  Rows starts;  // Of each offer's rows, and then their end.
  std::vector<int64_t> times;
  std::vector<uint32_t> hashes;
  std::vector<Verdict> verdicts;
};

}  // namespace millrace::lsm
