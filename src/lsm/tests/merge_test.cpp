#include "lsm/background/merge.h"

#include "lsm/tests/harness.h"

namespace millrace::lsm {
namespace {

// A step copies its rows, so its size decides a merge's memory.
TEST(Merge, AStepOfLongTextsIsASmallPartOfTheSmallestNode) {
  constexpr size_t kMemoryBytes = 128 << 20;
  constexpr size_t kTextBytes = 600;
  constexpr int64_t kInputs = 6;
  constexpr int64_t kRowsEach = 6000;
  sim::World world;
  Runtime& runtime = world.add_node("a:1", {.memory_bytes = kMemoryBytes}).runtime();
  const auto folder = std::make_shared<Folder>(std::make_shared<Storage>(runtime, Tuning()), "tables/1",
                                               [](uint64_t, const Error&) {});
  const auto component = [&](uint64_t file, bool merged) {
    return std::make_shared<Component>(folder, ComponentInfo{.file = file, .merged = merged}, 0);
  };
  const Shape shape{{kWideTypes.begin(), kWideTypes.begin() + 3}, {2, 0}, 0};

  Components inputs;
  for (int64_t input = 1; input <= kInputs; ++input) {
    Records records;
    for (int64_t row = 0; row < kRowsEach; ++row)
      records.push_back({fmt::format("{:{}}", row * kInputs + input, kTextBytes), input * kSecond, row});
    ComponentWriter writer(component(input, false), shape);
    writer.add(RowSource::of(batch_of(records)));
    inputs.push_back(writer.finish());
  }

  Merge merge(inputs, component(kInputs + 1, true), shape, kBeginningOfTime);
  while (!merge.is_done()) ASSERT_LE(merge.step() * kTextBytes, kMemoryBytes / 32);
  EXPECT_EQ(merge.finish()->info.rows, kInputs * kRowsEach);
}

TEST(Merge, AFewRowsOfFastClocksDoNotKeepAStoppedStreamsBucketOpen) {
  sim::World world;
  Replica replica(world, "a:1", Tuning());
  for (int64_t slice = 0; slice < 3; ++slice) {
    Records records;
    for (int sensor = 0; sensor < (slice < 2 ? 9000 : 40); ++sensor)
      records.push_back({std::to_string(sensor), slice * 10 * kSecond});
    replica.write(records);
  }
  for (const int64_t second : {10, 20}) {
    replica.tree->flush_before(timestamp(second * kSecond));
    world.run_for(5s);
  }
  EXPECT_EQ(replica.metric("lsm_flushes_total"), 2);
  EXPECT_EQ(replica.metric("lsm_merges_total"), 1);
}

}  // namespace
}  // namespace millrace::lsm
