#include "query/command/wrong_clocks.h"

#include "base/finalized.h"
#include "erasure/redate.h"
#include "partition/clock/client.h"
#include "query/command/writer.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

constexpr size_t kTablesAtOnce = 32;

// A table whose clock has no majority keeps no other from being confirmed.
Task<ExecutionPtr> confirm_time(SessionState& session, Expr time, bool follows_clock) {
  session.check_writable();
  refuse_before_layout_8("CALL confirm_time");
  if (time.is_null()) throw Error(code::kNullNotAllowed, "the argument of confirm_time must not be null");
  if (follows_clock) {
    throw Error(
        sqlstate::kInvalidParameter,
        "now() and its kin read the very clock that is to be confirmed: give the time by your own watch");
  }
  std::vector<partition::TableId> tables;
  const CatalogPtr catalog = session.engine.catalog.state();
  for (const auto& [name, table] : catalog->tables) {
    if (!table->is_restoring) tables.push_back(table->id);
  }
  std::optional<Error> failure;
  co_await for_each_index(session.engine.runtime(), tables.size(), kTablesAtOnce, [&](size_t i) -> Task<> {
    try {
      co_await partition::confirm_time(session.engine.router(), tables[i], timestamp(time.as<int64_t>()));
      session.note_write();
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUndefinedTable)) failure = error;
    }
  });
  if (failure) throw Error(*failure);
  co_return completed("CALL");
}

}  // namespace

Task<ExecutionPtr> call_redate_erasures(SessionState& session, partition::TablePtr table, Expr time) {
  if (!table || time.is_null())
    throw Error(code::kNullNotAllowed, "the arguments of redate_erasures must not be null");
  table = co_await ready_for_records(session, table);
  Engine& engine = session.engine;
  co_await erasure::redate_erasures({engine.catalog, engine.partitions, engine.router()}, table,
                                    timestamp(time.as<int64_t>()));
  session.note_write();
  co_return completed("CALL");
}

Command confirm_time_command(Binder& binder, Nodes args) {
  binder.environment.require(Right::kAdmin);
  binder.needs_confirmed_catalog = true;  // Or it could miss a table.
  if (args.size() != 1) throw Error(code::kUndefinedFunction, "the argument of confirm_time is a time");
  const auto has_used_now = binder.environment.context.has_used_now = std::make_shared<bool>();
  const Expr time = binder.constant(*args[0], expr::kTimestamp, "CALL").value_or(expr::null());
  return {.run = [time, follows_clock = *has_used_now](SessionState& session) {
    return confirm_time(session, time, follows_clock);
  }};
}

}  // namespace millrace::query
