// A few seeds, for the sanitizers. tests/simulation/simulate.py runs thousands.
#include "cluster_sim/simulation.h"

#include <gtest/gtest.h>

namespace millrace::simulation {
namespace {

TEST(Simulation, KeepsThePromisesAndReplaysExactlyFromItsSeed) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    const Verdict verdict = simulate(seed);
    EXPECT_EQ(verdict.failure, "") << "seed " << seed << "\n" << verdict.scenario;
    EXPECT_EQ(simulate(seed).fingerprint, verdict.fingerprint) << "seed " << seed;
  }
}

}  // namespace
}  // namespace millrace::simulation
