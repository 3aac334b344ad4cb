// Gives a partition of a new table its image.
#pragma once

#include "backup/command/loader.h"
#include "backup/node/protocol.h"

namespace millrace::backup {

using AskToRestore = std::function<Task<Result<RestorePartition::Reply>>(Address, RestorePartition)>;

// One replica fetches it, and the others copy it from there.
Task<> install_image(const Session& session, NewTable& table, RestorePartition request, AskToRestore ask);

}  // namespace millrace::backup
