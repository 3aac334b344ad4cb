// The last step of a restore.
#pragma once

#include "backup/command/commands.h"

namespace millrace::backup {

// Adds the users that the cluster lacks, in one change. A cluster that had none asks for a login from then
// on. `new_ids` has the restored relations, by their ids in `original`.
Task<> restore_users(const Session& session, const catalog::State& original,
                     std::map<uint32_t, uint32_t> new_ids);

}  // namespace millrace::backup
