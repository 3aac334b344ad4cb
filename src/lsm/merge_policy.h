// Which components are worth merging.
#pragma once

#include "lsm/component.h"

namespace millrace::lsm {

inline constexpr Duration kBucketWidths[] = {10min, 2h, 24h};

// Sets of components, no two with a member in common, that should each become one. Buckets of event time that
// end by `closed_through` expect no more flushes.
//
// A bucket is merged when it closes or gets crowded: first ten minutes, then two hours, then a day, until the
// result is large enough to be left alone. So a busy table's rows are merged once, and no table's work per
// row grows with its retention.
std::vector<Components> plan_merges(const Components& components, Timestamp closed_through,
                                    const Tuning& tuning);

uint64_t bytes_of(const Components& components);

}  // namespace millrace::lsm
