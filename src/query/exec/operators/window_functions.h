// Window functions over sorted rows.
#pragma once

#include "column/builder.h"
#include "query/exec/core/stage.h"
#include "query/exec/operators/frames.h"

namespace millrace::query {

// Whole partitions of a window, in order.
struct WindowBlock {
  WindowBlock(const Window& window, Batch sorted);

  Batch rows;
  std::vector<Order> order;
  std::vector<Column> order_values;
  // A group is a run of peers: rows of one partition that tie in the order. Both lists of starts end with the
  // number of rows.
  Rows partition_of;
  Rows partition_starts;
  Rows group_of;
  Rows group_starts;
};

// Computes one call for the rows of a block, from first to last. The call and the block must outlive it.
class WindowFunction {
 public:
  WindowFunction(const WindowCall& call, const WindowBlock& block);

  // `begin` is the previous call's `end`.
  Column compute(uint32_t begin, uint32_t end);

 private:
  Span partition(uint32_t row) const;
  Span frame(uint32_t row) const;
  std::vector<Span> frames(uint32_t begin, uint32_t end) const;
  int64_t steps_to_edge(bool is_end) const;
  uint32_t frame_edge(uint32_t row, bool is_end) const;
  uint32_t edge_by_value(uint32_t row, bool is_end) const;

  void add_position(uint32_t row, ColumnBuilder& out) const;
  void add_tile(uint32_t row, ColumnBuilder& out) const;
  void add_from_frame(uint32_t row, ColumnBuilder& out) const;
  Column neighbours(uint32_t begin, uint32_t end) const;
  Column predecessors(uint32_t begin, uint32_t end) const;
  Column aggregate(uint32_t begin, uint32_t end);

  const WindowCall& call_;
  const WindowBlock& block_;
  std::vector<Column> args_;
  std::array<Column, 2> offsets_;  // Of the frame's start and end. Just one row if it counts rows or groups.
  std::array<Column, 2> edge_keys_;  // For RANGE: the ordering key in the type of each offset.

  // For an aggregate: the frame of the last row so far, and each state over it.
  Span last_frame_;
  std::vector<expr::Accumulator> over_last_frame_;
  std::vector<RunningTotals> totals_;  // In their place, if every state has them.
  expr::Evaluator result_;
};

}  // namespace millrace::query
