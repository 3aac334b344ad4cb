#include "partition/clock/rollups.h"

#include <algorithm>

#include "partition/table/reach.h"

namespace millrace::partition {

const RollupMark* RollupMarks::of_view(uint32_t view) const {
  const auto found = std::ranges::find(all_, view, &RollupMark::view);
  return found == all_.end() ? nullptr : &*found;
}

void RollupMarks::follow(std::vector<RollupMark> wanted, Timestamp cutoff) {
  for (RollupMark& rollup : wanted) {
    const auto known = std::ranges::find(all_, rollup.saved_in, &RollupMark::saved_in);
    const Timestamp computable_from = whole_from(cutoff, rollup.reach);
    if (rollup.needs_records) rollup.from = std::min(rollup.from, computable_from);
    if (known != all_.end()) rollup.from = known->from;
    const RollupMark before = known == all_.end() ? RollupMark{} : *known;
    rollup.saved = before.saved;
    rollup.written = before.written;
    rollup.old_meaning_before = rollup.meaning > before.meaning ? computable_from : before.old_meaning_before;
  }
  all_ = std::move(wanted);
}

void RollupMarks::note_saved(TableId saved_in, SavedWindows saved, Timestamp from,
                             std::optional<TimeRange> written) {
  const auto known = std::ranges::find(all_, saved_in, &RollupMark::saved_in);
  if (known == all_.end()) return;
  if (written && saved >= known->saved) known->written = written;
  known->saved = std::max(known->saved, saved);
  if (known->from == kEndOfTime) known->from = from;
}

Timestamp RollupMarks::frozen_before(Timestamp cutoff, const WindowEnds& ends) const {
  Timestamp before = kBeginningOfTime;
  for (const RollupMark& rollup : all_) before = std::max(before, frozen_before(rollup, cutoff, ends));
  return before;
}

Timestamp RollupMarks::frozen_before(const RollupMark& rollup, Timestamp cutoff,
                                     const WindowEnds& ends) const {
  cutoff = whole_from(cutoff, rollup.reach);
  if (!rollup.needs_records) {
    // It lacks only what expired before its source became a roll-up.
    const auto stack = std::ranges::find(ends.stacks, rollup.view, &WindowEnds::Stack::view);
    const RollupMark* source = stack == ends.stacks.end() ? nullptr : of_view(stack->source);
    if (source == nullptr || source->from == kEndOfTime) return kBeginningOfTime;
    cutoff = std::min(cutoff, source->from);
  }
  if (rollup.from >= cutoff) return kBeginningOfTime;
  const auto known = ends.of_view.find(rollup.view);
  return known != ends.of_view.end() ? known->second(rollup, cutoff)
                                     : std::min(cutoff + rollup.window_size, rollup.saved.through);
}

RollupMarks RollupMarks::decode(Reader& in) {
  RollupMarks marks;
  marks.all_ = millrace::decode<std::vector<RollupMark>>(in);
  return marks;
}

}  // namespace millrace::partition
