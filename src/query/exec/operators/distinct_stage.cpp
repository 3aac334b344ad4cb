// Passes on each key's first row at once. When memory runs short it learns no more keys, and rows with
// unknown ones wait on disk for the end of the input.
#include "expr/rewrite.h"
#include "query/exec/spill/hash_spill.h"

namespace millrace::query {
namespace {

class DistinctStage : public Stage {
 public:
  DistinctStage(const Distinct& distinct, std::span<const Type> input, Room room)
      : distinct_(distinct),
        types_(input.begin(), input.end()),
        room_(std::move(room)),
        keys_(distinct.keys),
        seen_(types_of_values(distinct.keys)) {
    for (const Expr& key : distinct.keys) expr::add_columns_used(key, key_columns_);
  }

  void push(Chunk input) override {
    if (seen_.size() > 1 && !overflow_ && Overflow::is_due(room_, seen_.memory_bytes())) {
      distinct_.partial ? forget() : void(overflow_.emplace(room_, types_, distinct_.keys));
    }
    if (input.rows) keep_one_of_each_run(input.batch, *input.rows);
    const Batch keys = keys_.evaluate(input.batch, input.selection());
    Rows chosen = overflow_ ? unknown_rows(keys) : first_rows(keys);
    if (input.rows) {
      for (uint32_t& row : chosen) row = (*input.rows)[row];
    }
    if (overflow_) return overflow_->add(input.batch.take(chosen));
    output_ = {std::move(input.batch), std::move(chosen)};
  }

  void finish() override {
    forget();
    finished_ = true;
  }

  std::optional<Chunk> pull() override {
    if (!finished_ || !overflow_) return std::exchange(output_, std::nullopt);
    return overflow_->replay([this](size_t /*part*/, bool is_empty) {
      return is_empty ? nullptr : make_stage(distinct_, types_, overflow_->room_below());
    });
  }

  size_t memory_bytes() const override {
    return seen_.memory_bytes() + (overflow_ ? overflow_->memory_bytes() : 0);
  }

 private:
  void forget() { seen_ = expr::GroupTable(types_of_values(distinct_.keys)); }

  // Saves gathering the keys of all the rows that a filter chose.
  void keep_one_of_each_run(const Batch& batch, Rows& rows) const {
    std::vector<Column> columns;
    columns.reserve(key_columns_.size());
    for (const uint32_t column : key_columns_) columns.push_back(batch.columns[column]);
    const std::optional<Rows> ends = columns.empty() ? std::nullopt : long_run_ends(columns);
    if (!ends) return;
    auto kept = rows.begin();
    auto end = ends->begin();
    for (auto row = rows.begin(); row != rows.end();) {
      while (*end < *row) ++end;
      *kept++ = *row;
      row = std::upper_bound(row, row + std::min<ptrdiff_t>(*end - *row + 1, rows.end() - row), *end);
    }
    rows.erase(kept, rows.end());
  }

  Rows first_rows(const Batch& keys) {
    size_t next_group = seen_.size();
    const std::optional<Runs> runs = seen_.assign_by_runs(keys, groups_);
    Rows first;
    const auto keep_if_new = [&](uint32_t group, size_t row, size_t /*end*/) {
      if (group != next_group) return;
      first.push_back(row);
      ++next_group;
    };
    if (runs) {
      runs->for_each(keep_if_new);
    } else {
      for (size_t row = 0; row < groups_.size(); ++row) keep_if_new(groups_[row], row, row + 1);
    }
    return first;
  }

  Rows unknown_rows(const Batch& keys) {
    seen_.find(keys, groups_);
    Rows unknown;
    for (uint32_t row = 0; row < keys.rows; ++row) {
      if (groups_[row] == expr::GroupTable::kNoGroup) unknown.push_back(row);
    }
    return unknown;
  }

  Distinct distinct_;
  std::vector<Type> types_;
  Room room_;
  expr::Projection keys_;
  std::set<uint32_t> key_columns_;
  expr::GroupTable seen_;
  Rows groups_;
  std::optional<Chunk> output_;
  std::optional<Overflow> overflow_;
  bool finished_ = false;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Distinct& distinct, std::span<const Type> input, const Room& room) {
  return std::make_unique<DistinctStage>(distinct, input, room);
}

}  // namespace millrace::query
