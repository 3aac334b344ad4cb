// An erasure rule names a key, which need not be the tree's, and a range of event time. It hides the rows
// that match, and the tree's owner logs no such row after it. So it can be applied to any row, any number of
// times.
//
// A tree keeps its rules in memory and in its manifest until a sweep has taken their rows out of every file.
// Then only their receipts remain. See docs/internals/erasure.md.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "lsm/rows/keys.h"
#include "lsm/rows/row_source.h"

namespace millrace::lsm {

// All of a rule but its key.
struct RuleTerms {
  // These follow the key's columns, or the receipt's digest.
  static constexpr size_t kColumns = 4;

  static std::vector<Type> after(std::vector<Type> types);
  static RuleTerms of(const Batch& rules, size_t row);
  // To the columns from `first` on.
  void add_to(BatchBuilder& rules, size_t first) const;
  void add_with_key(BatchBuilder& rules, const Batch& keys, size_t row) const;

  // Whether it is of an erasure without `before`, which also deletes the key's later rows that are stored.
  bool is_whole() const { return times == TimeRange{.end = made_at}; }
  // For a tree with ErasureShape::arrival: covers all rows that arrived at these times, whatever their keys.
  static RuleTerms for_arrivals(TimeRange times) { return {times, kBeginningOfTime}; }
  // In any other tree such a rule covers nothing. Its receipt holds an ErasedKeys::text_digest().
  static RuleTerms for_text(int64_t digest) {
    return for_arrivals({timestamp(digest), timestamp(digest + 1)});
  }
  int64_t text_digest() const { return micros(times.begin); }
  bool names_arrivals() const { return made_at == kBeginningOfTime; }
  // It covers nothing, and says that the rules with that `made_at` were really made by `time`. See Redating.
  static RuleTerms redating(Timestamp made_at, Timestamp time) { return {{time, time}, made_at}; }
  bool redates() const { return times.begin == times.end && times.begin > kBeginningOfTime; }

  TimeRange times;
  Timestamp made_at;
  Position position = 0;  // As a tombstone's. Zero until it is logged.
};

// Gives a column of some rows, by its number in the tree.
using ReadColumn = std::function<Column(uint32_t)>;

// Immutable.
class ErasureRules {
 public:
  ErasureRules() = default;
  // `rows` have a key and then RuleTerms, in any order.
  ErasureRules(ErasureShape shape, const Batch& rows);

  void encode(Buffer& out) const;
  static ErasureRules decode(Reader& in);

  const ErasureShape& shape() const { return shape_; }
  const Batch& rows() const { return rows_; }  // In the order of their keys.
  const Batch& keys() const { return keys_; }
  bool empty() const { return rows_.rows == 0; }
  bool blanks() const { return shape_.blanked_from.has_value(); }
  size_t memory_bytes() const;

  ErasureRules with(const ErasureRules& later, Position position) const;
  ErasureRules after(Position position) const;
  ErasureRules through(Position position) const;

  // False if no rule after `applied` covers a row whose time in the tree is within `extent`.
  bool may_cover(TimeRange extent, Position applied = 0) const {
    return last_position_ > applied && extent_.overlaps(extent);
  }
  // The first and the end of the rules whose first key column is within two values. NULL is no limit.
  std::pair<size_t, size_t> between(const Column& limits) const;
  // The first rule of a key, or where that would be.
  size_t first_of(const Batch& keys, size_t row) const;

  // Of the last whole erasure of each row's key, or zero. There must be a rule.
  std::vector<Position> whole_erasures_of(const ReadColumn& read) const;
  // Whether a rule from RuleTerms::for_arrivals() overlaps `extent`.
  bool names_arrivals(TimeRange extent) const;

  // The rows that rules cover, in order.
  Rows among(const ReadColumn& read) const;
  // Likewise, for rows that are sorted by the first key column, and only those rules.
  Rows among_sorted(const ReadColumn& read, RowSpan rules) const;
  // Only if they blank.
  RowSource blanked(RowSource rows) const;

 private:
  Batch read_keys(const ReadColumn& read) const;
  Rows covered(const Batch& keys, Rows candidates, const ReadColumn& read) const;

  ErasureShape shape_;
  Batch rows_;
  Batch keys_;
  boost::unordered_flat_set<uint64_t> hashes_;
  std::vector<TimeRange> arrivals_;  // Sorted, and each ends no earlier than those before it.
  TimeRange extent_ = kNoTime;
  Position last_position_ = 0;
};

// What one log entry erases.
struct Erasure {
  uint64_t rows = 0;               // How many stored rows it hides, if they were counted.
  std::vector<TimeRange> touched;  // They cover those rows' times in the tree.
  ErasureRules rules;
  bool begins_sweep = false;  // Of these rules and all earlier ones, and of the tombstones so far.
  Batch hidden;               // The rows that it hides, if the tree's owner needs them.
};

// Both ascend.
Rows union_of(Rows rows, RowSpan others);

// `values` are those from row `first` on, and `rows` ascend.
Column with_nulls_at(Column values, RowSpan rows, size_t first = 0);

}  // namespace millrace::lsm
