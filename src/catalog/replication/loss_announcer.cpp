#include "catalog/replication/loss_announcer.h"

#include <spdlog/spdlog.h>

#include "partition/clock/client.h"

namespace millrace::catalog {
namespace {

constexpr Duration kRetryPause = 100ms;
constexpr size_t kTablesAtOnce = 32;

Task<> announce(partition::Router& router, const State& state, partition::TableId id) {
  const partition::TablePtr table = find(state.tables, id);
  if (!table) co_return;
  co_await partition::announce_loss(router, id, state.closed.at(id));
  if (table->rollup)
    co_await partition::announce_lost_windows(router, find(state.views, table->rollup->view)->table);
}

}  // namespace

Task<> announce_losses(partition::Router& router, Service& catalog, std::function<bool()> leads) {
  // So that a failure to open a table does not have its loss announced again.
  std::set<std::pair<partition::TableId, uint64_t>> announced;
  for (;; co_await sleep(router.runtime(), kRetryPause)) {
    while (catalog.state()->closed.empty()) co_await catalog.changes().wait();
    if (!leads()) continue;
    const std::shared_ptr<const State> state = catalog.state();
    const auto ids = std::views::keys(state->closed);
    const std::vector tables(ids.begin(), ids.end());
    co_await for_each_index(router.runtime(), tables.size(), kTablesAtOnce, [&](size_t index) -> Task<> {
      const OpenTable open{tables[index], state->incarnations.back().id};
      try {
        if (!announced.contains({open.table, open.incarnation}))
          co_await announce(router, *state, open.table);
        announced.emplace(open.table, open.incarnation);
        or_throw(co_await catalog.change(open));
      } catch (const Error& error) {
        spdlog::warn("table {} stays closed until its loss is logged: {}", open.table, error.message());
      }
    });
  }
}

}  // namespace millrace::catalog
