// Sorts records so that those which many pane sets treat alike lie together.
//
// Some of the columns and expressions that the sets filter and group by have few values. A *combination* has
// the records that agree in all of those, and a *bucket* is a combination's part in one *step*: a stretch of
// time that no set's panes cut.
#pragma once

#include "window/scan/filler.h"

namespace millrace::window {

// How much an expression that is computed for several sets may take for so many rows. Sets that need more
// compute for themselves, where each has an allowance.
constexpr size_t shared_units_for(size_t rows) { return (size_t{1} << 20) + (rows << 10); }

struct Buckets {
  static constexpr size_t kStepsMax = 2048;
  static constexpr size_t kCombinationsMax = 16'384;
  // Larger arrays would not fit the gaps that a node's records leave in its memory, and so take fresh pages.
  static constexpr size_t kChunkRows = 16'384;

  struct Bucket {
    uint32_t end_row;
    uint16_t step;
    uint16_t combination;
  };

  struct Combination {
    uint32_t size;
    uint32_t some_row;
  };

  // Some records in no order: one combination with one bucket, and no steps.
  static Buckets unsorted(Batch records, std::vector<uint32_t> columns, TimeRange extent);
  // `batches` have the table's `columns`, with `event_time` among them. They stay unsorted unless that pays.
  static Buckets sorted(std::vector<Batch> batches, std::vector<uint32_t> columns, TimeRange extent,
                        uint32_t event_time, std::span<Filler* const> fillers);

  size_t size() const { return list.back().end_row; }
  size_t combination_count() const { return combinations.size(); }
  // Whether it has one value in each combination.
  bool settles(const expr::Formula& formula) const;
  // Null unless it is one of those that they have.
  const Column* column_of(const expr::Formula& formula) const;
  // How many lie together from this one on.
  size_t rows_in_chunk_from(uint32_t row) const {
    return chunks[row / chunks[0].rows].rows - row % chunks[0].rows;
  }
  // These two take each record's combination. The second stays within a chunk.
  Batch records_at(RowSpan rows, RowSpan their_combinations) const;
  Batch records_from(uint32_t first_row, RowSpan their_combinations) const;
  // Gives it such records, with each of the table's columns at its place there. `placed` may have others.
  void turn_to(Batch records, expr::Worksheet& sheet, Batch placed = {}) const;
  size_t memory_bytes() const;

  std::vector<uint32_t> columns;
  std::vector<expr::Formula> computed;
  // Of the table's `columns`, and then of `computed`. Those in `sorted_by` are by combination. The others
  // have only their strings here, and their rows in the chunks, which are equally long but for the last.
  std::vector<Column> values;
  std::vector<Batch> chunks;
  TimeRange extent;

  std::vector<expr::Formula> sorted_by;
  std::vector<TimeRange> steps;  // In order.
  std::vector<Combination> combinations;
  std::vector<Bucket> list;  // By step, and then by combination. None is empty.
};

// About `count` of so many rows, drawn at random, in order. There is at least one.
Rows sample_of(size_t rows, size_t count);
// About how many distinct values so many rows have, given the numbers, from 0, of a sample's.
double estimate_distinct(RowSpan sample, size_t rows);

}  // namespace millrace::window
