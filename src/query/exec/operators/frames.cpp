#include "query/exec/operators/frames.h"

#include "column/bit_pack.h"
#include "expr/columns.h"
#include "expr/rewrite.h"
#include "query/exec/core/stage.h"

namespace millrace::query {
namespace {

// Adds spans of rows to groups, many at a time.
class Filler {
 public:
  Filler(const Batch& rows, const expr::Accumulator& like, size_t groups)
      : rows_(rows), states_(like.take({})) {
    states_.grow(groups);
  }

  void add(Span span, uint32_t group) {
    for (uint32_t row = span.begin; row < span.end; ++row) {
      chosen_.push_back(row);
      groups_.push_back(group);
      if (chosen_.size() == kStepRows) flush();
    }
  }

  expr::Accumulator finish() && {
    flush();
    return std::move(states_);
  }

 private:
  void flush() {
    states_.update(rows_, groups_, chosen_);
    chosen_.clear();
    groups_.clear();
  }

  const Batch& rows_;
  expr::Accumulator states_;
  Rows chosen_;
  Rows groups_;
};

// Adds to each group the `reach[group]` groups before it, by doubling the distance.
void accumulate(expr::Accumulator& states, RowSpan reach) {
  for (uint32_t distance = 1;; distance *= 2) {
    Rows from;
    Rows to;
    for (uint32_t group = distance; group < reach.size(); ++group) {
      if (reach[group] < distance) continue;
      from.push_back(group - distance);
      to.push_back(group);
    }
    if (to.empty()) return;
    states.merge(states.take(from), to);
  }
}

template <class ValueAt>
Bytes running_totals(size_t rows, ValueAt value_at) {
  Buffer buffer;
  auto* const totals = buffer.extend<int64_t>(rows + 1);
  int64_t total = totals[0] = 0;
  for (size_t row = 0; row < rows; ++row) totals[row + 1] = total += value_at(row);
  return buffer.share();
}

template <class T>
Bytes running_sums(std::span<const T> values) {
  const auto frame = frame_of(values);
  const auto limit = static_cast<int64_t>(INT64_MAX / values.size());
  if (frame.low < -limit || frame.high > limit) return {};
  return running_totals(values.size(), [values](size_t row) { return values[row]; });
}

}  // namespace

std::optional<RunningTotals> RunningTotals::of(const expr::State& state, const Batch& rows) {
  using Kind = expr::State::Kind;
  if ((state.kind != Kind::kCount && state.kind != Kind::kSum) || state.filter || state.distinct ||
      std::ranges::any_of(state.inputs, expr::can_fail))
    return std::nullopt;
  RunningTotals totals;
  totals.type_ = state.type();
  if (totals.type_.layout() != Layout::kInt64 && totals.type_.layout() != Layout::kInt128)
    return std::nullopt;
  const Column input = state.inputs.empty() ? Column() : expr::Evaluator(state.inputs[0]).evaluate(rows);
  if (state.kind == Kind::kCount) {
    totals.totals_ = expr::with_null_test(expr::null_flags(input), [&](auto is_null) {
      return running_totals(rows.rows, [is_null](size_t row) { return is_null(row) ? 0 : 1; });
    });
  } else if (input.type.layout() == Layout::kInt32) {
    totals.totals_ = running_sums(input.as<int32_t>());
  } else if (input.type.layout() == Layout::kInt64) {
    totals.totals_ = running_sums(input.as<int64_t>());
  }
  return totals.totals_.empty() ? std::nullopt : std::optional(totals);
}

Column RunningTotals::over(std::span<const Span> frames) const {
  const auto total = [frames, at = totals_.as<int64_t>()](size_t i) {
    return at[frames[i].end] - at[frames[i].begin];
  };
  return {type_, type_.layout() == Layout::kInt64 ? expr::generate<int64_t>(frames.size(), total)
                                                  : expr::generate<Int128>(frames.size(), total)};
}

expr::Accumulator over_frames(const Batch& rows, std::span<const Span> frames,
                              const expr::Accumulator& first) {
  const bool invertible = first.state().invertible();
  Filler entering(rows, first, frames.size());
  Filler leaving(rows, first, frames.size());
  Rows reach(frames.size());
  bool any_leave = false;
  for (uint32_t i = 1; i < frames.size(); ++i) {
    const Span before = frames[i - 1];
    const Span now = frames[i];
    const bool slides = invertible && now.begin > before.begin && now.begin < before.end;
    if (now.end < before.end || (now.begin != before.begin && !slides)) {
      entering.add(now, i);
      continue;
    }
    entering.add({before.end, now.end}, i);
    leaving.add({before.begin, now.begin}, i);
    reach[i] = reach[i - 1] + 1;
    any_leave |= slides;
  }

  expr::Accumulator states = std::move(entering).finish();
  states.merge(first);
  accumulate(states, reach);
  if (!any_leave) return states;
  expr::Accumulator left = std::move(leaving).finish();
  accumulate(left, reach);
  states.subtract(left);
  return states;
}

}  // namespace millrace::query
