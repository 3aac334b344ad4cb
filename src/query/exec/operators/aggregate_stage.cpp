// Whenever its groups take too much memory, an aggregate empties its table: a partial one into its output,
// and any other to disk, to be merged at the end.
#include "base/network.h"
#include "query/exec/spill/hash_spill.h"

namespace millrace::query {
namespace {

using Phase = Aggregate::Phase;

// Many partial aggregates run side by side for one query.
constexpr size_t kPartialShare = 10;
// All of one's groups may go in one message.
constexpr size_t kPartialBytesMax = Network::kMessageBytesMax / 2;

class AggregateStage : public Stage {
 public:
  AggregateStage(const Aggregate& aggregate, Room room)
      : aggregate_(aggregate), room_(std::move(room)), groups_(aggregate.keys, aggregate.states) {}

  void push(Chunk input) override {
    // Only now is it known that the groups so far are not all.
    if (is_full()) {
      if (!is_partial() && !overflow_) overflow_.emplace(room_, std::array{expr::kBytes}, std::span<Expr>());
      waiting_ = std::move(input);
      emptying_ = true;
    } else {
      add(std::move(input));
    }
  }

  void finish() override {
    if (aggregate_.keys.empty() && !is_partial()) groups_.add_empty_group();
    emptying_ = finished_ = true;
  }

  std::optional<Chunk> pull() override {
    if (emptying_) return empty_some();
    if (!finished_ || !overflow_) return std::nullopt;
    return overflow_->replay([this](size_t /*part*/, bool is_empty) {
      const Aggregate merge{aggregate_.keys, aggregate_.states, Phase::kMerge};
      return is_empty ? nullptr : make_stage(merge, overflow_->room_below());
    });
  }

  size_t memory_bytes() const override {
    return groups_.memory_bytes() + (overflow_ ? overflow_->memory_bytes() : 0);
  }

 private:
  bool is_partial() const { return aggregate_.phase == Phase::kPartial; }

  bool is_full() const {
    const size_t bytes = groups_.memory_bytes();
    if (!is_partial()) return groups_.size() > 1 && Overflow::is_due(room_, bytes);
    return bytes > std::min(room_.memory->work_bytes() / kPartialShare, kPartialBytesMax) ||
           room_.memory->is_crowded_by(bytes);
  }

  void add(Chunk input) {
    if (aggregate_.phase == Phase::kMerge) return merge_groups(groups_, std::move(input).dense());
    input.is_summary ? groups_.add_summaries(input.batch) : groups_.add(input.batch, input.selection());
  }

  Chunk empty_some() {
    if (given_ == groups_.size()) {
      groups_ = expr::Aggregation(aggregate_.keys, aggregate_.states);
      given_ = 0;
      emptying_ = false;
      if (waiting_) add(*std::exchange(waiting_, std::nullopt));
      return {};
    }
    const size_t count = overflow_ ? 4 * kStepRows : kStepRows;
    const size_t begin = std::exchange(given_, std::min(given_ + count, groups_.size()));
    if (overflow_) {
      for (size_t part = 0; const Batch& some : overflow_->split().of_groups(groups_, begin, given_))
        overflow_->add(part++, some);
      return {};
    }
    const Rows chosen = row_range(begin, given_);
    return {is_partial() ? encode_groups(groups_, chosen) : groups_.finish(chosen)};
  }

  Aggregate aggregate_;
  Room room_;
  expr::Aggregation groups_;
  std::optional<Overflow> overflow_;
  std::optional<Chunk> waiting_;  // For the table to be emptied.
  bool emptying_ = false;
  size_t given_ = 0;
  bool finished_ = false;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Aggregate& aggregate, const Room& room) {
  return std::make_unique<AggregateStage>(aggregate, room);
}

}  // namespace millrace::query
