// What the operating system allows this process.
#pragma once

#include <filesystem>

namespace millrace {

// Both go by the tightest limit of the process's control group and those above it, in version 1 or 2. `root`
// has /proc and /sys in it.
size_t usable_cores(const std::filesystem::path& root = "/");
size_t usable_memory_bytes(const std::filesystem::path& root = "/");

// For each of a node's three ports. A quarter of the descriptors is left for files and for dialling, since a
// node that cannot open its log must stop.
size_t port_connections_max();

}  // namespace millrace
