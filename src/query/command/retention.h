// The option `retention`, of stream tables and of materialized views. A view that has it is a roll-up.
#pragma once

#include "query/command/command.h"

namespace millrace::query {

// Nothing for 'forever'. A year counts as 366 days and a month as 31, so that neither comes out short.
std::optional<Duration> length_of(const Option& option);
// The same, but not zero.
std::optional<Duration> retention_of(const Option& option);
Duration restate_within_of(const Option& option);

// The step that gives `view` a retention. It may be a view that the steps before it create.
catalog::Step give_retention(const Environment& environment, const catalog::ViewDef& view,
                             const Option& option);

Task<std::string> alter_view(SessionState& session, Binder& binder, const PgQuery__AlterTableStmt& alter);

}  // namespace millrace::query
