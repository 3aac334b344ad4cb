#include "lsm/tests/harness.h"

namespace millrace::lsm {
namespace {

Position stage_deletion(const Replica& replica, const Records& records) {
  BatchBuilder hidden(std::vector{kWideTypes[1], kWideTypes[0], kWideTypes[2]});
  for (const Record& record : records) {
    hidden[0].add_string(record.sensor);
    hidden[1].add(record.time);
    hidden[2].add<int64_t>(0);
  }
  const Position position = replica.tree->position() + 1;
  replica.tree->correct(position, batch_of({}), hidden.view());
  return position;
}

TEST(Count, IsOffOnlyByARowThatExpiresJustAsItIsHidden) {
  sim::World world;
  const Replica replica(world, "a:1", Tuning::tiny());
  constexpr int64_t kRecent = 100'000 * kSecond;
  for (const int64_t time : {int64_t{0}, kRecent}) {
    Records records;
    for (int i = 0; i < 2000; ++i) records.push_back({std::to_string(i), time, 1});
    replica.write(records);
    replica.persist();
  }

  const Position deletion = stage_deletion(replica, {{"0", 0}, {"0", kRecent}});
  replica.tree->drop_before(timestamp(kRecent));
  ASSERT_TRUE(world.run_until([&] { return replica.tree->stats().records == 2000; }));
  replica.tree->commit(deletion);

  ASSERT_EQ(scan(replica.tree->snapshot()).size(), 1999);
  // The count is an estimate, which takes that row off both for its expiry and for its tombstone.
  EXPECT_NEAR(replica.tree->stats().records, 1999, 1);
}

}  // namespace
}  // namespace millrace::lsm
