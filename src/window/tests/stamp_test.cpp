#include <gtest/gtest.h>

#include "window/source/deltas.h"

namespace millrace::window {
namespace {

// A small dimension's change is often logged at the same position in every partition.
TEST(DimensionStamps, DifferForEachChangeThoughAllPartitionsLogItAlike) {
  constexpr uint64_t kChanges = 2000;
  std::vector<partition::Snapshot> views(4);
  std::set<uint64_t> digests;
  for (uint64_t position = 1; position <= kChanges; ++position) {
    for (partition::PartitionId id = 0; partition::Snapshot& view : views) {
      view.partition = id++;
      view.header.rejoined.add({}, position);
    }
    digests.insert(stamp_of({1}, {}, views).before_end);
  }
  EXPECT_EQ(digests.size(), kChanges);
}

}  // namespace
}  // namespace millrace::window
