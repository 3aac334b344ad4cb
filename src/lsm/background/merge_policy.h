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
  Timestamp cutoff = kBeginningOfTime;  // If the tree has components of tombstones.

  bool operator==(const MergeMarks&) const = default;
};

// Sets of components, no two with a member in common, that should each become one.
//
// A bucket is merged when it closes or gets crowded: first ten minutes, then two hours, then a day, until the
// result is large enough to be left alone. So a busy table's rows are merged once, and no table's work per
// row grows with its retention.
std::vector<Components> plan_merges(const Components& components, MergeMarks marks, const Tuning& tuning);
// The same for a tree that ignores time. Every search reads all of its components, so they are kept few.
std::vector<Components> plan_merges_by_size(const Components& components, const Tuning& tuning);
// Adds to those the work that tombstones cause. Their components are merged by size, and dropped by a merge
// of their own when none is needed. A component of records that has many is merged alone.
void plan_for_tombstones(const Components& records, const Components& tombstones, MergeMarks marks,
                         const Tuning& tuning, std::vector<Components>& merges);

uint64_t bytes_of(const Components& components);

}  // namespace millrace::lsm
