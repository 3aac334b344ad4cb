#include "query/system_views.h"

#include <fmt/ranges.h>

#include "catalog/model/rollups.h"
#include "catalog/model/row_security.h"
#include "column/builder.h"
#include "erasure/listing.h"
#include "partition/clock/client.h"
#include "query/bind/stored_text.h"
#include "query/deadline.h"
#include "query/engine.h"
#include "query/system_view_messages.h"
#include "window/definition/plan.h"

namespace millrace::query {
namespace {

using expr::Expr;
using partition::ReplicaStatus;

// These views are read most when things are broken, so they don't wait long for anyone.
constexpr Duration kPatience = 1500ms;
constexpr Duration kClockPatience = 3s;  // Enough for a failover.

// What the nodes that answered said.
using Census = std::map<Address, ListReplicas::Reply>;

Task<ListReplicas::Reply> list_replicas(Engine& engine, ListReplicas request) {
  co_return request.wanted ? engine.partitions.status() : ListReplicas::Reply();
}

Task<> ask_node(Rpc& rpc, Address node, ListReplicas request, Census& census) {
  if (auto reply = co_await rpc.call(node, request, kPatience)) census[node] = std::move(*reply);
}

Task<Census> take_census(Engine& engine, ListReplicas request) {
  Census census;
  std::vector<Task<>> calls;
  for (const catalog::NodeDef& node : engine.catalog.state()->nodes)
    calls.push_back(ask_node(engine.rpc, node.address, request, census));
  co_await when_all(engine.runtime(), std::move(calls));
  co_return census;
}

using ReplicaKey = std::tuple<partition::TableId, partition::PartitionId, Address>;

Task<std::map<ReplicaKey, ReplicaStatus>> find_replicas(Engine& engine) {
  std::map<ReplicaKey, ReplicaStatus> replicas;
  const Census census = co_await take_census(engine, {});
  for (const auto& [node, held] : census) {
    for (const ReplicaStatus& replica : held) replicas[{replica.table, replica.partition, node}] = replica;
  }
  co_return replicas;
}

// Saved windows go by the rights on their view.
uint32_t relation_of(const partition::TableDef& table) {
  return table.rollup ? table.rollup->view : table.id;
}

std::vector<partition::TablePtr> readable_tables(const Engine& engine, const std::string& user) {
  const std::shared_ptr<const catalog::State> state = engine.catalog.state();
  std::vector<partition::TablePtr> tables;
  for (const auto& [name, table] : state->tables) {
    if (state->allows(user, Right::kRead, relation_of(*table))) tables.push_back(table);
  }
  return tables;
}

Expr number(uint64_t value) { return expr::constant(expr::kBigint, static_cast<int64_t>(value)); }
// A count or a size would tell of rows that a policy hides.
Expr amount(const Engine& engine, const std::string& user, uint32_t relation, uint64_t value) {
  return catalog::is_restricted(*engine.catalog.state(), user, relation) ? expr::null(expr::kBigint)
                                                                         : number(value);
}
Expr integer(size_t value) { return expr::constant(expr::kInteger, static_cast<int32_t>(value)); }
Expr text_or_null(const std::string& text) {
  return text.empty() ? expr::null(expr::kText) : expr::text(text);
}
Expr time(std::optional<Timestamp> value) {
  return value ? expr::constant(expr::kTimestamp, micros(*value)) : expr::null(expr::kTimestamp);
}

Expr interval(std::optional<Duration> value) {
  if (!value) return expr::null(expr::kInterval);
  return expr::constant(expr::kInterval,
                        Interval{(*value % 24h).count(), static_cast<int32_t>(*value / 24h), 0});
}

using Table = std::vector<std::vector<Expr>>;

Task<Table> nodes(Engine& engine, std::string /*user*/) {
  const Census census = co_await take_census(engine, {.wanted = false});
  Table rows;
  for (const catalog::NodeDef& node : engine.catalog.state()->nodes) {
    const bool draining = node.state == catalog::NodeState::kDraining;
    const std::string_view state = !census.contains(node.address) ? "down" : draining ? "draining" : "up";
    rows.push_back({expr::text(node.address), expr::text(node.zone), expr::text(state),
                    text_or_null(node.sql), text_or_null(node.http), text_or_null(node.program.release)});
  }
  co_return rows;
}

Task<Table> replicas(Engine& engine, std::string user) {
  const auto found = co_await find_replicas(engine);
  Table rows;
  for (const partition::TablePtr& table : readable_tables(engine, user)) {
    for (const partition::PartitionId id : table->partition_ids()) {
      for (const Address& node : table->replicas(id)) {
        const auto entry = found.find({table->id, id, node});
        const ReplicaStatus replica = entry == found.end() ? ReplicaStatus{.role = "down"} : entry->second;
        rows.push_back({expr::text(table->name), integer(id), expr::text(node), expr::text(replica.role),
                        expr::text(replica.waiting_for),
                        amount(engine, user, relation_of(*table), replica.records),
                        amount(engine, user, relation_of(*table), replica.bytes)});
      }
    }
  }
  co_return rows;
}

template <class T>
Task<> ask_clock(Runtime& runtime, Task<T> question, std::optional<T>& answer) {
  try {
    answer = co_await within(runtime, runtime.now() + kClockPatience, std::move(question));
  } catch (const Error&) {
    answer.reset();
  }
}

// What each table's clock answers in time.
template <class T>
Task<std::vector<std::optional<T>>> ask_clocks(Engine& engine, std::span<const partition::TablePtr> tables,
                                               Task<T> (*ask)(partition::Router&, partition::TableId)) {
  std::vector<std::optional<T>> answers(tables.size());
  std::vector<Task<>> calls;
  calls.reserve(tables.size());
  for (size_t i = 0; i < tables.size(); ++i)
    calls.push_back(ask_clock(engine.runtime(), ask(engine.router(), tables[i]->id), answers[i]));
  co_await when_all(engine.runtime(), std::move(calls));
  co_return answers;
}

// One copy of each partition: its leader's, or else the fullest.
ReplicaStatus sum_partitions(const partition::TableDef& table,
                             const std::map<ReplicaKey, ReplicaStatus>& replicas) {
  const auto rank = [](const ReplicaStatus& replica) {
    return std::pair(replica.role == "leader", replica.records);
  };
  ReplicaStatus total{};
  for (const partition::PartitionId id : table.partition_ids()) {
    ReplicaStatus best{};
    for (const Address& node : table.replicas(id)) {
      const auto entry = replicas.find({table.id, id, node});
      if (entry != replicas.end() && rank(entry->second) > rank(best)) best = entry->second;
    }
    total.records += best.records;
    total.bytes += best.bytes;
    total.components += best.components;
    total.merge_backlog_bytes += best.merge_backlog_bytes;
  }
  return total;
}

Task<Table> tables(Engine& engine, std::string user) {
  const auto found = co_await find_replicas(engine);
  const std::vector<partition::TablePtr> all = readable_tables(engine, user);
  // What this node has last heard could pass for the present, and claim records that have expired.
  const partition::ClockReading unknown{.retention_held_by =
                                            "unknown, since the table's clock does not answer"};
  const auto readings = co_await ask_clocks(engine, all, partition::read_clock);
  const std::shared_ptr<const catalog::State> state = engine.catalog.state();
  Table rows;
  rows.reserve(all.size());
  for (size_t i = 0; i < all.size(); ++i) {
    const partition::TablePtr& table = all[i];
    const ReplicaStatus total = sum_partitions(*table, found);
    const auto size = [&](uint64_t value) { return amount(engine, user, relation_of(*table), value); };
    const partition::ClockReading& clock = readings[i] ? *readings[i] : unknown;
    rows.push_back(
        {expr::text(table->name), time(clock.marks.watermark), size(total.records), size(total.bytes),
         size(total.components), size(total.merge_backlog_bytes), integer(table->partitions.size()),
         expr::text(table->schema[table->event_time].name), interval(table->options.lateness),
         interval(table->options.retention),
         time(clock.marks.cutoff == kBeginningOfTime ? std::nullopt : std::optional(clock.marks.cutoff)),
         text_or_null(clock.retention_held_by),
         text_or_null(table->rollup ? state->name_of(table->rollup->view).value_or("") : ""),
         interval(table->options.allowed_lateness), time(table->options.frozen_before),
         text_or_null(table->valid_from ? table->schema[table->event_time].name : ""),
         text_or_null(state->name_of(table->colocate_with).value_or("")),
         clock.time.is_known() && !table->valid_from ? expr::boolean(clock.is_time_confirmed())
                                                     : expr::null(expr::kBoolean)});
  }
  co_return rows;
}

Task<Table> feeds(Engine& engine, std::string user) {
  const std::vector<partition::TablePtr> all = readable_tables(engine, user);
  const auto lists = co_await ask_clocks(engine, all, partition::list_feeds);
  Table rows;
  for (size_t i = 0; i < all.size(); ++i) {
    const Expr table = expr::text(all[i]->name);
    if (!lists[i]) {
      rows.push_back({table, expr::null(expr::kText), expr::text("unavailable"), time({}),
                      expr::null(expr::kBoolean), expr::null(expr::kText), expr::null(expr::kText),
                      interval({})});
      continue;
    }
    for (const partition::FeedStatus& feed : *lists[i]) {
      const partition::Slowdown slowdown = feed.slowdown.value_or(partition::Slowdown());
      rows.push_back({table, expr::text(feed.feed), expr::text(feed.state), time(feed.progress),
                      expr::boolean(feed.holds_watermark),
                      text_or_null(feed.slowdown ? std::string(name_of(slowdown.cause)) : ""),
                      text_or_null(slowdown.node),
                      interval(feed.slowdown ? std::optional(slowdown.waited) : std::nullopt)});
    }
  }
  co_return rows;
}

Task<Table> views(Engine& engine, Viewer viewer) {
  const std::string& user = viewer.user;
  const std::vector<window::ViewStatus> all = co_await engine.windows.status();
  const std::shared_ptr<const catalog::State> state = engine.catalog.state();
  std::map<uint32_t, std::string> definitions;
  if (!viewer.unused_columns.contains("definition")) {
    definitions = co_await offload(engine.runtime(), Priority::kScan, [state, path = viewer.search_path] {
      std::map<uint32_t, std::string> texts;
      for (const auto& [key, view] : state->views) texts[view->id] = definition_of(*state, view->id, path);
      return texts;
    });
  }
  Table rows;
  for (const window::ViewStatus& status : all) {
    const partition::TablePtr table = catalog::find(state->tables, status.view->table);
    if (!table || !state->allows(user, Right::kRead, status.view->id)) continue;
    const partition::TablePtr saved = catalog::saved_windows_of(*state, status.view->id);
    // The nodes that read a view without panes report to its merger, which may be missing.
    const auto if_measured = [&](Expr value) {
      const bool has_no_set = status.pane_set.empty() || status.pane_set == "none";  // Or no merger answers.
      return has_no_set && !status.finals_behind ? expr::null(value.type) : value;
    };
    rows.push_back(
        {expr::text(status.view->name), expr::text(status.pane_set), time(status.final_through),
         number(status.subscribers), expr::text(table->name), expr::text(status.merger),
         expr::text(definitions[status.view->id]), interval(saved ? saved->rollup->retention : std::nullopt),
         time(saved ? status.saved_through : std::nullopt),
         time(saved ? status.old_meaning_before : std::nullopt), if_measured(interval(status.finals_behind)),
         if_measured(
             expr::constant(expr::kDouble, std::chrono::duration<double>(status.processor_time).count())),
         if_measured(amount(engine, user, status.view->id, status.memory_bytes)),
         text_or_null(status.suspended_for), text_or_null(state->name_of(status.view->source).value_or(""))});
  }
  co_return rows;
}

Task<Table> shards(Engine& engine, std::string user) {
  const std::vector<window::ShardStatus> all = co_await engine.windows.shards();
  const std::shared_ptr<const catalog::State> state = engine.catalog.state();
  const auto listed = [](const std::vector<Address>& nodes) {
    return expr::text(fmt::format("{}", fmt::join(nodes, ",")));
  };
  Table rows;
  for (const window::ShardStatus& status : all) {
    const partition::TablePtr table = catalog::find(state->tables, status.table);
    if (!table || !state->allows(user, Right::kRead, table->id)) continue;
    rows.push_back({expr::text(table->name), number(status.shard), expr::text(status.merger),
                    listed(status.followers), listed(status.gatherers), listed(status.combiners),
                    amount(engine, user, table->id, status.memory_bytes), interval(status.finals_behind)});
  }
  co_return rows;
}

Task<Batch> as_batch(Task<Table> table, std::vector<Type> types) {
  const Table rows = co_await table;
  BatchBuilder batch(types);
  for (const std::vector<Expr>& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) batch[i].append(expr::repeat(row[i]), 0, 1);
  }
  co_return batch.view();
}

// `Reader` is a Viewer, or just the user's name.
template <class Reader>
void add(Engine& engine, std::string name, Task<Table> (*rows)(Engine&, Reader), const Schema& columns) {
  engine.virtual_tables.push_back({"millrace", std::move(name), columns,
                                   [&engine, rows, types = types_of(columns)](const Viewer& viewer) {
                                     if constexpr (std::is_same_v<Reader, Viewer>) {
                                       return as_batch(rows(engine, viewer), types);
                                     } else {
                                       return as_batch(rows(engine, viewer.user), types);
                                     }
                                   }});
}

}  // namespace

void add_system_views(Engine& engine) {
  using namespace expr;
  engine.handlers.push_back(engine.rpc.serve<ListReplicas>(
      [&engine](Caller /*caller*/, ListReplicas request) { return list_replicas(engine, request); }));
  add(engine, "nodes", nodes,
      {{"node", kText},
       {"zone", kText},
       {"state", kText},
       {"sql_address", kText},
       {"http_address", kText},
       {"release", kText}});
  add(engine, "replicas", replicas,
      {{"table_name", kText},
       {"partition_id", kInteger},
       {"node", kText},
       {"role", kText},
       {"waiting_for", kText},
       {"records", kBigint},
       {"bytes", kBigint}});
  add(engine, "tables", tables,
      {{"table_name", kText},
       {"watermark", kTimestamp},
       {"records", kBigint},
       {"bytes", kBigint},
       {"components", kBigint},
       {"merge_backlog_bytes", kBigint},
       {"partitions", kInteger},
       {"event_time", kText},
       {"lateness", kInterval},
       {"retention", kInterval},
       {"retained_from", kTimestamp},
       {"retention_held_by", kText},
       {"saved_windows_of", kText},
       {"allowed_lateness", kInterval},
       {"frozen_before", kTimestamp},
       {"valid_from", kText},
       {"colocate_with", kText},
       {"time_confirmed", kBoolean}});
  add(engine, "feeds", feeds,
      {{"table_name", kText},
       {"feed", kText},
       {"state", kText},
       {"progress", kTimestamp},
       {"holds_watermark", kBoolean},
       {"slowed_by", kText},
       {"slowed_at", kText},
       {"waiting", kInterval}});
  add(engine, "views", views,
      {{"view_name", kText},
       {"pane_set", kText},
       {"final_through", kTimestamp},
       {"subscribers", kBigint},
       {"table_name", kText},
       {"merger", kText},
       {"definition", kText},
       {"retention", kInterval},
       {"saved_through", kTimestamp},
       {"old_meaning_before", kTimestamp},
       {"finals_behind", kInterval},
       {"cpu_seconds", expr::kDouble},
       {"memory_bytes", kBigint},
       {"suspended_for", kText},
       {"source_view", kText}});
  engine.virtual_tables.push_back(
      {"millrace", "erasures", erasure::listing_columns(), [&engine](const Viewer& viewer) {
         return erasure::list_erasures({engine.catalog, engine.partitions, engine.router()}, viewer.user);
       }});
  add(engine, "shards", shards,
      {{"table_name", kText},
       {"shard", kBigint},
       {"merger", kText},
       {"followers", kText},
       {"gatherers", kText},
       {"joiners", kText},
       {"memory_bytes", kBigint},
       {"finals_behind", kInterval}});
}

}  // namespace millrace::query
