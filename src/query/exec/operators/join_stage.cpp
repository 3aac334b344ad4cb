// A hash join. Without keys every row has the same one, which makes it a nested loop.
#include "column/builder.h"
#include "column/flags.h"
#include "expr/group_table.h"
#include "query/exec/core/stage.h"
#include "query/exec/operators/join_keys.h"
#include "query/parse/errors.h"
#include "query/plan/plan.h"

namespace millrace::query {
namespace {

using Kind = Join::Kind;

constexpr uint32_t kEnd = expr::GroupTable::kNoGroup;

Batch side_by_side(Batch left, const Batch& right) {
  left.columns.insert(left.columns.end(), right.columns.begin(), right.columns.end());
  return left;
}

// The right side's rows by key, each key's in a chain.
class Index {
 public:
  Index(Batch rows, const JoinKeys& keys)
      : rows_(std::move(rows)),
        groups_(types_of_values(keys.of(JoinKeys::kRight))),
        next_(rows_.rows, kEnd) {}

  const Batch& rows() const { return rows_; }
  bool built() const { return indexed_ == rows_.rows; }
  bool has_null_key() const { return has_null_key_; }
  // Whether each key is in one row, whose number is then that of its group.
  bool is_unique() const { return !has_null_key_ && !has_repeated_key_; }
  uint32_t next(uint32_t row) const { return next_[row]; }
  size_t memory_bytes() const {
    return rows_.memory_bytes() + groups_.memory_bytes() +
           (next_.size() + chains_.size() * 2) * sizeof(uint32_t);
  }

  Batch next_rows() const { return rows_.slice(indexed_, std::min(indexed_ + kStepRows, rows_.rows)); }

  // Takes the keys of next_rows().
  void add(const Batch& keys) {
    Rows groups;
    groups_.assign(keys, groups);
    chains_.resize(groups_.size());
    for (size_t i = 0; i < keys.rows; ++i, ++indexed_) {
      if (has_null(keys, i)) {
        has_null_key_ = true;
        continue;
      }
      Chain& chain = chains_[groups[i]];
      has_repeated_key_ |= chain.first != kEnd;
      (chain.first == kEnd ? chain.first : next_[chain.last]) = indexed_;
      chain.last = indexed_;
    }
  }

  // The first row with each key, or kEnd.
  Rows find(const Batch& keys) const {
    Rows found;
    groups_.find(keys, found);
    if (is_unique()) return found;
    for (uint32_t& row : found) row = row < chains_.size() ? chains_[row].first : kEnd;
    return found;
  }

 private:
  struct Chain {
    uint32_t first = kEnd;
    uint32_t last = kEnd;
  };

  Batch rows_;
  expr::GroupTable groups_;
  std::vector<Chain> chains_;
  Rows next_;
  size_t indexed_ = 0;
  bool has_null_key_ = false;
  bool has_repeated_key_ = false;
};

class JoinStage : public Stage {
 public:
  JoinStage(const Join& join, std::span<const Type> input)
      : join_(join),
        left_types_(input.begin(), input.end()),
        join_keys_(join, input.size()),
        index_(join.right_rows, join_keys_),
        right_matched_(join.keeps_unmatched_right() ? join.right_rows.rows : 0) {
    if (join.condition != expr::boolean(true)) condition_.emplace(join.condition);
  }

  void push(Chunk input) override {
    left_ = std::move(input).dense();
    std::optional<Batch> keys;
    while (!(keys = keys_of(JoinKeys::kLeft, *left_))) {
      while (!index_.built()) index_some();
    }
    keys_ = std::move(*keys);
    candidates_ = index_.find(keys_);
    found_.assign(left_->rows, Found::kNothing);
    left_row_ = 0;
  }

  void finish() override { finished_ = true; }

  std::optional<Chunk> pull() override {
    if (!index_.built()) {
      index_some();
      return Chunk();
    }
    if (left_ && is_lookup()) return look_up();
    if (left_ && left_row_ < left_->rows) return next_pairs();
    if (left_) return rest_of_left();
    if (finished_ && right_row_ < right_matched_.size()) return unmatched_right();
    return std::nullopt;
  }

  bool satisfied() const override { return !join_.keeps_unmatched_left() && index_.rows().rows == 0; }
  size_t memory_bytes() const override {
    return index_.memory_bytes() + (with_nulls_ ? with_nulls_->memory_bytes() : 0);
  }

 private:
  enum class Found : uint8_t { kNothing, kUnknown, kMatch };

  // Nothing if the index must be built again, with fewer keys.
  std::optional<Batch> keys_of(JoinKeys::Side side, const Batch& rows) {
    std::optional<Batch> keys = join_keys_.compute(side, rows);
    if (keys) return keys;
    index_ = Index(join_.right_rows, join_keys_);
    return std::nullopt;
  }

  void index_some() {
    if (const std::optional<Batch> keys = keys_of(JoinKeys::kRight, index_.next_rows())) index_.add(*keys);
  }

  // The usual join with a reference table, where no row has two partners and the left columns need no copy.
  bool is_lookup() const {
    const bool adds_rows =
        join_.kind == Kind::kInner || join_.kind == Kind::kLeft || join_.kind == Kind::kSingle;
    return adds_rows && !condition_ && index_.is_unique();
  }

  Chunk look_up() {
    const Rows missing = rows_where(candidates_.size(),
                                    [found = candidates_.data()](size_t row) { return found[row] == kEnd; });
    Chunk joined{*std::exchange(left_, std::nullopt)};
    if (!missing.empty() && !join_.keeps_unmatched_left()) {
      joined.rows = rows_where(candidates_.size(),
                               [found = candidates_.data()](size_t row) { return found[row] != kEnd; });
    }
    if (!missing.empty() && !with_nulls_) {
      BatchBuilder rows(join_.right_types);
      rows.append(index_.rows());
      rows.append(null_rows(join_.right_types, 1));
      with_nulls_ = rows.view();
    }
    for (const uint32_t row : missing) candidates_[row] = index_.rows().rows;
    joined.batch = side_by_side(std::move(joined.batch),
                                (missing.empty() ? index_.rows() : *with_nulls_).take(candidates_));
    return joined;
  }

  // The next pairs of rows with equal keys.
  std::pair<Rows, Rows> next_candidates() {
    const bool first_decides = join_.adds_mark() && !condition_;
    Rows left;
    Rows right;
    while (left_row_ < left_->rows && left.size() < kStepRows) {
      uint32_t& candidate = candidates_[left_row_];
      if (candidate == kEnd || (join_.adds_mark() && found_[left_row_] == Found::kMatch)) {
        ++left_row_;
        continue;
      }
      left.push_back(left_row_);
      right.push_back(candidate);
      candidate = first_decides ? kEnd : index_.next(candidate);
    }
    return {std::move(left), std::move(right)};
  }

  Chunk next_pairs() {
    const auto [left, right] = next_candidates();
    if (left.empty()) return {};
    Chunk pairs;
    if (condition_ || !join_.adds_mark())
      pairs.batch = side_by_side(left_->take(left), index_.rows().take(right));
    if (!condition_) {
      for (size_t i = 0; i < left.size(); ++i) note_match(left[i], right[i]);
    } else if (join_.kind == Kind::kAny) {
      const Column verdicts = condition_->evaluate(pairs.batch);
      for (size_t i = 0; i < left.size(); ++i) {
        if (verdicts.as<uint8_t>()[i]) note_match(left[i], right[i]);
        if (verdicts.is_null(i)) found_[left[i]] = std::max(found_[left[i]], Found::kUnknown);
      }
    } else {
      pairs.rows = condition_->filter(pairs.batch);
      for (const uint32_t i : *pairs.rows) note_match(left[i], right[i]);
    }
    return join_.adds_mark() ? Chunk() : std::move(pairs);
  }

  void note_match(uint32_t left, uint32_t right) {
    if (join_.kind == Kind::kSingle && found_[left] == Found::kMatch) throw too_many_rows();
    found_[left] = Found::kMatch;
    if (!right_matched_.empty()) right_matched_[right] = true;
  }

  // What the current input still gives once all its pairs have been seen.
  Chunk rest_of_left() {
    Batch left = *std::exchange(left_, std::nullopt);
    if (join_.adds_mark()) {
      left.columns.push_back(marks());
      return {std::move(left)};
    }
    if (!join_.keeps_unmatched_left()) return {};
    Rows unmatched;
    for (uint32_t row = 0; row < left.rows; ++row) {
      if (found_[row] != Found::kMatch) unmatched.push_back(row);
    }
    return {side_by_side(left.take(unmatched), null_rows(join_.right_types, unmatched.size()))};
  }

  Column marks() const {
    const bool nulls_matter = join_.kind == Kind::kIn && index_.rows().rows > 0;
    ColumnBuilder marks(expr::kBoolean);
    for (size_t row = 0; row < found_.size(); ++row) {
      const bool unknown =
          found_[row] == Found::kUnknown || (nulls_matter && (index_.has_null_key() || has_null(keys_, row)));
      if (found_[row] != Found::kMatch && unknown) {
        marks.add_null();
      } else {
        marks.add<uint8_t>(found_[row] == Found::kMatch);
      }
    }
    return marks.view();
  }

  Chunk unmatched_right() {
    Rows unmatched;
    for (; right_row_ < right_matched_.size() && unmatched.size() < kStepRows; ++right_row_) {
      if (!right_matched_[right_row_]) unmatched.push_back(right_row_);
    }
    return {side_by_side(null_rows(left_types_, unmatched.size()), index_.rows().take(unmatched))};
  }

  Join join_;
  std::vector<Type> left_types_;
  JoinKeys join_keys_;
  std::optional<expr::Evaluator> condition_;
  Index index_;
  std::optional<Batch> with_nulls_;  // The right rows, then a row of NULLs.
  std::vector<bool> right_matched_;
  size_t right_row_ = 0;
  bool finished_ = false;

  std::optional<Batch> left_;
  Batch keys_;
  Rows candidates_;  // For each row of left_, the next right row to try.
  std::vector<Found> found_;
  size_t left_row_ = 0;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Join& join, std::span<const Type> input) {
  return std::make_unique<JoinStage>(join, input);
}

}  // namespace millrace::query
