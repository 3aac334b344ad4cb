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

// A window that is longer than a retention keeps its input beyond it, which is for an administrator to
// decide. So this throws if `held`, a stream table or a roll-up's, is to get a shorter one than anybody
// else's view needs.
void check_others_windows(const catalog::State& state, const partition::TableDef& held,
                          std::optional<Duration> retention);

Task<std::string> alter_view(SessionState& session, Binder& binder, const PgQuery__AlterTableStmt& alter);

}  // namespace millrace::query
