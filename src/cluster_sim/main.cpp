// millrace_simulate FIRST_SEED [COUNT [STEP]]
//
// Prints a line before each seed, so that a crash names it, then its processor seconds and its failure, and
// at last the counters. tests/simulation/simulate.py runs many of these side by side. Set MILLRACE_LOG=debug
// to follow one seed.
#include <fmt/core.h>

#include <charconv>
#include <cstdio>
#include <ctime>
#include <optional>
#include <string_view>

#include "cluster_sim/simulation.h"

namespace {

std::optional<uint64_t> parse_number(std::string_view text) {
  uint64_t number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  return error == std::errc() && end == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace

int main(int argc, char** argv) {
  const auto first = parse_number(argc > 1 ? argv[1] : "");
  const auto count = parse_number(argc > 2 ? argv[2] : "1");
  const auto step = parse_number(argc > 3 ? argv[3] : "1");
  if (!first || !count || !step || argc > 4) {
    fmt::print(stderr, "usage: millrace_simulate FIRST_SEED [COUNT [STEP]]\n");
    return 2;
  }

  std::map<std::string, int64_t> seeds_reaching;
  bool failed = false;
  for (uint64_t done = 0; done < *count; ++done) {
    const uint64_t seed = *first + done * *step;
    fmt::print("seed {}\n", seed);
    std::fflush(stdout);
    const std::clock_t began = std::clock();
    const millrace::simulation::Verdict verdict = millrace::simulation::simulate(seed);
    fmt::print("took {:.1f}\n", static_cast<double>(std::clock() - began) / CLOCKS_PER_SEC);
    for (const auto& [name, value] : verdict.counters) seeds_reaching[name] += value > 0 ? 1 : 0;
    if (verdict.failure.empty()) continue;
    failed = true;
    fmt::print("FAILED {}\n{}\n", verdict.failure, verdict.scenario);
  }
  for (const auto& [name, seeds] : seeds_reaching) fmt::print("reached {} {}\n", seeds, name);
  return failed ? 1 : 0;
}
