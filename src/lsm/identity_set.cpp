#include "lsm/identity_set.h"

#include <algorithm>
#include <span>

#include "base/simd.h"

namespace millrace::lsm {

void IdentityTable::grow(size_t likely_rows) {
  // A few rows, such as those of clocks that are a little ahead, say nothing of how many will follow.
  constexpr uint32_t kFirstGroups = 2;
  const size_t likely_groups = size_ >= likely_rows / 64 ? likely_rows * 5 / 4 / kGroupSlots : 0;
  IdentityTable grown;
  grown.group_count_ = std::max<size_t>({kFirstGroups, size_t{2} * group_count_, likely_groups});
  grown.groups_ = std::make_unique<Group[]>(grown.group_count_);
  vectorized([&] {
    for (const Group& group : std::span(groups_.get(), group_count_)) {
      for (size_t slot = 0; slot < kGroupSlots && group.hashes[slot] != 0; ++slot)
        grown.insert(group.hashes[slot], group.rows[slot], [](uint32_t /*held*/) { return false; });
    }
  });
  *this = std::move(grown);
}

IdentitySet::IdentitySet(TimeRange time, size_t likely_rows) : likely_rows_(likely_rows) {
  if (time == TimeRange{}) return;
  begin_ = micros(time.begin);
  scale_ = (uint64_t{kTables} << 32) / (time.end - time.begin).count();
  likely_rows_ /= kTables;
}

void IdentitySet::grow(IdentityTable& table) {
  memory_bytes_ -= table.memory_bytes();
  table.grow(likely_rows_);
  memory_bytes_ += table.memory_bytes();
}

}  // namespace millrace::lsm
