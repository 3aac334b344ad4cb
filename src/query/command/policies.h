// The statements of row-level security. Each changes the catalog, and returns its tag.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

Task<std::string> create_policy(SessionState& session, Binder& binder, const Statement& statement);
Task<std::string> alter_policy(SessionState& session, Binder& binder, const Statement& statement);
Task<std::string> rename_policy(SessionState& session, Binder& binder, const PgQuery__RenameStmt& rename);
Task<std::string> drop_policy(SessionState& session, Binder& binder, const PgQuery__DropStmt& drop);

// Whether it has ENABLE, DISABLE, FORCE or NO FORCE ROW LEVEL SECURITY.
bool sets_row_security(const PgQuery__AlterTableStmt& alter);
Task<std::string> set_row_security(SessionState& session, Binder& binder,
                                   const PgQuery__AlterTableStmt& alter);

}  // namespace millrace::query
