// An aggregate that gives finished groups.
//
// One that merges many groups divides them by key into parts, each with a table that fits the processor's
// cache. A part's groups wait in a pile until they are worth a visit to its table.
//
// Whenever all this takes too much memory it is emptied to disk, by other parts, to be merged at the end.
#include "expr/percentiles.h"
#include "query/exec/operators/spilled_percentiles.h"
#include "query/exec/spill/hash_spill.h"

namespace millrace::query {
namespace {

using Phase = Aggregate::Phase;

constexpr size_t kParts = 32;
constexpr uint32_t kPartsSalt = 1000;  // Not that of a shuffle or an overflow.
// Dividing by key is tried this often before it is clear that some group is too large by itself.
constexpr uint32_t kLargeGroupDepth = 1;

class AggregateStage : public Stage {
 public:
  AggregateStage(const Aggregate& aggregate, Room room)
      : aggregate_(aggregate),
        room_(std::move(room)),
        none_(aggregate.keys, aggregate.states),
        tables_(1, none_) {}

  void push(Chunk input) override {
    // Only now is it known that the groups so far are not all.
    if (has_large_percentiles()) {
      if (!percentiles_) percentiles_.emplace(aggregate_, room_);
      percentiles_->take_values(tables_[0]);
    } else if (is_full()) {
      if (!overflow_) overflow_.emplace(room_, std::array{expr::kBytes}, std::span<Expr>());
      waiting_ = std::move(input);
      emptying_ = true;
      return;
    }
    add(std::move(input));
  }

  void finish() override {
    if (aggregate_.keys.empty()) tables_[0].add_empty_group();
    if (percentiles_) percentiles_->take_last_values(tables_[0]);
    emptying_ = finished_ = true;
  }

  std::optional<Chunk> pull() override {
    if (finished_ && percentiles_ && percentiles_->work()) return Chunk();
    if (emptying_) return empty_some();
    if (merge_a_high_pile()) return Chunk();
    if (!finished_ || !overflow_) return std::nullopt;
    return overflow_->replay([this](size_t /*part*/, bool is_empty) {
      const Aggregate merge{aggregate_.keys, aggregate_.states, Phase::kMerge};
      return is_empty ? nullptr : make_stage(merge, overflow_->room_below());
    });
  }

  size_t memory_bytes() const override {
    return group_bytes() + (finished_groups_ ? finished_groups_->memory_bytes() : 0) +
           (overflow_ ? overflow_->memory_bytes() : 0) + (percentiles_ ? percentiles_->memory_bytes() : 0);
  }

 private:
  size_t group_bytes() const {
    if (!group_bytes_) {
      group_bytes_ = 0;
      for (const expr::Aggregation& table : tables_) *group_bytes_ += table.memory_bytes();
      for (const expr::GroupPile& pile : piles_) *group_bytes_ += pile.memory_bytes();
    }
    return *group_bytes_;
  }

  bool has_percentiles() const { return std::ranges::any_of(aggregate_.states, expr::is_percentile); }

  bool is_full() const {
    const bool can_divide =
        !piles_.empty() || tables_[0].size() > 1 || (has_percentiles() && !aggregate_.keys.empty());
    return can_divide && !percentiles_ && Overflow::is_due(room_, group_bytes());
  }

  // Whether memory is short because of the values of few groups.
  bool has_large_percentiles() const {
    if (overflow_ || !piles_.empty() || (!aggregate_.keys.empty() && room_.depth < kLargeGroupDepth) ||
        !has_percentiles() || !room_.memory->is_crowded_by(group_bytes()))
      return false;
    size_t bytes = 0;
    for (const expr::Accumulator& state : tables_[0].states())
      bytes += expr::is_percentile(state.state()) ? state.memory_bytes() : 0;
    return percentiles_ || bytes > group_bytes() / 8 * 7;
  }

  void add(Chunk input) {
    group_bytes_.reset();
    if (aggregate_.phase == Phase::kWhole)
      return input.is_summary ? tables_[0].add_summaries(input.batch)
                              : tables_[0].add(input.batch, input.selection());
    const Batch encoded = std::move(input).dense();
    for (size_t row = 0; row < encoded.rows; ++row) {
      if (piles_.empty() && !percentiles_ && tables_[0].size() >= cached_groups_max(*room_.memory)) divide();
      const expr::GroupList groups = decode_groups(like_, encoded, row);
      piles_.empty() ? tables_[0].merge(groups) : Split{kParts, kPartsSalt}.deal(groups, piles_);
    }
  }

  void divide() {
    const expr::Aggregation whole = std::move(tables_[0]);
    tables_ = std::vector(kParts, none_);
    const Batch keys = whole.groups().keys();
    for (const Rows& chosen : Split{kParts, kPartsSalt}.by(keys))
      piles_.emplace_back(like_).add(keys, whole.states(), chosen);
  }

  bool merge_a_high_pile() {
    for (size_t part = 0; part < piles_.size(); ++part) {
      if (piles_[part].size() < 2 * cached_groups_max(*room_.memory)) continue;
      tables_[part].merge(piles_[part].take());
      group_bytes_.reset();
      return true;
    }
    return false;
  }

  // Goes through the parts from the last.
  Chunk empty_some() {
    expr::Aggregation& table = tables_.back();
    if (!piles_.empty() && piles_.back().size() > 0) {
      table.merge(piles_.back().take());
      group_bytes_.reset();
      return {};
    }
    if (given_ == table.size()) return end_part();
    const size_t count = overflow_ ? 4 * kStepRows : kStepRows;
    const size_t begin = std::exchange(given_, std::min(given_ + count, table.size()));
    if (overflow_) {
      for (size_t part = 0; const Batch& some : overflow_->split().of_groups(table, begin, given_))
        overflow_->add(part++, some);
      return {};
    }
    if (!has_percentiles() && table.size() > count) return {table.finish(row_range(begin, given_))};
    // Picking some groups' values out takes as long as picking all.
    if (!finished_groups_) finished_groups_ = table.finish();
    if (begin == 0 && percentiles_) percentiles_->put_results(*finished_groups_);
    return {finished_groups_->slice(begin, given_)};
  }

  Chunk end_part() {
    group_bytes_.reset();
    finished_groups_.reset();
    given_ = 0;
    tables_.pop_back();
    if (!piles_.empty()) piles_.pop_back();
    if (!tables_.empty()) return {};
    tables_.push_back(none_);
    emptying_ = false;
    percentiles_.reset();
    if (waiting_) add(*std::exchange(waiting_, std::nullopt));
    return {};
  }

  Aggregate aggregate_;
  Room room_;
  const expr::Aggregation none_;
  const expr::GroupList like_ = none_.no_groups();
  std::vector<expr::Aggregation> tables_;
  std::vector<expr::GroupPile> piles_;  // One for each table, once they are divided.
  mutable std::optional<size_t> group_bytes_;
  std::optional<Overflow> overflow_;
  std::optional<SpilledPercentiles> percentiles_;  // Instead of that.
  std::optional<Chunk> waiting_;                   // For the tables to be emptied.
  bool emptying_ = false;
  std::optional<Batch> finished_groups_;  // Of the table that is being emptied.
  size_t given_ = 0;                      // Likewise.
  bool finished_ = false;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Aggregate& aggregate, const Room& room) {
  if (aggregate.phase == Phase::kPartial) return make_partial_stage(aggregate, room);
  return std::make_unique<AggregateStage>(aggregate, room);
}

}  // namespace millrace::query
