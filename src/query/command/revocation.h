// A statement that takes access away must not succeed while the user keeps it by another way.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// As change_catalog(), but fails if a step revokes a role, CREATE or one of `rights` in vain.
Task<> change_access(SessionState& session, const Environment& environment, std::vector<catalog::Step> steps,
                     uint8_t rights = 0);

}  // namespace millrace::query
