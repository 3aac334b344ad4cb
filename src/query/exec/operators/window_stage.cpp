// Collects sorted rows into blocks of whole partitions, and adds the window functions' columns to each.
// Rows that need no sort may have no end, so they also make blocks of their start, if that settles some of
// them.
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

// Beyond so many rows, a start makes a block only each time that it has doubled.
constexpr size_t kEagerRowsMax = 1024;

// How many later rows can bear on a row's value, in a window without an order. Nothing if any number can.
std::optional<int64_t> rows_ahead(const WindowCall& call) {
  if (call.name == "row_number" || call.name == "rank" || call.name == "dense_rank") return 0;
  if (call.name == "lag" || call.name == "lead") {
    const Expr& distance = call.args[1];
    if (!distance.is_constant() || distance.is_null()) return std::nullopt;
    return int64_t{distance.as<int32_t>()} * (call.name == "lag" ? -1 : 1);
  }
  if (call.states.empty() && !call.name.ends_with("_value")) return std::nullopt;
  const auto& [unit, start, end] = call.frame;
  if (call.name == "first_value" && start.edge == Frame::Edge::kUnbounded &&
      end.edge == Frame::Edge::kCurrent)
    return 0;
  if (unit != Frame::Unit::kRows || end.edge == Frame::Edge::kUnbounded) return std::nullopt;
  if (end.edge != Frame::Edge::kFollowing) return 0;
  return end.offset.is_constant() && !end.offset.is_null() ? std::optional(end.offset.as<int64_t>())
                                                           : std::nullopt;
}

std::optional<size_t> rows_ahead(const Window& window) {
  if (!window.partition.empty() || !window.order.empty()) return std::nullopt;
  int64_t most = 0;
  for (const WindowCall& call : window.calls) {
    const std::optional<int64_t> rows = rows_ahead(call);
    if (!rows) return std::nullopt;
    most = std::max(most, *rows);
  }
  return most;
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
    if (!rows_ahead_ || held_.size() <= *rows_ahead_) return;
    if (held_.size() <= kEagerRowsMax || !block_ || held_.size() >= 2 * block_->rows.rows)
      begin_block(held_.view(), held_.size() - *rows_ahead_);
  }

  void finish() override { start_block(); }

  std::optional<Chunk> pull() override {
    if (!block_ || given_ == settled_) return std::nullopt;
    const uint32_t begin = given_;
    given_ = std::min<size_t>(begin + kWindowStepRows, settled_);
    Batch rows = block_->rows.slice(begin, given_);
    for (WindowFunction& function : functions_) rows.columns.push_back(function.compute(begin, given_));
    return Chunk{std::move(rows)};
  }

  size_t memory_bytes() const override {
    if (!block_) return held_.memory_bytes();
    const size_t bytes_per_row = 4 * sizeof(uint32_t) + functions_.size() * 3 * sizeof(int64_t);
    // The rows of a start are still among those that are held.
    const size_t own_bytes = rows_ahead_ && held_.size() > 0 ? 0 : block_->rows.memory_bytes();
    return held_.memory_bytes() + own_bytes + block_->rows.rows * bytes_per_row;
  }

 private:
  void start_block() {
    if (held_.size() == (rows_ahead_ ? given_ : 0)) return;
    const size_t rows = held_.size();
    begin_block(std::exchange(held_, BatchBuilder(types_)).view(), rows);
  }

  void begin_block(Batch rows, size_t settled) {
    functions_.clear();
    block_.emplace(window_, std::move(rows));
    settled_ = settled;
    for (const WindowCall& call : window_.calls) functions_.emplace_back(call, *block_);
    if (!rows_ahead_) given_ = 0;  // Otherwise it begins with the rows of the last.
  }

  Window window_;
  std::vector<Type> types_;
  expr::Projection partition_;
  BatchBuilder held_;
  std::optional<WindowBlock> block_;
  std::vector<WindowFunction> functions_;
  std::optional<size_t> rows_ahead_ = rows_ahead(window_);
  uint32_t settled_ = 0;  // The block's rows that no further input can change.
  uint32_t given_ = 0;
};

}  // namespace

std::unique_ptr<Stage> make_stage(const Window& window, std::span<const Type> input) {
  return std::make_unique<WindowStage>(window, input);
}

}  // namespace millrace::query
