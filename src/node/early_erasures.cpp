#include "node/early_erasures.h"

#include <spdlog/spdlog.h>

#include <list>

#include "partition/clock/protocol.h"
#include "partition/clock/retention_hold.h"
#include "window/definition/erasures.h"

namespace millrace::node {
namespace {

using partition::ClockCommand;
using partition::TableId;

constexpr Duration kRetryDelay = 100ms;

// A clock's answer shows them only once its node has heard that the upgrade is finalized, and so stores them.
Task<> tell_of_erasures(partition::Router& router, TableId saved_in, TableId of_records) {
  for (;; co_await sleep(router.runtime(), kRetryDelay)) {
    try {
      const uint32_t last =
          (co_await partition::read_clock(router, of_records)).marks.restatements.last_erasure;
      const ClockCommand::Answer answer =
          co_await partition::command_clock(router, saved_in, ClockCommand::EndErasure{0, last});
      if (answer.erasures.last >= last) co_return;
    } catch (const Error& error) {
      if (error.is(sqlstate::kUndefinedTable)) co_return;
      spdlog::debug("saved windows cannot be held for earlier erasures yet: {}", error.message());
    }
  }
}

}  // namespace

Task<> with_early_erasures_held(partition::Router& router, std::shared_ptr<const catalog::State> state,
                                Task<> finalizing) {
  std::map<TableId, TableId> records_by_saved;
  for (const auto& [name, publication] : state->publications) {
    const catalog::Views::Ptr view = catalog::find(state->views, publication->view);
    if (const partition::TablePtr saved = view ? window::erasable_windows_shown_by(*state, *view) : nullptr)
      records_by_saved[saved->id] = view->table;
  }
  std::list<partition::RetentionHold> holds;
  for (const TableId saved_in : std::views::keys(records_by_saved))
    co_await holds.emplace_back(router, saved_in, "the end of an upgrade").take();
  co_await finalizing;
  for (const auto [saved_in, of_records] : records_by_saved)
    co_await tell_of_erasures(router, saved_in, of_records);
}

}  // namespace millrace::node
