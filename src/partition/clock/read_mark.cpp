#include "partition/clock/read_mark.h"

#include "base/finalized.h"

namespace millrace::partition {
namespace {

// A feed's progress goes by the median of its last second, so about half of those records are earlier.
constexpr Duration kMargin = 1s;

}  // namespace

void advance_read_mark(ClockRecord& record, const Moment& moment) {
  ClockState& marks = record.marks;
  // A partition's leader of the last release would log no open changes.
  if (!is_finalized() || moment.views.longest_view.empty()) return;
  if (marks.seal() == kBeginningOfTime || !record.event_time) return;
  // Stated progress has no lateness taken off, and may be just behind the records.
  const Timestamp reached = std::min(marks.seal() + moment.options.lateness, *record.event_time);
  marks.read_mark = std::max(marks.read_mark, floor_to(reached - kMargin, kReadStep));
}

}  // namespace millrace::partition
