#include "column/builder.h"
#include "expr/aggregation.h"
#include "query/exec/stage.h"

namespace millrace::query {
namespace {

using Phase = Aggregate::Phase;

class AggregateStage : public Stage {
 public:
  AggregateStage(const Aggregate& aggregate, size_t partial_bytes_max)
      : aggregate_(aggregate),
        partial_bytes_max_(partial_bytes_max),
        groups_(aggregate.keys, aggregate.states) {}

  void push(Chunk input) override {
    if (aggregate_.phase != Phase::kMerge) {
      groups_.add(input.batch, input.selection());
      giving_ = aggregate_.phase == Phase::kPartial && groups_.memory_bytes() > partial_bytes_max_;
      return;
    }
    const Batch encoded = std::move(input).dense();
    for (size_t row = 0; row < encoded.rows; ++row) {
      Reader in(Bytes::copy_of(encoded.columns[0].string(row)));
      groups_.merge_saved(in);
    }
  }

  void finish() override {
    if (aggregate_.keys.empty() && aggregate_.phase != Phase::kPartial) groups_.add_empty_group();
    giving_ = true;
  }

  std::optional<Chunk> pull() override {
    if (!giving_) return std::nullopt;
    if (given_ == groups_.size()) {
      groups_ = expr::Aggregation(aggregate_.keys, aggregate_.states);
      given_ = 0;
      giving_ = false;
      return std::nullopt;
    }
    const Rows groups = row_range(given_, std::min(given_ + kStepRows, groups_.size()));
    given_ += groups.size();
    return Chunk{aggregate_.phase == Phase::kPartial ? encode(groups) : groups_.finish(groups)};
  }

  size_t memory_bytes() const override { return groups_.memory_bytes(); }

 private:
  Batch encode(const Rows& groups) const {
    Buffer bytes;
    groups_.save(bytes, groups);
    ColumnBuilder column(expr::kBytes);
    column.add_string(bytes.view());
    return {{column.view()}, 1};
  }

  Aggregate aggregate_;
  size_t partial_bytes_max_;
  expr::Aggregation groups_;
  bool giving_ = false;
  size_t given_ = 0;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Aggregate& aggregate, size_t partial_bytes_max) {
  return std::make_unique<AggregateStage>(aggregate, partial_bytes_max);
}

}  // namespace millrace::query
