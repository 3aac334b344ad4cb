// Where the windows of a table's views begin and end, as far as retention must know that.
#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace millrace::partition {

// Each node makes its own from the catalog, so it is not encoded. Here, and in every size that the clock is
// told, a window includes its view's reach: it begins with the first record that it depends on.
struct ViewWindows {
  // Where a cutoff divides one view's windows.
  struct Division {
    TimeRange last_cut;     // The last window that starts before the cutoff.
    TimeRange first_whole;  // The next one.
  };
  // Empty for a view whose plan this release cannot read.
  using Divide = std::function<Division(Timestamp cutoff)>;

  // Stands for all the views that have the same windows.
  struct Kind {
    std::string view;
    Duration size;
    Divide divide;
  };

  struct Published {
    Divide divide;
    // The publication owes its destination no window that ends by the one, or starts before the other.
    Timestamp from;
    Timestamp retained_from;
  };

  // The time before which a record would belong to a published window that `cutoff` has cut into. No
  // destination could be told of it, so the table must refuse it. `seal` is the table's.
  Timestamp frozen_before(Timestamp cutoff, Timestamp seal) const {
    Timestamp before = kBeginningOfTime;
    for (const auto& [id, published] : of_publication) {
      if (cutoff <= published.retained_from) continue;
      const TimeRange cut = published.divide(cutoff).last_cut;
      if (cut.begin >= published.retained_from && cut.end > published.from)
        before = std::max(before, std::min(cut.end, seal));
    }
    return before;
  }

  // These three have only the views that are computed from records, and not from a roll-up's windows.
  std::vector<Kind> kinds;
  std::map<uint32_t, Divide> of_rollup;          // By the id of the view's plan.
  std::map<uint32_t, Published> of_publication;  // By the publication's id.
  // The shortest time in which one of the table's lakes must have a change.
  Duration changes_due_within = Duration::max();
  // A view of rows goes by seconds, and must show every record that the table has. So retention cuts none.
  bool keeps_seconds_whole = false;
};

}  // namespace millrace::partition
