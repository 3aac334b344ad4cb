// A whole cluster under load and faults, on one thread, from one seed. Then it is healed, and must finish its
// work and agree with a naive model.
#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace millrace::simulation {

struct Verdict {
  std::string failure;  // The first broken promise, if any.
  std::string scenario;
  std::map<std::string, int64_t> counters;
  uint64_t fingerprint = 0;  // Differs between two runs unless they were the same.
};

Verdict simulate(uint64_t seed);

}  // namespace millrace::simulation
