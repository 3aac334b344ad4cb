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

}  // namespace
}  // namespace millrace::lsm
