#include "erasure/vacuum.h"

#include "erasure/protocol.h"
#include "partition/clock/client.h"
#include "window/export/compaction.h"

namespace millrace::erasure {
namespace {

using partition::ErasureCommand;
using partition::PartitionId;
using partition::TableId;

constexpr Duration kAnswerTimeMax = 3s;
constexpr Duration kLogPurgeTimeMax = 10min;  // A node that is down is noticed long before.
constexpr size_t kRollupsAtOnce = 16;
constexpr Duration kPollPause = 100ms;

class Vacuum {
 public:
  Vacuum(Context context, TableId table)
      : context_(context), router_(context.router), purge_{context.runtime().random(), table} {}

  Task<bool> run() {
    const TableId table = purge_.table;
    const Timestamp began_at = co_await present_time(context_, table);
    co_await sweep(table, false);
    const std::shared_ptr<const catalog::State> state = context_.catalog.state();
    for (const partition::TablePtr& dimension : colocated_with(*state, table))
      co_await sweep(dimension->id, false);
    // Even without new rules of the table's, its roll-ups may have some.
    bool has_rules = !purge_.sweeps.empty();
    const std::vector<Rollup> rollups = rollups_of(*state, table);
    for (const Rollup& rollup : rollups)
      has_rules = has_rules || !(co_await unpurged_in(rollup.saved_in->id)).empty();
    if (!has_rules) co_return false;

    if (state->views.has_any_of(table)) purge_.restated = co_await restate();
    co_await compact(rollups);
    while (!co_await purge_nodes()) co_await sleep(context_.runtime(), kPollPause);
    const std::vector<Sweeps::value_type> all(purge_.sweeps.begin(), purge_.sweeps.end());
    co_await for_each_index(context_.runtime(), all.size(), kPartitionsAtOnce, [&](size_t i) -> Task<> {
      const auto& [group, sweep] = all[i];
      if (exists(group.first))
        co_await send(router_,
                      ErasureCommand{group.first, group.second, ErasureCommand::NotePurged{sweep, began_at}});
    });
    ++context_.runtime().metrics()["vacuums_total"];
    co_return true;
  }

 private:
  bool exists(TableId table) const {
    return catalog::find(context_.catalog.state()->tables, table) != nullptr;
  }

  Task<std::vector<PartitionId>> unpurged_in(TableId table) {
    std::vector<PartitionId> found;
    co_await for_each_index(context_.runtime(), router_.table(table)->partitions.size(), kPartitionsAtOnce,
                            [&](PartitionId partition) -> Task<> {
                              const auto answer = co_await send(
                                  router_, ErasureCommand{table, partition, ErasureCommand::Read{}});
                              if (answer.progress.last_rule > answer.progress.purged_through)
                                found.push_back(partition);
                            });
    co_return found;
  }

  Task<> sweep(TableId table, bool everywhere) {
    std::vector<PartitionId> partitions = router_.table(table)->partition_ids();
    if (!everywhere) partitions = co_await unpurged_in(table);
    co_await for_each_index(
        context_.runtime(), partitions.size(), kPartitionsAtOnce, [&](size_t i) -> Task<> {
          const auto answer =
              co_await send(router_, ErasureCommand{table, partitions[i], ErasureCommand::Sweep{}});
          purge_.sweeps[{table, partitions[i]}] = answer.progress.last_sweep;
        });
  }

  // Returns the number of one that began after the call.
  Task<uint32_t> restate() {
    co_await partition::await_restatement(router_, purge_.table);
    co_return (co_await partition::read_clock(router_, purge_.table)).marks.restatements_done();
  }

  // The rows that restatements have replaced may hold values of the erased records.
  Task<> compact(std::span<const Rollup> rollups) {
    if (rollups.empty()) co_return;
    co_await for_each_index(context_.runtime(), rollups.size(), kRollupsAtOnce, [&](size_t i) {
      return window::await_rewriting(router_, context_.catalog, rollups[i].saved_in->id,
                                     {purge_.restated, purge_.restated});
    });
    const uint32_t fence = co_await restate();
    co_await for_each_index(context_.runtime(), rollups.size(), kRollupsAtOnce, [&](size_t i) -> Task<> {
      const TableId saved_in = rollups[i].saved_in->id;
      // Or the fence would stop its saver.
      co_await window::await_rewriting(router_, context_.catalog, saved_in, {.saved = fence});
      co_await window::drop_replaced_rows(router_, saved_in, fence);
      co_await sweep(saved_in, true);
    });
  }

  // All must be done at once, since one that is not may give another its old files.
  Task<bool> purge_nodes() {
    const std::shared_ptr<const catalog::State> state = context_.catalog.state();
    bool are_done = true;
    co_await for_each_index(
        context_.runtime(), state->nodes.size(), state->nodes.size(), [&](size_t i) -> Task<> {
          if (state->nodes[i].is_given_up) co_return;
          const Result<bool> is_done =
              co_await router_.rpc().call(state->nodes[i].address, purge_, kAnswerTimeMax);
          are_done &= is_done.value_or(false);
        });
    co_return are_done;
  }

  Context context_;
  partition::Router& router_;
  Purge purge_;
};

}  // namespace

Task<bool> vacuum(Context context, TableId table) {
  for (;;) {
    try {
      Vacuum job(context, table);
      co_return co_await job.run();
    } catch (const Error& error) {
      // Otherwise one of its roll-ups has been dropped.
      if (!error.is(sqlstate::kUndefinedTable) || !catalog::find(context.catalog.state()->tables, table))
        throw;
    }
    co_await sleep(context.runtime(), kPollPause);
  }
}

Task<> vacuum(Context context, std::set<TableId> tables) {
  bool has_purged_logs = false;
  for (const TableId table : tables) has_purged_logs |= co_await vacuum(context, table);
  if (has_purged_logs) co_return;
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  co_await for_each_index(
      context.runtime(), state->nodes.size(), state->nodes.size(), [&](size_t i) -> Task<> {
        if (!state->nodes[i].is_given_up)
          std::ignore =
              co_await context.router.rpc().call(state->nodes[i].address, PurgeLog{}, kLogPurgeTimeMax);
      });
}

Task<std::vector<Address>> awaited_nodes(Context context, TableId table) {
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  std::vector<Address> awaited;
  co_await for_each_index(
      context.runtime(), state->nodes.size(), state->nodes.size(), [&](size_t i) -> Task<> {
        const catalog::NodeDef& node = state->nodes[i];
        if (node.is_given_up) co_return;
        const Result<bool> is_purging =
            co_await context.router.rpc().call(node.address, IsPurging{table}, kAnswerTimeMax);
        if (is_purging.value_or(true)) awaited.push_back(node.address);
      });
  std::ranges::sort(awaited);
  co_return awaited;
}

}  // namespace millrace::erasure
