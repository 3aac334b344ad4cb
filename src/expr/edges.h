// The instants at which periods begin, by UTC or by a zone's clocks. HOP, TUMBLE and time_bucket share them.
#pragma once

#include <absl/time/time.h>

#include <optional>

#include "base/time.h"

namespace millrace::expr {

// On a clock that is never changed, the edges are `offset` after the multiples of `step` since the Unix
// epoch. If `months` is not zero, they are `offset` after the start of every so many months instead.
struct Edges {
  Timestamp last_by(Timestamp time) const;
  Timestamp first_after(Timestamp time) const;
  // These two need a zone.
  bool is_edge(Timestamp time) const;
  Duration offset_at(Timestamp time) const;

  Duration step{};
  Duration offset{};
  int64_t months = 0;
  int64_t first_month = 0;  // One that has an edge, counted from the epoch.
  std::optional<absl::TimeZone> zone;
};

}  // namespace millrace::expr
