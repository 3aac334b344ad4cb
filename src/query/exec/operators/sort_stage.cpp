// Sorts in runs and merges them, so that no step is long. Whenever memory runs short, the runs so far become
// one on disk. With a limit or DISTINCT ON it drops, as it goes, the rows that can no longer be part of the
// result.
#include "query/exec/operators/distinct_on_filter.h"
#include "query/exec/spill/sorted_runs.h"

namespace millrace::query {
namespace {

constexpr size_t kRunRows = size_t{1} << 17;

class SortStage : public Stage {
 public:
  SortStage(const Sort& sort, std::span<const Type> input, MemoryPtr memory)
      : sort_(sort),
        layout_(sort, input),
        memory_(std::move(memory)),
        limit_(sort.limit.value_or(UINT64_MAX)),
        with_keys_(layout_.values),
        unsorted_(layout_.types) {
    if (FrontRunners::suits(sort)) front_runners_.emplace(sort);
  }

  void push(Chunk input) override {
    if (contender_) input.rows = contender_->filter(input.batch, input.selection());
    if (front_runners_ && input.size() > 0) input.rows = front_runners_->choose(input);
    if (input.size() == 0) return;
    unsorted_.append(with_keys_.evaluate(input.batch, input.selection()));
    taken_ += input.size();
    if (sort_.batches_in_order && taken_ >= limit_) return finish();
    if (unsorted_.size() >= kRunRows || unsorted_.size() / 2 >= std::max<uint64_t>(limit_, 128))
      shrink_or_end_run();
    if (memory_->is_crowded_by(memory_bytes())) start_spill();
  }

  void finish() override { finished_ = true; }

  std::optional<Chunk> pull() override {
    if (writer_) return write_some();
    if (!finished_ || given_ >= limit_) return std::nullopt;
    if (!started_output_) return start_output();
    std::optional<Batch> rows = merge_ ? merge_->next() : next_of_only_run();
    if (!rows) return release();
    rows->columns.resize(layout_.input_width);
    if (rows->rows > limit_ - given_) rows = rows->slice(0, limit_ - given_);
    given_ += rows->rows;
    return Chunk{std::move(*rows)};
  }

  const Column* cutoff() const override { return contender_ ? &cutoff_ : nullptr; }
  std::optional<Batch> front_runners() const override {
    return front_runners_.transform(&FrontRunners::best);
  }
  bool satisfied() const override { return finished_; }
  size_t memory_bytes() const override {
    return unsorted_.memory_bytes() + run_bytes_ + (merge_ ? merge_->memory_bytes() : 0) +
           (front_runners_ ? front_runners_->memory_bytes() : 0);
  }

 private:
  // Those of the unsorted rows that can be part of the result, in order.
  Rows order_unsorted() {
    const Batch rows = unsorted_.view();
    Rows order = layout_.order(rows);
    if (order.size() < limit_) return order;
    order.resize(limit_);
    if (!order.empty()) set_contender(rows, order.back());
    return order;
  }

  void shrink_or_end_run() {
    const Rows order = order_unsorted();
    if (order.size() > unsorted_.size() / 2) return end_run(order);
    const Batch rows = take_unsorted();
    unsorted_.append(rows, order);
  }

  Batch take_unsorted() { return std::exchange(unsorted_, BatchBuilder(layout_.types)).view(); }

  void end_run(RowSpan order) {
    in_memory_.push_back({take_unsorted().take(order)});
    run_bytes_ += in_memory_.back().rows.memory_bytes();
  }

  // From now on a row matters only if its first key is no worse than that of the last row kept.
  void set_contender(const Batch& rows, uint32_t last) {
    const Order& key = sort_.keys.front();
    const Column& values = rows.columns[layout_.keys.front().column];
    if (values.is_null(last)) return;
    Expr good = expr::call(key.descending ? ">=" : "<=", {key.value, expr::constant(values, last)});
    if (key.nulls_first) good = expr::call("is not false", {std::move(good)});
    contender_.emplace(good);
    cutoff_ = expr::repeat(expr::constant(values, last));
  }

  void start_spill() {
    end_run(order_unsorted());
    if (front_runners_) front_runners_.emplace(sort_);
    merge_.emplace(layout_, std::exchange(in_memory_, {}));
    writer_.emplace(layout_.types, memory_);
  }

  Chunk write_some() {
    if (const std::optional<Batch> rows = merge_->next()) {
      writer_->add(*rows);
      return {};
    }
    on_disk_.push_back(writer_->finish());
    writer_.reset();
    merge_.reset();
    if (in_memory_.empty()) run_bytes_ = 0;
    return {};
  }

  Chunk start_output() {
    if (on_disk_.size() > Merge::kWidth) {
      // The first few runs make a longer one.
      const auto end = on_disk_.begin() + Merge::kWidth;
      merge_.emplace(layout_, std::vector(std::move_iterator(on_disk_.begin()), std::move_iterator(end)));
      on_disk_.erase(on_disk_.begin(), end);
      writer_.emplace(layout_.types, memory_);
      return {};
    }
    started_output_ = true;
    only_run_ = order_unsorted();
    if (in_memory_.empty() && on_disk_.empty()) return {};
    end_run(std::exchange(only_run_, {}));
    std::ranges::move(std::exchange(in_memory_, {}), std::back_inserter(on_disk_));
    merge_.emplace(layout_, std::exchange(on_disk_, {}));
    return {};
  }

  std::optional<Batch> next_of_only_run() const {
    if (given_ == only_run_.size()) return std::nullopt;
    return unsorted_.view().take(
        std::span(only_run_).subspan(given_, std::min(kStepRows, only_run_.size() - given_)));
  }

  // Later stages may need the memory.
  std::nullopt_t release() {
    limit_ = given_;
    merge_.reset();
    take_unsorted();
    run_bytes_ = 0;
    return std::nullopt;
  }

  Sort sort_;
  SortLayout layout_;
  MemoryPtr memory_;
  uint64_t limit_;
  expr::Projection with_keys_;
  std::optional<expr::Evaluator> contender_;
  Column cutoff_;
  std::optional<FrontRunners> front_runners_;

  uint64_t taken_ = 0;
  BatchBuilder unsorted_;
  std::vector<SortedRun> in_memory_;
  size_t run_bytes_ = 0;  // Of those, also while they are being merged.
  std::vector<SortedRun> on_disk_;
  std::optional<Merge> merge_;
  std::optional<RunWriter> writer_;  // While the merge goes to disk.

  bool finished_ = false;
  bool started_output_ = false;
  Rows only_run_;  // The order of the unsorted rows, if there are no others.
  uint64_t given_ = 0;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Sort& sort, std::span<const Type> input, const Room& room) {
  return std::make_unique<SortStage>(sort, input, room.memory);
}

}  // namespace millrace::query
