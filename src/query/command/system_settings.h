// ALTER SYSTEM.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

Task<std::string> alter_system(SessionState& session, Binder& binder, const PgQuery__AlterSystemStmt& alter);

}  // namespace millrace::query
