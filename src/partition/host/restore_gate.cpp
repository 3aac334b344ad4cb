#include "partition/host/restore_gate.h"

namespace millrace::partition {

bool RestoreGate::operator()(const ClockCommand& command) const {
  const ClockCommand::Action& action = command.action;
  // Another client's named feed only makes finals wait, as it would a moment later.
  if (const auto* open = std::get_if<ClockCommand::OpenFeed>(&action))
    return is_from_client && !open->is_leased;
  if (const auto* close = std::get_if<ClockCommand::CloseFeed>(&action))
    return is_from_client && close->feed == kRestoreFeed;
  if (std::holds_alternative<ClockCommand::Seal>(action)) return is_from_client;
  return !std::holds_alternative<ClockCommand::Restate>(action) &&
         !std::holds_alternative<ClockCommand::RetireFeeds>(action);
}

Task<> refuse_while_restoring(Router& router, TableId id) {
  co_await router.refresh();
  const TablePtr table = router.table(id);
  // A roll-up's own nodes try again by themselves.
  if (table->is_restoring && table->rollup)
    throw Error(sqlstate::kUnavailable, "{} is being restored", table->name);
  table->check_is_whole();
}

}  // namespace millrace::partition
