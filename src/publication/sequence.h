// The numbers of a webhook's batches. A receiver drops a batch whose number has not risen, so they must rise
// across failovers and losses, and from one publication to the next. See journal/what-receivers-hold.md.
#pragma once

#include "publication/checkpoint.h"

namespace millrace::publication {

// Gives `position.batch` the next number. `incarnations` counts the cluster's recoveries, and `now` is the
// cluster's time.
inline void advance_sequence(Position& position, Timestamp created_at, uint64_t incarnations, Timestamp now) {
  // Numbers rise by about one a millisecond, so a recovery skips those of 49 days. It may have left one node,
  // with an old position and a wrong clock, and either of the two that is less far behind will do.
  constexpr uint64_t kSkipped = uint64_t{1} << 32;
  if (incarnations > position.incarnations)
    position.batch += kSkipped * (incarnations - std::exchange(position.incarnations, incarnations));
  // A later publication begins a thousand times as far ahead, and so above these, even in another cluster.
  const auto least = static_cast<uint64_t>(micros(created_at) + micros(std::max(now, Timestamp())) / 1000);
  position.batch = std::max(position.batch + 1, least + kSkipped * incarnations);
}

}  // namespace millrace::publication
