#include "erasure/listing.h"

#include <fmt/ranges.h>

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
  std::string waiting_for;
};

Task<TableRules> read_rules(Context context, partition::TablePtr table) {
  const size_t count = table->partitions.size();
  TableRules rules{table->name, decltype(TableRules::partitions)(count)};
  bool is_purged = true;
  co_await for_each_index(context.runtime(), count, count, [&](partition::PartitionId partition) -> Task<> {
    const ErasureCommand read{table->id, partition,
                              ErasureCommand::Read{static_cast<uint32_t>(kRulesMax / count + 1)}};
    try {
      const auto& answer =
          rules.partitions[partition].emplace(co_await send(context.router, read, kPatience));
      is_purged &= answer.progress.last_rule <= answer.progress.purged_through;
    } catch (const Error& error) {
      if (!error.is(sqlstate::kUnavailable) && !error.is(sqlstate::kUndefinedTable)) throw;
    }
  });
  if (!is_purged)
    rules.waiting_for = fmt::format("{}", fmt::join(co_await awaited_nodes(context, table->id), ","));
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
  const auto& [progress, receipts] = *answer;
  for (size_t row = 0; row < receipts.rows; ++row) {
    const lsm::RuleTerms rule = lsm::RuleTerms::of(receipts, row);
    rows[kKeyHash].append(receipts.columns.front(), row, row + 1);
    rows[kBefore].add(micros(rule.times.end));
    rows[kErasedAt].add(micros(rule.made_at));
    rule.position <= progress.purged_through
        ? add("purged", "")
        : add(rule.position <= progress.last_sweep ? "purging" : "hidden", table.waiting_for);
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
    if (!table->rollup && !table->valid_from && !table->is_restoring &&
        state->allows(user, Right::kAdmin, table->id))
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
