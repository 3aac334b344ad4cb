// Restoring users, which is the last step of a restore.
#pragma once

#include "backup/command/commands.h"

namespace millrace::backup {

// Before any table is restored: has the policies of `original` name the users that will lose a role of
// theirs, since the cluster has given its name to another. Throws if the cluster cannot have policies or
// limits yet.
Task<> fit_policies(const Session& session, catalog::State& original);

// Adds the users that the cluster lacks, in one change. A cluster that had none asks for a login from then
// on. `new_ids` has the restored relations, by their ids in `original`. Those from `first_new_id` on were
// made by the restore, and users that the cluster still has regain their rights on them.
Task<> restore_users(const Session& session, const catalog::State& original,
                     std::map<uint32_t, uint32_t> new_ids, uint32_t first_new_id);

}  // namespace millrace::backup
