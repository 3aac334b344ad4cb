#include "partition/clock/rollups.h"

#include <algorithm>
#include <ranges>

namespace millrace::partition {
namespace {

auto needing_records(const std::vector<RollupMark>& all) {
  return std::views::filter(all, &RollupMark::needs_records);
}

}  // namespace

const RollupMark* RollupMarks::of_view(uint32_t view) const {
  const auto found = std::ranges::find(all_, view, &RollupMark::view);
  return found == all_.end() ? nullptr : &*found;
}

void RollupMarks::follow(std::vector<RollupMark> wanted, Timestamp cutoff) {
  for (RollupMark& rollup : wanted) {
    const auto known = std::ranges::find(all_, rollup.saved_in, &RollupMark::saved_in);
    if (rollup.needs_records) rollup.from = std::min(rollup.from, cutoff);
    if (known != all_.end()) rollup.from = known->from;
    const RollupMark before = known == all_.end() ? RollupMark{} : *known;
    rollup.saved = before.saved;
    rollup.old_meaning_before = rollup.meaning > before.meaning ? cutoff : before.old_meaning_before;
  }
  all_ = std::move(wanted);
}

void RollupMarks::note_saved(TableId saved_in, SavedWindows saved, Timestamp from) {
  const auto known = std::ranges::find(all_, saved_in, &RollupMark::saved_in);
  if (known == all_.end()) return;
  known->saved = std::max(known->saved, saved);
  if (known->from == kEndOfTime) known->from = from;
}

Timestamp RollupMarks::needed_from(Timestamp due) const {
  Timestamp from = due;
  for (const RollupMark& rollup : needing_records(all_))
    from = std::min(from, std::min(due, rollup.saved.through) - rollup.window_size);
  return std::max(from, kBeginningOfTime);
}

Timestamp RollupMarks::frozen_before(Timestamp cutoff, const WindowEnds& ends) const {
  Timestamp before = kBeginningOfTime;
  for (const RollupMark& rollup : needing_records(all_)) {
    if (rollup.from >= cutoff) continue;
    const auto known = ends.of_view.find(rollup.view);
    before = std::max(before, known != ends.of_view.end()
                                  ? known->second(rollup, cutoff)
                                  : std::min(cutoff + rollup.window_size, rollup.saved.through));
  }
  return before;
}

const RollupMark* RollupMarks::behind(uint32_t restated, Timestamp through) const {
  const auto found = std::ranges::find_if(all_, [&](const RollupMark& rollup) {
    return rollup.needs_records && (rollup.saved.restated < restated || rollup.saved.through < through);
  });
  return found == all_.end() ? nullptr : &*found;
}

const RollupMark* RollupMarks::longest() const {
  auto some = needing_records(all_);
  return some.empty() ? nullptr : &*std::ranges::max_element(some, {}, &RollupMark::window_size);
}

RollupMarks RollupMarks::decode(Reader& in) {
  RollupMarks marks;
  marks.all_ = millrace::decode<std::vector<RollupMark>>(in);
  return marks;
}

}  // namespace millrace::partition
