// What an operator calls after the clocks have been wrong, or the cluster has been down for long.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// CALL confirm_time(time).
Command confirm_time_command(Binder& binder, Nodes args);
// CALL redate_erasures(table, time). `table` is null if its name is.
Task<ExecutionPtr> call_redate_erasures(SessionState& session, partition::TablePtr table, Expr time);

}  // namespace millrace::query
