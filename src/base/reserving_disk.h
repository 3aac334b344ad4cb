// A disk whose last room cannot be taken by other programs.
#pragma once

#include "base/disk.h"

namespace millrace {

// Holds the reserve as spare files. When a call finds the file system full, it deletes one of them and tries
// again. Writers that must not live on the reserve keep off it by require_room().
std::unique_ptr<Disk> with_reserve(std::shared_ptr<Disk> disk);

}  // namespace millrace
