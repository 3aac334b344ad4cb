// Which of its kept snapshots a leader goes back to, to search for the cells that a merger has lost.
#include "window/source/recent_snapshots.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::window {
namespace {

class KeptSnapshots : public testing::Test {
 protected:
  static constexpr partition::TableId kTable = 1;
  static constexpr Timestamp kEdge = sim::World::kStart;

  static partition::Snapshot snapshot(uint64_t position, Timestamp seal, uint64_t change_count) {
    partition::Snapshot view{.partition = 0, .position = position};
    view.header.seal = seal;
    view.header.change_count = change_count;
    return view;
  }

  void keep(partition::Snapshot view) {
    held_.push_back(
        snapshots_.keep(std::make_shared<RecentSnapshots::Taken>(
                            kTable, partition::ReadLevel(), 0, runtime_.now(), std::vector{std::move(view)}),
                        {}));
  }

  // The position from which the time before the edge is read as it was before any change, if it can be.
  std::optional<uint64_t> position_searched() const {
    PullPanes request{.terms = {.table = kTable, .purpose = PullTerms::Purpose::kOnce}};
    request.terms.as_of.emplace();
    request.sets.push_back({.range = {kEdge - 5s, kEdge}});
    std::array views{snapshot(30, kEdge + 5s, 1)};
    return snapshots_.go_back(request, views) ? std::optional(views[0].position) : std::nullopt;
  }

 private:
  sim::World world_;
  Runtime& runtime_ = world_.add_node("a:1").runtime();
  RecentSnapshots snapshots_{runtime_, 3s};
  std::vector<RecentSnapshots::SharedTaken> held_;
};

// A shard that lags has the older one kept last.
TEST_F(KeptSnapshots, OneFromBeforeTheSealIsPassedOverThoughItHasTheSameChanges) {
  keep(snapshot(20, kEdge, 0));
  keep(snapshot(10, kEdge - 5s, 0));
  EXPECT_EQ(position_searched(), 20);
}

TEST_F(KeptSnapshots, OneFromBeforeTheSealWillNotDoByItself) {
  keep(snapshot(10, kEdge - 5s, 0));
  EXPECT_EQ(position_searched(), std::nullopt);
}

}  // namespace
}  // namespace millrace::window
