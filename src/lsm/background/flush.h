// Writing rows from memory to components, on a worker.
#pragma once

#include "lsm/disk/component_writer.h"
#include "lsm/memory/slice.h"

namespace millrace::lsm {

// Some of the strays.
struct Strays {
  PackedRows::View all;
  Rows rows;  // They ascend.
  Position last_position = 0;
};

// What a flush does with the strays. Those in none of these have expired.
struct StraySplit {
  std::vector<Strays> joining;  // For each of the slices that are being flushed, those of its period.
  std::vector<Strays> written;  // Each is to be a component, unless it is too large.
  Rows carried;
  Bytes carried_bytes;
};

struct StrayRules {
  Timestamp cutoff;
  Timestamp settled_before;  // Few more rows are expected before this.
  size_t carried_rows_max;
  std::vector<TimeRange> slices;  // Those that are being flushed.
  Position position;              // Of the flush.
};

// Of the strays that join no slice, carries all if they are few. Otherwise it carries the latest, and several
// times as many if they are not settled: a component that overlaps live traffic sends every fresh row to the
// disk to be checked. Unsettled ones that must be written are cut by time, so that such a row meets few of
// them.
StraySplit split_strays(const SliceView& strays, const Shape& shape, const StrayRules& rules);

// The rows of one component.
class FlushPart {
 public:
  void add(Strays strays);
  void add(const SliceView& slice, size_t begin, size_t end);

  size_t rows() const { return rows_; }
  bool has_only_strays() const { return stretches_.empty(); }
  Position last_position() const { return last_position_; }
  RowSource source() &&;

 private:
  struct Stretch {
    size_t slice;
    size_t begin;
    size_t end;
  };

  std::vector<PackedRows::View> slices_;
  std::vector<Stretch> stretches_;
  std::vector<Strays> strays_;
  size_t rows_ = 0;
  Position last_position_ = 0;
};

// Cuts `slices`, which ascend, into parts of about `rows_max` and `bytes_max` at most. Settled neighbours in
// one bucket share a part, which saves merging them and copying them twice when a backlog or a load is
// flushed.
std::vector<FlushPart> cut_into_parts(std::span<const SliceView> slices, StraySplit& strays, size_t rows_max,
                                      size_t bytes_max, Timestamp settled_before);

}  // namespace millrace::lsm
