// Rows that are set aside are stored under rising stamps, since erasures and CALL restate go by their order.
// A stamp is the row's time of arrival, unless the clocks have leapt ahead and come back. The stamps that
// such a leap used up are skipped: they all stand for the moment at which its end was noticed, and the later
// ones go on from that.
#pragma once

#include <optional>
#include <vector>

#include "base/time.h"

namespace millrace::partition {

struct AsideStamps {
  // The first that stands for `time`.
  Timestamp stamp_of(Timestamp time) const;
  Timestamp time_of(Timestamp stamp) const;

  // Rows are about to be stamped by clocks that show `now`. `confirmed` has not followed a leap.
  void note_use(Timestamp now, Timestamp confirmed);
  // Whether that was in doubt, and the two now agree.
  bool can_settle(Timestamp now, Timestamp confirmed) const;
  void settle(Timestamp now, Timestamp last_stamp);

  bool operator==(const AsideStamps&) const = default;

  std::vector<TimeRange> skipped;  // In order.
  // The confirmed time when stamps were last given by clocks that were well ahead of it.
  std::optional<Timestamp> doubted_at;
};

}  // namespace millrace::partition
