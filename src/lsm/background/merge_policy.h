// Which components are worth merging.
#pragma once

#include "lsm/disk/component.h"

namespace millrace::lsm {

inline constexpr Duration kBucketWidths[] = {10min, 2h, 24h};

struct MergeMarks {
  // Buckets that end by this expect no more flushes, unless rows are owed to them.
  Timestamp closed_through = kBeginningOfTime;
  // A feed may still owe rows from this on. They are cheaper to check against narrow components, which are
  // therefore merged only if they are very many.
  Timestamp owed_from = kEndOfTime;

  bool operator==(const MergeMarks&) const = default;
};

// Sets of components, no two with a member in common, that should each become one.
//
// A bucket is merged when it closes or gets crowded: first ten minutes, then two hours, then a day, until the
// result is large enough to be left alone. So a busy table's rows are merged once, and no table's work per
// row grows with its retention.
std::vector<Components> plan_merges(const Components& components, MergeMarks marks, const Tuning& tuning);

uint64_t bytes_of(const Components& components);

}  // namespace millrace::lsm
