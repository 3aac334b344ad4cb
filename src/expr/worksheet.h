// Works out each distinct expression once a batch, however many groupings use it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "expr/evaluator.h"
#include "expr/ranks.h"
#include "expr/states/block.h"

namespace millrace::expr {

// An expression made ready for a worksheet. Immutable, cheap to copy and safe on any thread.
class Formula {
 public:
  explicit Formula(const Expr& expr);

  const Expr& expr() const { return parts_->expr; }
  const Evaluator& evaluator() const { return parts_->evaluator; }

 private:
  friend class Worksheet;

  struct Parts {
    Expr expr;
    Evaluator evaluator;
  };

  std::shared_ptr<const Parts> parts_;
  std::optional<uint32_t> column_;  // If that is all it is. Its parts would seldom be in the cache.
};

// Likewise for the terms of an AND.
class Condition {
 public:
  explicit Condition(std::span<const Expr> terms);

 private:
  friend class Worksheet;

  // One term, or all that bound one number.
  struct Test {
    Formula term;
    Formula operand;  // The number, or else the term again.
    std::optional<RankRange> range;
  };

  std::vector<Test> tests_;  // In the order in which to try them.
};

// One batch at a time, and what has been computed from it.
//
// An expression is computed for the whole batch once its users between them want a good part of the rows, and
// until then for just the rows that each wants. Either way, it throws only for a row that is wanted.
class Worksheet {
 public:
  // A column's values as blocks.
  struct Measure {
    const Block* blocks;
    Bytes misfits;  // Flags the values that their blocks leave out. Empty if none.
    bool is_whole;  // It has every row of the batch, and not just those that were asked for.
  };

  // It has at least one row.
  void turn_to(Batch batch);
  const Batch& batch() const { return batch_; }

  // One value for each selected row.
  Column evaluate(const Formula& formula, Selection rows = {});
  Batch evaluate(std::span<const Formula> formulas, Selection rows = {});
  // Removes the rows for which the condition is not true.
  void narrow(const Condition& condition, Bitmap& rows);
  // The formula suits a block. Valid until the next call for an equal formula.
  Measure measure(const Formula& formula, Selection rows = {});

  size_t memory_bytes() const;

 private:
  // Whether it pays to compute something for the whole batch.
  class Demand {
   public:
    // True if `rows` more make it so, or if it was so for the last batch.
    bool add(size_t rows, size_t batch_rows);
    void turn();

   private:
    size_t rows_ = 0;
    bool is_high_ = false;
    bool was_high_ = false;
  };

  struct Entry {
    uint64_t page = 0;        // The batch that the rest is for.
    bool has_failed = false;  // For some row of some batch, so that it is not tried on whole ones again.
    Demand for_values;
    std::optional<Column> values;
    std::optional<Bitmap> truths;
    std::optional<Ranks> ranks;
    Demand for_blocks;
    std::optional<Measure> measure;
    Bank blocks;
  };

  Entry& find_entry(const Formula& formula);
  // For this batch.
  Entry& entry_of(const Formula& formula);
  // Null if it is better, or only safe, to compute `rows` of them.
  const Column* whole(const Formula& formula, size_t rows);
  // False, having done nothing, if it is better to test just those rows.
  bool narrow_by_whole(const Condition::Test& test, Bitmap& rows);

  Batch batch_;
  uint64_t page_ = 0;
  std::vector<Entry> column_entries_;
  std::map<Expr, Entry> entries_;
  // Spares comparing expressions. It keeps the formulas, so that no other can have their addresses.
  boost::unordered_flat_map<const Formula::Parts*, std::pair<Entry*, Formula>> known_;
};

}  // namespace millrace::expr
