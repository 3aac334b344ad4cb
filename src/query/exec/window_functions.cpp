#include "query/exec/window_functions.h"

#include <algorithm>

#include "column/kernels.h"
#include "column/runs.h"
#include "query/errors.h"

namespace millrace::query {
namespace {

using Edge = Frame::Edge;

// Sets the flag of each row that differs from the next in some of `columns`.
void flag_boundaries(std::span<const Column> columns, std::vector<uint8_t>& flags) {
  for (const Column& column : columns) {
    std::vector<uint8_t> changed(flags.size());
    flag_changes(column, changed);
    // Other values can be equal though their slots differ.
    const bool is_integer = column.type.layout() == Layout::kInt32 || column.type.layout() == Layout::kInt64;
    for (size_t row = 0; row < flags.size(); ++row) {
      flags[row] |= changed[row] != 0 && (is_integer || compare_values(column, row, column, row + 1) != 0);
    }
  }
}

// Numbers the runs of rows that end at the flagged ones and at the last.
void number_runs(std::span<const uint8_t> flags, Rows& run_of, Rows& starts) {
  starts = {0};
  run_of.resize(flags.size() + 1);
  for (uint32_t row = 0; row < flags.size(); ++row) {
    if (flags[row] != 0) starts.push_back(row + 1);
    run_of[row + 1] = starts.size() - 1;
  }
  starts.push_back(run_of.size());
}

}  // namespace

WindowBlock::WindowBlock(const Window& window, Batch sorted) : rows(std::move(sorted)), order(window.order) {
  const Batch keys = expr::Projection(window.partition).evaluate(rows);
  for (const Order& key : order) order_values.push_back(expr::Evaluator(key.value).evaluate(rows));
  std::vector<uint8_t> boundaries(rows.rows - 1);
  flag_boundaries(keys.columns, boundaries);
  number_runs(boundaries, partition_of, partition_starts);
  flag_boundaries(order_values, boundaries);
  number_runs(boundaries, group_of, group_starts);
}

WindowFunction::WindowFunction(const WindowCall& call, const WindowBlock& block)
    : call_(call),
      block_(block),
      args_(expr::Projection(call.args).evaluate(block.rows).columns),
      offsets_{expr::Evaluator(call.frame.start.offset).evaluate(block.rows),
               expr::Evaluator(call.frame.end.offset).evaluate(block.rows)} {
  for (const bool is_end : {false, true}) {
    const Edge edge = (is_end ? call.frame.end : call.frame.start).edge;
    if (call.frame.unit != Frame::Unit::kRange || edge == Edge::kUnbounded || edge == Edge::kCurrent)
      continue;
    const Expr key = expr::assign(block.order.front().value, offsets_[is_end].type);
    edge_keys_[is_end] = expr::Evaluator(key).evaluate(block.rows);
  }
  for (const expr::State& state : call.states) over_last_frame_.emplace_back(state).grow(1);
}

Column WindowFunction::compute(uint32_t begin, uint32_t end) {
  if (!call_.states.empty()) return aggregate(begin, end);
  auto add = &WindowFunction::add_position;
  if (call_.name == "ntile") add = &WindowFunction::add_tile;
  if (call_.name == "lag" || call_.name == "lead") return neighbours(begin, end);
  if (call_.name.ends_with("_value")) add = &WindowFunction::add_from_frame;
  ColumnBuilder out(call_.type);
  for (uint32_t row = begin; row < end; ++row) (this->*add)(row, out);
  return out.view();
}

Span WindowFunction::partition(uint32_t row) const {
  const uint32_t number = block_.partition_of[row];
  return {block_.partition_starts[number], block_.partition_starts[number + 1]};
}

Span WindowFunction::frame(uint32_t row) const {
  const uint32_t begin = frame_edge(row, false);
  return {begin, std::max(begin, frame_edge(row, true))};
}

uint32_t WindowFunction::frame_edge(uint32_t row, bool is_end) const {
  const Edge edge = (is_end ? call_.frame.end : call_.frame.start).edge;
  const Span all = partition(row);
  if (edge == Edge::kUnbounded) return is_end ? all.end : all.begin;
  if (edge != Edge::kCurrent && call_.frame.unit == Frame::Unit::kRange) return edge_by_value(row, is_end);

  int64_t steps =
      edge == Edge::kCurrent ? 0 : std::min<int64_t>(offsets_[is_end].as<int64_t>()[row], UINT32_MAX);
  steps = (edge == Edge::kPreceding ? -steps : steps) + is_end;
  if (call_.frame.unit == Frame::Unit::kRows) return std::clamp<int64_t>(row + steps, all.begin, all.end);
  return block_.group_starts[std::clamp<int64_t>(block_.group_of[row] + steps, block_.group_of[all.begin],
                                                 block_.group_of[all.end - 1] + 1)];
}

uint32_t WindowFunction::edge_by_value(uint32_t row, bool is_end) const {
  const Column& values = block_.order_values.front();
  if (values.is_null(row)) return block_.group_starts[block_.group_of[row] + is_end];
  const Order& order = block_.order.front();
  const auto is_before_edge = [&](uint32_t other) {
    if (values.is_null(other)) return order.nulls_first;
    const int difference = compare_values(edge_keys_[is_end], other, offsets_[is_end], row);
    return difference == 0 ? is_end : (difference > 0) == order.descending;
  };
  Span unsure = partition(row);
  while (unsure.begin < unsure.end) {
    const uint32_t middle = unsure.begin + (unsure.end - unsure.begin) / 2;
    if (is_before_edge(middle)) {
      unsure.begin = middle + 1;
    } else {
      unsure.end = middle;
    }
  }
  return unsure.begin;
}

void WindowFunction::add_position(uint32_t row, ColumnBuilder& out) const {
  const Span all = partition(row);
  const uint32_t group = block_.group_of[row];
  const int64_t before_peers = block_.group_starts[group] - all.begin;
  const double size = all.end - all.begin;
  if (call_.name == "row_number") return out.add<int64_t>(row - all.begin + 1);
  if (call_.name == "rank") return out.add<int64_t>(before_peers + 1);
  if (call_.name == "dense_rank") return out.add<int64_t>(group - block_.group_of[all.begin] + 1);
  if (call_.name == "percent_rank") return out.add<double>(size > 1 ? before_peers / (size - 1) : 0);
  out.add<double>((block_.group_starts[group + 1] - all.begin) / size);  // cume_dist
}

void WindowFunction::add_tile(uint32_t row, ColumnBuilder& out) const {
  const Span all = partition(row);
  if (args_[0].is_null(all.begin)) return out.add_null();
  const int64_t tiles = args_[0].as<int32_t>()[all.begin];
  if (tiles <= 0) throw Error(code::kInvalidNtile, "argument of ntile must be greater than zero");
  // The first tiles have one row more than the others.
  const int64_t small = (all.end - all.begin) / tiles;
  const int64_t large_tiles = (all.end - all.begin) % tiles;
  const int64_t place = row - all.begin;
  const int64_t past_large = place - large_tiles * (small + 1);
  out.add<int32_t>(1 + (past_large < 0 ? place / (small + 1) : large_tiles + past_large / small));
}

Column WindowFunction::neighbours(uint32_t begin, uint32_t end) const {
  const int64_t direction = call_.name == "lag" ? -1 : 1;
  const std::span<const int32_t> distances = args_[1].as<int32_t>();
  ColumnBuilder out(call_.type);
  Rows found;
  for (uint32_t row = begin; row < end; ++row) {
    const int64_t other = row + direction * distances[row];
    const Span all = partition(row);
    if (other >= all.begin && other < all.end && !args_[1].is_null(row)) {
      found.push_back(other);
      continue;
    }
    out.append(args_[0], found);
    found.clear();
    args_[1].is_null(row) ? out.add_null() : out.append(args_[2], row, row + 1);
  }
  out.append(args_[0], found);
  return out.view();
}

void WindowFunction::add_from_frame(uint32_t row, ColumnBuilder& out) const {
  const Span rows = frame(row);
  int64_t chosen = call_.name == "last_value" ? int64_t{rows.end} - 1 : rows.begin;
  if (call_.name == "nth_value") {
    if (args_[1].is_null(row)) return out.add_null();
    const int64_t nth = args_[1].as<int32_t>()[row];
    if (nth <= 0) throw Error(code::kInvalidNthValue, "argument of nth_value must be greater than zero");
    chosen += nth - 1;
  }
  if (chosen < rows.begin || chosen >= rows.end) return out.add_null();
  out.append(args_[0], chosen, chosen + 1);
}

Column WindowFunction::aggregate(uint32_t begin, uint32_t end) {
  std::vector<Span> frames{last_frame_};
  Rows frame_of_row(end - begin);
  for (uint32_t row = begin; row < end; ++row) {
    if (const Span rows = frame(row); rows != frames.back()) frames.push_back(rows);
    frame_of_row[row - begin] = frames.size() - 1;
  }
  last_frame_ = frames.back();
  Batch finished{.rows = frames.size()};
  for (expr::Accumulator& last : over_last_frame_) {
    const expr::Accumulator all = over_frames(block_.rows, frames, last);
    last = all.take(Rows(1, frames.size() - 1));
    finished.columns.push_back(all.finish());
  }
  return expr::Evaluator(call_.result).evaluate(finished).take(frame_of_row);
}

}  // namespace millrace::query
