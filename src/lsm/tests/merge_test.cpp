#include "lsm/background/merge.h"

#include "lsm/disk/store.h"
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

TEST(Merge, ComponentsOfEarlierReleasesAreWrittenAgainIfTheyGainASummary) {
  sim::World world;
  Replica old(world, "a:1", Tuning());
  Records all;
  // The first day has a few sensors with many records each, and the second has many sensors.
  for (const int64_t second : {0, 10, 86'400, 86'410}) {
    Records records;
    for (int64_t i = 0; i < 9000; ++i)
      records.push_back({std::to_string(second < 60 ? i % 10 : i), second * kSecond + i, i});
    old.write(records);
    old.persist();
    all.insert(all.end(), records.begin(), records.end());
  }
  world.run_for(5min);
  const Export sent = old.tree->export_durable();
  Manifest manifest = decode_meta(sent.meta);
  ASSERT_EQ(manifest.components.size(), 2);
  for (ComponentInfo& component : manifest.components) component.summary.reset();
  Buffer meta;
  meta.put(kFormatVersion);
  meta.append(to_stored(manifest).view());

  Replica upgraded(world, "b:1", Tuning());
  world.run(upgraded.tree->install(meta.share(), upgraded.receive(sent)));
  world.run_for(5min);
  EXPECT_EQ(upgraded.metric("lsm_merges_total"), 1);
  const auto cursors = upgraded.tree->snapshot().scan({});
  EXPECT_TRUE(cursors.front()->has_summary());
  EXPECT_FALSE(cursors.back()->has_summary());
  EXPECT_EQ(scan(upgraded.tree->snapshot()), sorted(all));
}

}  // namespace
}  // namespace millrace::lsm
