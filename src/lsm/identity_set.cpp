#include "lsm/identity_set.h"

#include <algorithm>

#include "base/simd.h"
#include "column/prefetch.h"

namespace millrace::lsm {

void IdentityTable::grow(size_t likely_rows) {
  // A few rows, such as those of clocks that are a little ahead, say nothing of how many will follow.
  constexpr uint32_t kFirstGroups = 2;
  const size_t likely_groups = size_ >= likely_rows / 64 ? likely_rows * 4 / 3 / kGroupSlots : 0;
  IdentityTable grown;
  grown.group_count_ = std::max<size_t>({kFirstGroups, size_t{group_count_} * 3 / 2, likely_groups});
  grown.groups_ = std::make_unique<Group[]>(grown.group_count_);
  vectorized([&] {
    for (const Group& group : std::span(groups_.get(), group_count_)) {
      for (size_t slot = 0; slot < kGroupSlots && group.hashes[slot] != 0; ++slot)
        grown.insert(group.hashes[slot], group.rows[slot], [](uint32_t /*held*/) { return false; });
    }
  });
  *this = std::move(grown);
}

// A line that is read in order costs a quarter of one that is not.
void IdentityTable::warm_for(size_t probes) const {
  if (4 * probes >= group_count_) warm(groups_.get(), memory_bytes());
}

IdentitySet::IdentitySet(TimeRange time, size_t likely_rows) {
  constexpr size_t kTableRows = 1024;
  const bool bounded = time != TimeRange{};
  tables_.resize(bounded ? std::clamp<size_t>(likely_rows / kTableRows, 1, kTablesMax) : 1);
  likely_rows_ = likely_rows / tables_.size();
  memory_bytes_ = tables_.size() * sizeof(IdentityTable);
  if (!bounded) return;
  begin_ = micros(time.begin);
  scale_ = (uint64_t{tables_.size()} << 32) / (time.end - time.begin).count();
}

void IdentitySet::warm_for(std::span<const int64_t> times, std::span<const uint32_t> rows) const {
  constexpr size_t kSampleEvery = 8;
  if (rows.size() < 8 * kSampleEvery) return;
  std::array<uint32_t, kTablesMax> probes{};
  for (size_t i = 0; i < rows.size(); i += kSampleEvery) probes[place_of(times[rows[i]])] += kSampleEvery;
  for (size_t place = 0; place < tables_.size(); ++place) {
    if (probes[place] > kSampleEvery) tables_[place].warm_for(probes[place]);
  }
}

void IdentitySet::grow(IdentityTable& table) {
  memory_bytes_ -= table.memory_bytes();
  table.grow(likely_rows_);
  memory_bytes_ += table.memory_bytes();
}

}  // namespace millrace::lsm
