#include "query/exec/operators/window_functions.h"

#include <algorithm>
#include <numeric>

#include "column/flags.h"
#include "column/kernels.h"
#include "column/runs.h"
#include "expr/columns.h"
#include "query/parse/errors.h"
#include "query/plan/previous.h"

namespace millrace::query {
namespace {

using Edge = Frame::Edge;

// Sets the flag of each row that differs from the next in some of `columns`.
void flag_boundaries(std::span<const Column> columns, std::vector<uint8_t>& flags) {
  for (const Column& column : columns) {
    if (column.type.layout() == Layout::kInt32 || column.type.layout() == Layout::kInt64) {
      flag_changes(column, flags);
      continue;
    }
    // Other values can be equal though their slots differ.
    std::vector<uint8_t> changed(flags.size());
    flag_changes(column, changed);
    for (size_t row = 0; row < flags.size(); ++row)
      flags[row] |= changed[row] != 0 && compare_values(column, row, column, row + 1) != 0;
  }
}

// Numbers the runs of rows that end at the flagged ones and at the last.
void number_runs(std::span<const uint8_t> flags, Rows& run_of, Rows& starts) {
  starts = rows_where(flags.size(), [flags](size_t row) { return flags[row] != 0; });
  for (uint32_t& start : starts) ++start;
  starts.insert(starts.begin(), 0);
  starts.push_back(flags.size() + 1);
  run_of.resize(flags.size() + 1);
  std::inclusive_scan(flags.begin(), flags.end(), run_of.begin() + 1, std::plus(), uint32_t{0});
}

Column offset_of(const Frame& frame, const Frame::Bound& bound, const Batch& rows) {
  const bool by_value =
      frame.unit == Frame::Unit::kRange && bound.edge != Edge::kUnbounded && bound.edge != Edge::kCurrent;
  return expr::Evaluator(bound.offset).evaluate(by_value ? rows : rows.slice(0, 1));
}

// A month before 29 March at midnight is earlier than a month before 28 March at noon, and days do the like
// where clocks change. In PostgreSQL a frame's edge then stays where it was.
Column without_steps_back(const Column& edges, const WindowBlock& block) {
  if (edges.type != expr::kTimestamp && edges.type != expr::kLocalTimestamp) return edges;
  const int back = block.order.front().descending ? 1 : -1;
  Rows furthest = expr::all_rows(edges.size());
  for (uint32_t row = 1; row < furthest.size(); ++row) {
    const uint32_t before = furthest[row - 1];
    if (block.partition_of[row] == block.partition_of[before] && !edges.is_null(row) &&
        !edges.is_null(before) && compare_values(edges, row, edges, before) * back > 0)
      furthest[row] = before;
  }
  return edges.take(furthest);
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
      offsets_{offset_of(call.frame, call.frame.start, block.rows),
               offset_of(call.frame, call.frame.end, block.rows)},
      result_(call.result) {
  for (const bool is_end : {false, true}) {
    const Edge edge = (is_end ? call.frame.end : call.frame.start).edge;
    if (call.frame.unit != Frame::Unit::kRange || edge == Edge::kUnbounded || edge == Edge::kCurrent)
      continue;
    offsets_[is_end] = without_steps_back(offsets_[is_end], block);
    const Expr key = expr::assign(block.order.front().value, offsets_[is_end].type);
    edge_keys_[is_end] = expr::Evaluator(key).evaluate(block.rows);
  }
  for (const expr::State& state : call.states) {
    if (std::optional<RunningTotals> totals = RunningTotals::of(state, block.rows))
      totals_.push_back(std::move(*totals));
  }
  if (totals_.size() == call.states.size()) return;
  totals_.clear();
  for (const expr::State& state : call.states) over_last_frame_.emplace_back(state).grow(1);
}

Column WindowFunction::compute(uint32_t begin, uint32_t end) {
  if (!call_.states.empty()) return aggregate(begin, end);
  auto add = &WindowFunction::add_position;
  if (call_.name == "ntile") add = &WindowFunction::add_tile;
  if (call_.name == "lag" || call_.name == "lead") return neighbours(begin, end);
  if (call_.name == kPreviousCall) return predecessors(begin, end);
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

std::vector<Span> WindowFunction::frames(uint32_t begin, uint32_t end) const {
  std::vector<Span> all(end - begin);
  if (call_.frame.unit != Frame::Unit::kRows) {
    for (uint32_t row = begin; row < end; ++row) all[row - begin] = frame(row);
    return all;
  }
  const int64_t to_begin = steps_to_edge(false);
  const int64_t to_end = steps_to_edge(true);
  for (uint32_t row = begin; row < end;) {
    const Span within = partition(row);
    for (const uint32_t last = std::min(end, within.end); row < last; ++row) {
      const auto first = static_cast<uint32_t>(std::clamp<int64_t>(row + to_begin, within.begin, within.end));
      all[row - begin] = {first, static_cast<uint32_t>(std::clamp<int64_t>(row + to_end, first, within.end))};
    }
  }
  return all;
}

// In rows or groups.
int64_t WindowFunction::steps_to_edge(bool is_end) const {
  const Edge edge = (is_end ? call_.frame.end : call_.frame.start).edge;
  if (edge == Edge::kUnbounded) return is_end ? int64_t{UINT32_MAX} : -int64_t{UINT32_MAX};
  const int64_t steps =
      edge == Edge::kCurrent ? 0 : std::min<int64_t>(offsets_[is_end].as<int64_t>()[0], UINT32_MAX);
  return (edge == Edge::kPreceding ? -steps : steps) + (is_end ? 1 : 0);
}

uint32_t WindowFunction::frame_edge(uint32_t row, bool is_end) const {
  const Edge edge = (is_end ? call_.frame.end : call_.frame.start).edge;
  const Span all = partition(row);
  if (edge == Edge::kUnbounded) return is_end ? all.end : all.begin;
  if (edge != Edge::kCurrent && call_.frame.unit == Frame::Unit::kRange) return edge_by_value(row, is_end);

  const int64_t steps = steps_to_edge(is_end);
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

Column WindowFunction::predecessors(uint32_t begin, uint32_t end) const {
  const std::span<const int64_t> times = block_.order_values.front().as<int64_t>();
  const int64_t within = args_[1].as<int64_t>()[0];
  const auto has_one = [&](uint32_t row) {
    return row > 0 && block_.partition_of[row - 1] == block_.partition_of[row] &&
           times[row] - within <= times[row - 1];
  };
  ColumnBuilder out(call_.type);
  for (uint32_t row = begin; row < end;) {
    const uint32_t first = row;
    const bool is_found = has_one(row);
    while (row < end && has_one(row) == is_found) ++row;
    is_found ? out.append(args_[0], first - 1, row - 1) : out.add_nulls(row - first);
  }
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
  const std::vector<Span> by_row = frames(begin, end);
  if (!totals_.empty()) {
    Batch finished{.rows = by_row.size()};
    for (const RunningTotals& totals : totals_) finished.columns.push_back(totals.over(by_row));
    return result_.evaluate(finished);
  }
  std::vector<Span> frames{last_frame_};
  Rows frame_of_row(by_row.size());
  for (size_t i = 0; i < by_row.size(); ++i) {
    if (by_row[i] != frames.back()) frames.push_back(by_row[i]);
    frame_of_row[i] = frames.size() - 1;
  }
  last_frame_ = frames.back();
  Batch finished{.rows = frames.size()};
  for (expr::Accumulator& last : over_last_frame_) {
    const expr::Accumulator all = over_frames(block_.rows, frames, last);
    last = all.take(Rows(1, frames.size() - 1));
    finished.columns.push_back(all.finish());
  }
  return result_.evaluate(finished).take(frame_of_row);
}

}  // namespace millrace::query
