// Restores a backup of 0.4.0 or earlier, which is a directory of decoded rows.
#pragma once

#include "backup/command/commands.h"

namespace millrace::backup::legacy {

// Such a backup has this file, and no later one does.
inline constexpr const char* kManifestPath = "manifest";

// As backup::restore(). The disk of the session's runtime is the backup's directory.
Task<> restore(Session session, RestoreOptions options);

}  // namespace millrace::backup::legacy
