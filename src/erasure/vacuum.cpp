#include "erasure/vacuum.h"

#include <fmt/ranges.h>

#include "catalog/model/lakes.h"
#include "erasure/lakes.h"
#include "erasure/protocol.h"
#include "partition/clock/client.h"
#include "partition/routing/protocol.h"
#include "window/export/compaction.h"

namespace millrace::erasure {
namespace {

using partition::ErasureCommand;
using partition::PartitionId;
using partition::TableId;

constexpr Duration kAnswerTimeMax = 3s;
constexpr Duration kJoinPatience = 6s;
constexpr Duration kLogPurgeTimeMax = 10min;  // A node that is down is noticed long before.
constexpr size_t kRollupsAtOnce = 16;
constexpr Duration kPollPause = 100ms;

class Vacuum {
 public:
  Vacuum(Context context, TableId table)
      : context_(context),
        router_(context.router),
        purge_{.token = context.runtime().random(), .table = table, .last_rules = Positions()} {}

  // With `joins_erased`, the table's views join a small dimension that has rules to purge.
  Task<bool> run(bool joins_erased) {
    const TableId table = purge_.table;
    const Timestamp began_at = (co_await present_time(context_, table)).confirmed;
    co_await sweep(table, false);
    const std::shared_ptr<const catalog::State> state = context_.catalog.state();
    for (const partition::TablePtr& dimension : colocated_with(*state, table))
      co_await sweep(dimension->id, false);
    // Even without new rules of the table's, its roll-ups may have some.
    bool has_rules = joins_erased || !purge_.sweeps.empty();
    const std::vector<Rollup> rollups = rollups_of(*state, table);
    for (const Rollup& rollup : rollups) has_rules |= !(co_await unpurged_in(rollup.saved_in->id)).empty();
    if (has_rules) co_await purge(rollups, began_at);
    co_await mend(rollups);
    co_return has_rules;
  }

 private:
  bool exists(TableId table) const {
    return catalog::find(context_.catalog.state()->tables, table) != nullptr;
  }

  Task<> purge(std::span<const Rollup> rollups, Timestamp began_at) {
    if (router_.table(purge_.table)->valid_from) co_await purge_joins();
    if (context_.catalog.state()->views.has_any_of(purge_.table)) purge_.restated = co_await restate();
    co_await compact(rollups);
    while (!co_await purge_nodes()) co_await sleep(context_.runtime(), kPollPause);
    co_await purge_lakes();
    const std::vector<Sweeps::value_type> all(purge_.sweeps.begin(), purge_.sweeps.end());
    co_await for_each_index(context_.runtime(), all.size(), kPartitionsAtOnce, [&](size_t i) -> Task<> {
      const auto& [group, sweep] = all[i];
      if (!exists(group.first)) co_return;
      const auto command = [&](ErasureCommand::Action action) {
        return send(router_, ErasureCommand{group.first, group.second, std::move(action)});
      };
      // A rule of saved windows lapses when it is purged, which only one from before the fence may.
      lsm::Position through = sweep;
      if (const lsm::Position fenced = at_start_[group].last_rule;
          router_.table(group.first)->rollup &&
          (co_await command(ErasureCommand::Read{})).progress.last_rule > fenced)
        through = fenced;
      co_await command(ErasureCommand::NotePurged{through, began_at});
    });
    ++context_.runtime().metrics()["vacuums_total"];
  }

  // It comes after the nodes, whose bytes need not wait for a store. They have also brought this node's
  // catalog up to date, so any lake that it lacks began after the erasures.
  Task<> purge_lakes() {
    if (catalog::lakes_of(*context_.catalog.state(), purge_.table).empty()) co_return;
    const FlushLakes request{purge_.table, purge_.restated != 0 ? purge_.restated : co_await restate()};
    while (!(co_await lakes_behind(context_, request)).empty())
      co_await sleep(context_.runtime(), kPollPause);
  }

  // Their panes and their replaced saved rows may have the dimension's erased values.
  Task<> purge_joins() {
    for (const TableId table : tables_joining(*context_.catalog.state(), purge_.table)) {
      const std::vector<PartitionId> behind =
          co_await partition::await_level(router_, table, {.confirmed = true, .joins = true}, kJoinPatience);
      if (!behind.empty()) throw partition::unreachable(*router_.table(table), behind);
      co_await Vacuum(context_, table).run(true);
    }
  }

  // See ErasureProgress::exact_through. Those rules have lapsed by now, so the rows can be saved again.
  Task<> mend(std::span<const Rollup> rollups) {
    std::vector<ErasureCommand> notes;
    TimeRange times{kEndOfTime, kEndOfTime};
    for (const auto& [view, saved_in] : rollups) {
      for (const PartitionId partition : saved_in->partition_ids()) {
        const partition::ErasureProgress progress = at_start_[{saved_in->id, partition}];
        if (!needs_mending(*saved_in, progress)) continue;
        notes.push_back(
            {saved_in->id, partition, ErasureCommand::NotePurged{.exact_through = progress.last_rule}});
        times.begin = std::min(times.begin, co_await window::first_saved_end(router_, saved_in->id) - 1us);
      }
    }
    if (notes.empty()) co_return;
    times.end = (co_await partition::read_clock(router_, purge_.table)).marks.seal();
    co_await partition::note_erased_windows(router_, purge_.table, times, times);
    co_await restate();
    for (ErasureCommand& note : notes) co_await send(router_, std::move(note));
  }

  Task<std::vector<PartitionId>> unpurged_in(TableId table) {
    std::vector<PartitionId> found;
    co_await for_each_index(context_.runtime(), router_.table(table)->partitions.size(), kPartitionsAtOnce,
                            [&](PartitionId partition) -> Task<> {
                              const auto answer = co_await send(
                                  router_, ErasureCommand{table, partition, ErasureCommand::Read{}});
                              at_start_[{table, partition}] = answer.progress;
                              if (!answer.progress.is_purged()) found.push_back(partition);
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
          if (!answer.progress.is_purged())
            purge_.last_rules.value()[{table, partitions[i]}] = answer.progress.last_rule;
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
  std::map<Sweeps::key_type, partition::ErasureProgress> at_start_;
};

Task<> purge_logs(Context context) {
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  co_await for_each_index(
      context.runtime(), state->nodes.size(), state->nodes.size(), [&](size_t i) -> Task<> {
        if (!state->nodes[i].is_given_up)
          std::ignore =
              co_await context.router.rpc().call(state->nodes[i].address, PurgeLog{}, kLogPurgeTimeMax);
      });
}

// A node that does not answer is awaited in millrace.erasures anyway.
Task<> check_nothing_is_set_aside(Context context) {
  constexpr std::string_view kNeedsOperator = "55000";
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  std::set<std::string> found;
  co_await for_each_index(
      context.runtime(), state->nodes.size(), state->nodes.size(), [&](size_t i) -> Task<> {
        const catalog::NodeDef& node = state->nodes[i];
        if (node.is_given_up) co_return;
        const auto folders = co_await context.router.rpc().call(node.address, ListSetAside{}, kAnswerTimeMax);
        if (!folders) co_return;
        for (const std::string& folder : *folders)
          found.insert(fmt::format("{} on {}", folder, node.address));
      });
  if (found.empty()) co_return;
  throw Error(
      kNeedsOperator,
      "the tables are purged, but data from before a recovery may still have erased keys: rescue what you "
      "need, and delete {}",
      fmt::join(found, ", "));
}

}  // namespace

bool needs_mending(const partition::TableDef& table, const partition::ErasureProgress& progress) {
  return table.rollup && progress.exact_through < progress.last_rule;
}

Task<bool> vacuum(Context context, TableId table) {
  bool had_rules = false;
  co_await despite_drops(context, table,
                         [&] -> Task<> { had_rules = co_await Vacuum(context, table).run(false); });
  co_return had_rules;
}

Task<> vacuum(Context context, std::set<TableId> tables) {
  bool has_purged_logs = false;
  for (const TableId table : tables) {
    try {
      has_purged_logs |= co_await vacuum(context, table);
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUndefinedTable)) throw;
      has_purged_logs = false;  // It has been dropped, but the logs may still have its records.
    }
  }
  if (!has_purged_logs) co_await purge_logs(context);
  co_await check_nothing_is_set_aside(context);
}

Task<std::vector<Address>> awaited_nodes(Context context, IsPurging question) {
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  std::vector<Address> awaited;
  co_await for_each_index(context.runtime(), state->nodes.size(), state->nodes.size(),
                          [&](size_t i) -> Task<> {
                            const catalog::NodeDef& node = state->nodes[i];
                            if (node.is_given_up) co_return;
                            const Result<bool> is_purging =
                                co_await context.router.rpc().call(node.address, question, kAnswerTimeMax);
                            if (is_purging.value_or(true)) awaited.push_back(node.address);
                          });
  std::ranges::sort(awaited);
  co_return awaited;
}

}  // namespace millrace::erasure
