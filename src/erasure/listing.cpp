#include "erasure/listing.h"

#include <fmt/ranges.h>

#include "catalog/model/row_security.h"
#include "catalog/replication/receipts.h"
#include "erasure/lakes.h"
#include "erasure/vacuum.h"
#include "lsm/rows/erasures.h"

namespace millrace::erasure {
namespace {

using partition::ErasureCommand;

constexpr size_t kRulesMax = 200'000;  // Of one table.
constexpr Duration kPatience = 3s;     // Enough for a failover.

enum Listed : uint8_t { kTable, kPartition, kKeyHash, kBefore, kErasedAt, kState, kWaitingFor };

struct TableRules {
  std::string name;
  std::vector<std::optional<ErasureCommand::Answer>> partitions;
  std::vector<std::string> awaited_nodes;
  std::vector<std::string> awaited_lakes;
  // An erasure also has rules in the table's other partitions, its dimensions and its roll-ups. The oldest of
  // all those that await a sweep, and a purge.
  Timestamp hidden_since = kEndOfTime;
  Timestamp purging_since = kEndOfTime;
};

// Whether a restore has brought it replaced rows, which may have the values of any erased record.
bool is_as_restored(const partition::TableDef& table, const partition::ErasureProgress& progress) {
  return table.rollup && progress.purged_through == 0;
}

Task<TableRules> read_rules(Context context, partition::TablePtr table) {
  const size_t count = table->partitions.size();
  TableRules rules{table->name, decltype(TableRules::partitions)(count)};
  std::vector<std::pair<partition::TablePtr, partition::PartitionId>> groups;
  for (const partition::TablePtr& member : family_of(*context.catalog.state(), table)) {
    for (const partition::PartitionId partition : member->partition_ids())
      groups.emplace_back(member, partition);
  }
  IsPurging question{table->id};
  co_await for_each_index(context.runtime(), groups.size(), groups.size(), [&](size_t i) -> Task<> {
    const auto& [member, partition] = groups[i];
    const auto receipts_max = static_cast<uint32_t>(member == table ? kRulesMax / count + 1 : 0);
    try {
      ErasureCommand::Answer answer =
          co_await send(context.router,
                        ErasureCommand{member->id, partition, ErasureCommand::Read{receipts_max}}, kPatience);
      const partition::ErasureProgress progress = answer.progress;
      if (member == table) rules.partitions[partition] = std::move(answer);
      if (progress.purged_through > 0) question.purged[{member->id, partition}] = progress.purged_through;
      if (progress.is_purged()) co_return;
      Timestamp& since = progress.last_rule <= progress.last_sweep ? rules.purging_since : rules.hidden_since;
      since = std::min(since, is_as_restored(*member, progress) ? kBeginningOfTime : progress.unpurged_since);
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable) && !error.is(sqlstate::kUndefinedTable)) throw;
    }
  });
  if (!question.purged.empty() || std::min(rules.hidden_since, rules.purging_since) < kEndOfTime)
    rules.awaited_nodes = co_await awaited_nodes(context, std::move(question));
  if (rules.purging_since < kEndOfTime) rules.awaited_lakes = co_await lakes_behind(context, {table->id, 0});
  co_return rules;
}

void add_rules(const TableRules& table, int32_t partition, BatchBuilder& rows) {
  const auto add = [&](std::string_view state, std::string_view waiting_for) {
    rows[kTable].add_string(table.name);
    rows[kPartition].add(partition);
    rows[kState].add_string(state);
    waiting_for.empty() ? rows[kWaitingFor].add_null() : rows[kWaitingFor].add_string(waiting_for);
  };
  const std::optional<ErasureCommand::Answer>& answer = table.partitions[partition];
  if (!answer) {
    for (const Listed column : {kKeyHash, kBefore, kErasedAt}) rows[column].add_null();
    return add("unavailable", "");
  }
  std::vector<std::string> awaited = table.awaited_nodes;
  std::ranges::copy(table.awaited_lakes, std::back_inserter(awaited));
  const std::string waiting_for = fmt::format("{}", fmt::join(awaited, ","));
  const partition::ErasureProgress& progress = answer->progress;
  const Batch& receipts = answer->receipts;
  for (size_t row = 0; row < receipts.rows; ++row) {
    const lsm::RuleTerms rule = lsm::RuleTerms::of(receipts, row);
    rows[kKeyHash].append(receipts.columns.front(), row, row + 1);
    rows[kBefore].add(micros(rule.times.end));
    rows[kErasedAt].add(micros(rule.made_at));
    if (rule.position > progress.last_sweep || rule.made_at >= table.hidden_since) {
      add("hidden", waiting_for);
    } else {
      const bool is_purged = rule.position <= progress.purged_through && rule.made_at < table.purging_since &&
                             table.awaited_nodes.empty();
      is_purged ? add("purged", "") : add("purging", waiting_for);
    }
  }
}

}  // namespace

Schema listing_columns() {
  constexpr Type kText{TypeId::kText};
  constexpr Type kTime{TypeId::kTimestamp};
  return {{"table_name", kText},         {"partition_id", {TypeId::kInteger}},
          {"key_hash", {TypeId::kUuid}}, {"before", kTime},
          {"erased_at", kTime},          {"state", kText},
          {"waiting_for", kText}};
}

Task<Batch> list_erasures(Context context, std::string user) {
  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  std::vector<partition::TablePtr> tables;
  for (const auto& [name, table] : state->tables) {
    if (catalog::keeps_receipts(*table) && state->allows(user, Right::kAdmin, table->id) &&
        !catalog::is_restricted(*state, user, table->id))
      tables.push_back(table);
  }
  std::vector<TableRules> all(tables.size());
  co_await for_each_index(context.runtime(), all.size(), kPartitionsAtOnce,
                          [&](size_t i) -> Task<> { all[i] = co_await read_rules(context, tables[i]); });
  co_return co_await offload(context.runtime(), Priority::kScan, [all = std::move(all)] {
    BatchBuilder rows(types_of(listing_columns()));
    for (const TableRules& table : all) {
      for (int32_t partition = 0; partition < std::ssize(table.partitions); ++partition)
        add_rules(table, partition, rows);
    }
    return rows.view();
  });
}

}  // namespace millrace::erasure
