// A view that joins each record to the previous one has a *reach*: how far back that one may lie. So its
// windows depend on the records of that much time before them. Any other view's reach is zero.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace millrace::partition {

// The times of the records that may count differently once those of `times` have changed.
inline TimeRange reached_from(TimeRange times, Duration reach) {
  return times.begin < times.end ? TimeRange{times.begin, std::min(times.end + reach, kEndOfTime)} : times;
}

// The earliest start of a window that has all it depends on, if the records before `cutoff` are gone.
inline Timestamp whole_from(Timestamp cutoff, Duration reach) {
  return cutoff <= kBeginningOfTime ? cutoff : std::min(cutoff + reach, kEndOfTime);
}

}  // namespace millrace::partition
