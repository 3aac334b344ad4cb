// Collects sorted rows into blocks of whole partitions, and adds the window functions' columns to each.
#include "column/kernels.h"
#include "query/exec/operators/window_functions.h"

namespace millrace::query {
namespace {

// A frame may cost as much as all of its rows, so these steps take fewer rows than others.
constexpr uint32_t kWindowStepRows = 1024;

bool rows_equal(std::span<const Column> columns, size_t a, size_t b) {
  return std::ranges::all_of(columns,
                             [&](const Column& column) { return compare_values(column, a, column, b) == 0; });
}

class WindowStage : public Stage {
 public:
  WindowStage(const Window& window, std::span<const Type> input)
      : window_(window), types_(input.begin(), input.end()), partition_(window.partition), held_(types_) {}

  void push(Chunk input) override {
    const Batch rows = std::move(input).dense();
    const Batch keys = partition_.evaluate(rows);
    const Rows all = row_range(0, rows.rows);
    const size_t last_begin = *std::ranges::partition_point(
        all, [&](uint32_t row) { return !rows_equal(keys.columns, row, all.back()); });
    if (last_begin > 0) {
      held_.append(rows, 0, last_begin);
      start_block();
    }
    held_.append(rows, last_begin, rows.rows);
  }

  void finish() override { start_block(); }

  std::optional<Chunk> pull() override {
    if (!block_ || given_ == block_->rows.rows) return std::nullopt;
    const uint32_t begin = given_;
    given_ = std::min<size_t>(begin + kWindowStepRows, block_->rows.rows);
    Batch rows = block_->rows.slice(begin, given_);
    for (WindowFunction& function : functions_) rows.columns.push_back(function.compute(begin, given_));
    return Chunk{std::move(rows)};
  }

  size_t memory_bytes() const override {
    if (!block_) return held_.memory_bytes();
    const size_t bytes_per_row = 4 * sizeof(uint32_t) + functions_.size() * 3 * sizeof(int64_t);
    return held_.memory_bytes() + block_->rows.memory_bytes() + block_->rows.rows * bytes_per_row;
  }

 private:
  void start_block() {
    if (held_.size() == 0) return;
    functions_.clear();
    block_.emplace(window_, std::exchange(held_, BatchBuilder(types_)).view());
    for (const WindowCall& call : window_.calls) functions_.emplace_back(call, *block_);
    given_ = 0;
  }

  Window window_;
  std::vector<Type> types_;
  expr::Projection partition_;
  BatchBuilder held_;
  std::optional<WindowBlock> block_;
  std::vector<WindowFunction> functions_;
  uint32_t given_ = 0;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Window& window, std::span<const Type> input) {
  return std::make_unique<WindowStage>(window, input);
}

}  // namespace millrace::query
