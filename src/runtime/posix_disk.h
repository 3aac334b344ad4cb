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

// For files outside any data directory. These throw as a Disk does.
std::shared_ptr<File> open_posix_file(const std::string& path, OpenMode mode);
void make_directory_durably(const std::string& path);

}  // namespace millrace
