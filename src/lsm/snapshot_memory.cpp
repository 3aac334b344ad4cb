#include "lsm/snapshot_memory.h"

#include "lsm/read/snapshot_state.h"

namespace millrace::lsm {

size_t memory_only_in(const Snapshot& older, const Snapshot& newer) {
  if (older.generation() == newer.generation()) return 0;
  size_t bytes = 0;
  for (const SliceView& slice : older.state().slices) {
    // A flush replaces the strays, and a later slice of a flushed time begins with other rows.
    const auto is_same = [&](const SliceView& other) {
      return !slice.has_strays() && other.time == slice.time && other.size() >= slice.size() &&
             (slice.size() == 0 || other.position_of(0) == slice.position_of(0));
    };
    if (std::ranges::none_of(newer.state().slices, is_same)) bytes += slice.memory_bytes;
  }
  return bytes;
}

bool keeps_damaged_file(const Snapshot& snapshot) {
  const auto has_failed = [](const ComponentPtr& component) { return component->failed_check.load(); };
  const Snapshot::State& state = snapshot.state();
  return std::ranges::any_of(*state.components, has_failed) ||
         std::ranges::any_of(*state.tombstones.stored, has_failed) ||
         std::ranges::any_of(*state.receipts, has_failed);
}

}  // namespace millrace::lsm
