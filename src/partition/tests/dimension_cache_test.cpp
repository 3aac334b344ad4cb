#include "partition/replica/dimension_cache.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::partition {
namespace {

// They pin files, for which a VACUUM waits.
TEST(DimensionCache, HasStatesWithoutAnIndexLetGoAfterHalfAMinute) {
  for (const Role role : {Role::kLeader, Role::kOther}) {
    sim::World world;
    sim::Machine& machine = world.add_node("a:1");
    Runtime& runtime = machine.runtime();
    auto& scheduler = machine.emplace<lsm::Scheduler>(runtime, lsm::Tuning());
    const lsm::Shape shape{.types = {Type{TypeId::kBigint}, Type{TypeId::kTimestamp}}, .key = {0}, .time = 1};
    const auto& tree = machine.emplace<lsm::Tree>(scheduler, "tables/1", shape, [](const Error&) {});
    Instant let_go_before = Instant::min();
    auto& cache = machine.emplace<DimensionCache>(
        tree, [&](std::optional<Instant> before) { let_go_before = before.value_or(let_go_before); });
    const auto pool = std::make_shared<DimensionPool>(runtime);
    const Instant began = runtime.now();
    const auto maintain_until = [&](Duration age) {
      for (; runtime.now() < began + age; world.run_for(1s)) cache.maintain(pool, role);
    };
    maintain_until(25s);
    EXPECT_LT(let_go_before, began);
    maintain_until(35s);
    EXPECT_GE(let_go_before, began);
    maintain_until(2min);
    EXPECT_EQ(let_go_before < began + 5s, role == Role::kLeader) << "those with an index stay";
  }
}

}  // namespace
}  // namespace millrace::partition
