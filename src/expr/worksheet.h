// Works out each distinct expression once a batch, however many groupings use it.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_map.hpp>

#include "expr/evaluator.h"
#include "expr/ranks.h"
#include "expr/states/block.h"

namespace millrace::expr {

// An expression made ready for a worksheet. Immutable, cheap to copy and safe on any thread.
class Formula {
 public:
  explicit Formula(const Expr& expr);

  const Expr& expr() const { return parts_->expr; }
  bool can_fail() const { return parts_->can_fail; }
  // All that its value depends on: columns, and fields that it picks from jsonb columns.
  std::span<const Formula> leaves() const { return parts_->is_leaf ? std::span(this, 1) : parts_->leaves; }

  bool operator==(const Formula& other) const {
    return parts_ == other.parts_ ||
           (hash_ == other.hash_ && (column_ ? column_ == other.column_ : expr() == other.expr()));
  }
  friend size_t hash_value(const Formula& formula) { return formula.hash_; }

 private:
  friend class Worksheet;

  struct Parts {
    Expr expr;
    Evaluator evaluator;
    bool can_fail;
    bool is_leaf;
    std::vector<Formula> leaves;
    std::optional<Evaluator> from_leaves;  // If some are fields. It takes a batch of their values.
  };

  std::shared_ptr<const Parts> parts_;
  size_t hash_;
  std::optional<uint32_t> column_;  // If that is all it is. Its parts would seldom be in the cache.
};

// Likewise for a condition: one term, or all that bound one number.
struct Predicate {
  static Predicate of(const Expr& term);

  bool operator==(const Predicate& other) const { return term == other.term; }
  friend size_t hash_value(const Predicate& predicate) { return hash_value(predicate.term); }

  Formula term;
  Formula operand;  // The number, or else the term again.
  std::optional<RankRange> range;
};

// Those of an AND, in the order in which to try them.
std::vector<Predicate> predicates_of(std::span<const Expr> terms);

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
  // Spares it computing a formula for this batch.
  void provide(const Formula& formula, Column values) { entry_of(formula).values = std::move(values); }

  // One value for each selected row.
  Column evaluate(const Formula& formula, Selection rows = {});
  Batch evaluate(std::span<const Formula> formulas, Selection rows = {});
  // Removes the rows for which some predicate is not true. False if none is left.
  bool narrow(std::span<const Predicate> predicates, Bitmap& rows);
  // All the rows for which it is true.
  const Bitmap& passing(const Predicate& predicate);
  // The formula suits a block. Valid until the next call for an equal formula.
  Measure measure(const Formula& formula, Selection rows = {});
  // Null if it is better, or only possible, to measure `rows` rows one by one.
  const BlockColumns* block_columns(const Formula& formula, size_t rows);

  // Whether it has thrown for rows that were wanted.
  bool has_thrown(const Formula& formula) { return find_entry(formula).has_thrown; }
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

  // A formula's values for each of the strings that batch after batch has, and then for NULL.
  struct ByString {
    Strings strings;
    size_t rows = 0;  // That have had them.
    std::optional<Column> values;
  };

  struct Entry {
    uint64_t page = 0;        // The batch that the rest is for.
    bool has_failed = false;  // For some row of some batch, so that it is not tried on whole ones again.
    bool has_thrown = false;
    Demand for_values;
    std::optional<Column> values;
    std::optional<Bitmap> truths;
    std::optional<Ranks> ranks;
    Demand for_blocks;
    std::optional<Measure> measure;
    Bank blocks;
    std::optional<std::optional<BlockColumns>> block_columns;
    std::unique_ptr<ByString> by_string;
  };

  Entry& find_entry(const Formula& formula);
  // For this batch.
  Entry& entry_of(const Formula& formula);
  // Null if it is better, or only safe, to compute `rows` of them.
  const Column* whole(const Formula& formula, size_t rows);
  Column compute(const Formula& formula, Selection rows);
  // Nothing unless it depends on one text alone, whose values repeat.
  std::optional<Column> compute_by_string(const Formula& formula, Entry& entry);
  Column compute_wanted(const Formula& formula, Selection rows);
  // False, having done nothing, if it is better to test just those rows.
  bool narrow_by_whole(const Predicate& test, Bitmap& rows);

  Batch batch_;
  uint64_t page_ = 0;
  std::vector<Entry> column_entries_;
  boost::unordered_map<Formula, Entry> entries_;
  // Spares comparing expressions. It keeps the formulas, so that no other can have their addresses.
  boost::unordered_flat_map<const Formula::Parts*, std::pair<Entry*, Formula>> known_;
};

}  // namespace millrace::expr
