// The storage behind an Accumulator: one cell of some kind for each group.
#pragma once

#include "column/batch_encoding.h"
#include "column/flags.h"
#include "column/runs.h"
#include "expr/aggregate.h"
#include "expr/columns.h"
#include "expr/states/block.h"
#include "expr/types.h"

namespace millrace::expr {

// Which cell of one accumulator goes to which of another. A null array stands for 0, 1, 2...
struct Mapping {
  size_t count;
  const uint32_t* to = nullptr;
  const uint32_t* from = nullptr;

  // Calls `visit(to, from)` for each pair.
  template <class Visit>
  [[gnu::always_inline]] void for_each(Visit visit) const {
    const auto [pairs, targets, sources] = *this;
    if (targets == nullptr && sources == nullptr) {
      for (size_t i = 0; i < pairs; ++i) visit(i, i);
    } else if (sources == nullptr) {
      for (size_t i = 0; i < pairs; ++i) visit(targets[i], i);
    } else if (targets == nullptr) {
      for (size_t i = 0; i < pairs; ++i) visit(i, sources[i]);
    } else {
      for (size_t i = 0; i < pairs; ++i) visit(targets[i], sources[i]);
    }
  }

  // The same, for a visit that vectors can make. Where the cells on both sides are neighbours, as most of a
  // sorted pane's are, it needs no lookup.
  template <class Visit>
  [[gnu::always_inline]] void for_each_in_runs(Visit visit) const {
    constexpr size_t kStep = 16;
    constexpr size_t kMissesMax = 4;  // More than hits.
    using Numbers = uint32_t __attribute__((ext_vector_type(kStep)));
    const auto [pairs, targets, sources] = *this;
    const auto at = [](const uint32_t* cells, size_t i) -> size_t { return cells != nullptr ? cells[i] : i; };
    const auto ascend = [] [[gnu::always_inline]] (const uint32_t* cells, size_t i, size_t first_cell) {
      if (cells == nullptr) return true;
      constexpr Numbers kAscending{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15};
      Numbers some;
      std::memcpy(&some, cells + i, sizeof some);
      return __builtin_reduce_or((some - static_cast<uint32_t>(first_cell)) ^ kAscending) == 0;
    };
    size_t done = 0;
    for (size_t misses = 0; done + kStep <= pairs && misses <= kMissesMax + done / (2 * kStep);) {
      const size_t target = at(targets, done);
      const size_t source = at(sources, done);
      size_t length = 0;
      while (done + length + kStep <= pairs && ascend(targets, done + length, target + length) &&
             ascend(sources, done + length, source + length))
        length += kStep;
      for (size_t i = 0; i < length; ++i) visit(target + i, source + i);
      done += length;
      if (length > 0) continue;
      for (const size_t end = done + kStep; done < end; ++done) visit(at(targets, done), at(sources, done));
      ++misses;
    }
    for (; done < pairs; ++done) visit(at(targets, done), at(sources, done));
  }
};

enum class Direction : int8_t { kAdd = 1, kSubtract = -1 };

// See Accumulator for the contracts.
class Cells {
 public:
  virtual ~Cells() = default;

  virtual size_t size() const = 0;
  virtual void grow(size_t groups) = 0;
  // `inputs` has the state's inputs, and at least one row.
  virtual void update(const Batch& inputs, RowSpan groups) = 0;
  // The same, for groups that come in runs, as they do without GROUP BY and in sorted data. Row by row, each
  // addition to a cell would have to wait for the one before.
  virtual void update_runs(const Batch& inputs, const Runs& groups);
  // Only counts, sums and runners-up. See Accumulator::add_summaries().
  virtual void add_totals(const Column& totals, RowSpan groups);
  // `from` is of the same class. Only states that can undo merges are asked to subtract.
  virtual void merge(const Cells& from, const Mapping& mapping, Direction direction) = 0;
  // Only states that pick a row.
  virtual void flag_changes(const Cells& from, const Mapping& mapping, uint8_t* flags) const;
  // Only counts, sums, minima and maxima of values that fit a 64-bit slot.
  virtual void add_blocks(const Blocks& blocks);
  virtual Column finish() const = 0;
  virtual size_t memory_bytes() const = 0;
  virtual void save(Buffer& out) const = 0;
  // Only on cells that are empty.
  virtual void load(Reader& in) = 0;
  virtual void settle() {}

  // Some cells have a better way to do these than by merging into new ones. The others say so by null or
  // false, and do nothing.
  virtual std::unique_ptr<Cells> copy() const { return nullptr; }
  virtual bool forget(RowSpan /*groups*/) { return false; }
  virtual bool load_some(Reader& /*in*/, RowSpan /*groups*/) { return false; }
};

std::unique_ptr<Cells> make_cells(const State& state);

// What make_cells() chooses from.
std::unique_ptr<Cells> make_counts(bool of_rows = false);
std::unique_ptr<Cells> make_exact_sums(const State& state);
std::unique_ptr<Cells> make_float_sums(const State& state);
std::unique_ptr<Cells> make_squared_deviations();
std::unique_ptr<Cells> make_extremes(const State& state);
std::unique_ptr<Cells> make_runners_up(const State& state);
std::unique_ptr<Cells> make_champions(const State& state);
std::unique_ptr<Cells> make_distinct_sketches();
std::unique_ptr<Cells> make_quantile_sketches();
std::unique_ptr<Cells> make_distinct(const State& state);
std::unique_ptr<Cells> make_distinct_integers(const State& state);
std::unique_ptr<Cells> make_percentiles(const State& state);
std::unique_ptr<Cells> make_strings(const State& state);

inline double checked_fraction(double fraction) {
  if (fraction >= 0 && fraction <= 1) return fraction;
  throw Error(sqlstate::kOutOfRange, "percentile value {} is not between 0 and 1", fraction);
}

// The value at `fraction` of a finished kQuantileSketch. Empty if it has no values.
std::optional<double> sketch_quantile(std::string_view sketch, double fraction);

// Calls `visit(row)` for each row that is not NULL.
template <class Visit>
void for_each_value(const Column& column, Visit visit) {
  const size_t rows = column.size();
  const char* const nulls = null_flags(column);
  for (size_t row = 0; row < rows; ++row) {
    if (nulls == nullptr || nulls[row] == 0) visit(row);
  }
}

inline void check_saved(bool holds) {
  if (!holds) throw Error(sqlstate::kDamaged, "an encoded aggregate state is inconsistent");
}

// Arrays of integers are saved as packed columns of their 64-bit words.
template <class T>
inline constexpr size_t kWordsIn = sizeof(T) / 8;

template <class T>
void save_integers(Buffer& out, const std::vector<T>& values) {
  for (size_t word = 0; word < kWordsIn<T>; ++word) {
    const auto word_of = [word, data = values.data()](size_t i) {
      return static_cast<int64_t>(data[i] >> (64 * word));
    };
    // A few large groups would otherwise set the width for all.
    encode_column({kBigint, generate<int64_t>(values.size(), word_of)}, Effort::kThorough, out);
  }
}

// Their first column has been read.
template <class T>
void load_integers(const Column& first, Reader& in, std::vector<T>& values) {
  for (size_t word = 0; word < kWordsIn<T>; ++word) {
    const Column column = word == 0 ? first : Column::decode(in);
    check_saved(column.type == kBigint && (word == 0 || column.size() == values.size()));
    const auto words = column.as<uint64_t>();
    if (word == 0) {
      values.assign(words.begin(), words.end());
    } else {
      for (size_t i = 0; i < words.size(); ++i) values[i] |= static_cast<T>(words[i]) << (64 * word);
    }
  }
}

template <class T>
void load_integers(Reader& in, std::vector<T>& values) {
  load_integers(Column::decode(in), in, values);
}

// Cells that are each an object with heap_bytes() and a codec.
template <class Cell>
class ObjectCells : public Cells {
 public:
  size_t size() const override { return cells_.size(); }
  void grow(size_t groups) override { cells_.resize(groups); }
  size_t memory_bytes() const override { return cells_.capacity() * sizeof(Cell) + heap_bytes_; }
  void save(Buffer& out) const override { encode(out, cells_); }

  void load(Reader& in) override {
    cells_ = decode<std::vector<Cell>>(in);
    for (const Cell& cell : cells_) heap_bytes_ += cell.heap_bytes();
  }

  void merge(const Cells& from, const Mapping& mapping, Direction direction) override {
    const std::vector<Cell>& others = static_cast<const ObjectCells&>(from).cells_;
    mapping.for_each([&](size_t to, size_t source) {
      change(to, [&](Cell& cell) { merge_cell(cell, others[source], direction); });
    });
  }

 protected:
  virtual void merge_cell(Cell& cell, const Cell& other, Direction direction) const = 0;

  const std::vector<Cell>& cells() const { return cells_; }

  template <class Change>
  void change(size_t group, Change apply) {
    Cell& cell = cells_[group];
    heap_bytes_ -= cell.heap_bytes();
    apply(cell);
    heap_bytes_ += cell.heap_bytes();
  }

 private:
  std::vector<Cell> cells_;
  size_t heap_bytes_ = 0;
};

}  // namespace millrace::expr
