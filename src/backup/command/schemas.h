// Restoring schemas and comments.
#pragma once

#include "backup/command/commands.h"

namespace millrace::backup {

// Gives `kept`, which has some of the relations of `all`, their schemas, comments and row policies.
void keep_schemas_in_use(const catalog::State& all, catalog::State& kept);

// Creates those that the cluster lacks. Their owners and grants come with the users.
Task<> restore_schemas(const Session& session, const catalog::State& original);

// `new_ids` has those of the restored schemas and relations, by the original's.
Task<> restore_comments(const Session& session, const catalog::State& original,
                        const std::map<uint32_t, uint32_t>& new_ids);

}  // namespace millrace::backup
