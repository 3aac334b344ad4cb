// A real data directory.
#pragma once

#include "base/disk.h"
#include "base/network.h"

namespace millrace {

inline constexpr const char* kWitnessDirectory = "/dev/shm";

// Creates the directory if need be, and locks it against other processes. `node` names the witness; a client
// has none.
std::unique_ptr<Disk> open_posix_disk(const std::string& directory, const Address& node,
                                      const std::string& witness_directory);

}  // namespace millrace
