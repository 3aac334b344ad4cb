// The memory of a node, and of the nodes that `up` and `demo` start on this machine.
#pragma once

#include <CLI/CLI.hpp>

#include "base/error.h"
#include "runtime/limits.h"

namespace millrace::cli {

constexpr size_t kMemoryBytesMin = size_t{128} << 20;

// Zero stands for the default.
inline void check_memory(size_t bytes) {
  if (bytes > 0 && bytes < kMemoryBytesMin)
    throw Error(sqlstate::kInvalidParameter, "--memory must be 128MiB or more");
}

struct LocalMemory {
  void add_to(CLI::App& app) {
    app.add_option("--memory", bytes,
                   "For each node, such as 2GiB; by default they share half of the machine's")
        ->transform(CLI::AsSizeValue(false).description("SIZE"));
  }

  std::vector<std::string> node_arguments(size_t nodes) const {
    check_memory(bytes);
    const size_t share = std::max(usable_memory_bytes() / 2 / nodes, kMemoryBytesMin);
    return {"--memory", std::to_string(bytes > 0 ? bytes : share)};
  }

  size_t bytes = 0;
};

}  // namespace millrace::cli
