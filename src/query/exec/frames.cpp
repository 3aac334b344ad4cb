#include "query/exec/frames.h"

#include "query/exec/stage.h"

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

}  // namespace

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
