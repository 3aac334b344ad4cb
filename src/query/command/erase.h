// CALL erase and VACUUM.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// The arguments of CALL erase in the order table, keys, before and doubtful_rows, however they were named.
// The last two may be null.
std::array<const Node*, 4> arguments_of_erase(Nodes given);
// `table` is null if its name is.
Task<ExecutionPtr> call_erase(SessionState& session, partition::TablePtr table, Expr keys,
                              std::optional<Expr> before, std::optional<Expr> doubtful_rows);

Command vacuum_command(Binder& binder, const PgQuery__VacuumStmt& vacuum);

}  // namespace millrace::query
