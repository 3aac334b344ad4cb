// The outputs that show a plan's states, which a roll-up saves beside its rows.
#include "window/definition/variants.h"

#include <gmock/gmock.h>

#include "window/tests/model.h"

namespace millrace::window {
namespace {

using Kind = expr::State::Kind;

TEST(ShowStates, AddsOnlyThoseThatNoOutputShows) {
  ViewPlan plan = ModelView{.window = {10s, 10s}, .keys = {"meter"}}.plan();
  const size_t outputs = plan.outputs.size();
  const std::vector<uint32_t> shown = show_states(plan);
  ASSERT_EQ(shown.size(), plan.states.size());
  for (size_t state = 0; state < shown.size(); ++state) {
    const expr::State& one = plan.states[state];
    // The count of the sum's terms is the only one that is hidden.
    const size_t wanted = one.kind == Kind::kSum   ? 2
                          : one.kind == Kind::kMax ? 3
                          : one.inputs.empty()     ? 1
                                                   : outputs;
    EXPECT_EQ(shown[state], wanted);
  }
  EXPECT_EQ(plan.outputs.size(), outputs + 1);
}

// It runs on the event loop. With work that is cubic in the number of sums, this would take days.
TEST(ShowStates, CopesWithVeryManySums) {
  constexpr uint32_t kSums = 30'000;
  ViewPlan plan;
  for (uint32_t sum = 0; sum < kSums; ++sum) {
    std::vector<expr::State> states;
    plan.outputs.push_back(expr::plan_aggregate({"sum", {expr::column(sum, col("load").type)}}, states,
                                                ViewPlan::kFirstKey + plan.states.size()));
    std::ranges::move(states, std::back_inserter(plan.states));
  }
  const std::vector<uint32_t> shown = show_states(plan);
  ASSERT_EQ(shown.size(), 2 * kSums);
  for (uint32_t state = 0; state < shown.size(); ++state)
    ASSERT_EQ(shown[state], state / 2 + (plan.states[state].kind == Kind::kSum ? 0 : kSums));
}

}  // namespace
}  // namespace millrace::window
