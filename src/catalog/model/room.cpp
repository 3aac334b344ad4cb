#include "catalog/model/room.h"

#include "catalog/model/placement.h"

namespace millrace::catalog {
namespace {

constexpr uint64_t kReferenceBytesMax = Network::kMessageBytesMax / 2;
constexpr uint64_t kViewBytesMax = Network::kMessageBytesMax / 4;
// So that readers cannot leave an administrator without room.
constexpr uint64_t kOwnedViewBytesMax = kViewBytesMax / 2;
// Likewise for those who may create tables.
constexpr uint64_t kOwnedReferenceBytesMax = kReferenceBytesMax / 2;
constexpr uint64_t kOwnedDefinitionBytesMax = Network::kMessageBytesMax / 16;
constexpr uint64_t kBytesPerPart = 32;
constexpr uint64_t kBytesPerTable = 1 << 10;
constexpr uint64_t kBytesPerDefault = 1 << 10;  // The most that its value can have.
// The memory that an empty table takes on every node, and that each of its replicas does.
constexpr uint64_t kTableBytes = 24 << 10;
constexpr uint64_t kReplicaBytes = 17 << 10;
constexpr uint64_t kReplicaBytesPerColumn = 256;
// With these, it comes to a node's whole peak.
constexpr uint64_t kWholeReplicaBytes = 23 << 10;
constexpr uint64_t kIdleNodeBytes = 48 << 20;

uint64_t reference_bytes(const State& state, const TableSizes& unrecorded) {
  uint64_t bytes = 0;
  for (const auto& [name, table] : state.reference_tables)
    bytes += table->bytes.value_or(unrecorded.contains(table->id) ? unrecorded.at(table->id) : 0);
  return bytes;
}

uint64_t text_bytes_of(const auto& view) {
  uint64_t bytes = kBytesPerPart + view.name.size() + view.sql.size();
  for (const Field& column : view.columns) bytes += kBytesPerPart + column.name.size();
  return bytes;
}

uint64_t bytes_of(const ViewDef& view) { return text_bytes_of(view) + view.plan.size(); }
uint64_t bytes_of(const PlainView& view) {
  uint64_t bytes = text_bytes_of(view) + kBytesPerPart * view.sources.size();
  for (const std::string& schema : view.search_path) bytes += kBytesPerPart + schema.size();
  for (const PlainView::Source& source : view.sources) {
    for (const std::string& name : source.column_names) bytes += kBytesPerPart + name.size();
  }
  return bytes;
}

uint64_t view_bytes(const State& state) {
  uint64_t bytes = state.views.text_bytes() + state.views.plan_bytes();
  for (const auto& [name, view] : state.plain_views) bytes += bytes_of(*view);
  return bytes;
}

std::set<uint32_t> owned_relations(const State& state, bool by_admins_too = true) {
  std::set<uint32_t> with_owner;
  for (const auto& [name, user] : state.users) {
    if (!by_admins_too && user->has(Right::kAdmin, kEveryRelation)) continue;
    for (const auto& [relation, rights] : user->rights) {
      if (user->owns(relation)) with_owner.insert(relation);
    }
  }
  return with_owner;
}

uint64_t owned_view_bytes(const State& state) {
  // Since layout 9 administrators own the plain views that they make, and those take no room from others.
  const std::set<uint32_t> with_owner = owned_relations(state, /*by_admins_too=*/state.layout < 9);
  uint64_t bytes = 0;
  const auto add = [&](const auto& named) {
    if (with_owner.contains(named.second->id) || !named.second->authors.empty())
      bytes += bytes_of(*named.second);
  };
  std::ranges::for_each(state.views, add);
  std::ranges::for_each(state.plain_views, add);
  return bytes;
}

void check_growth(uint64_t before, uint64_t after, uint64_t limit, std::string_view what,
                  std::string_view advice) {
  if (after <= std::max(before, limit)) return;
  throw Error(sqlstate::kLimitExceeded, "{} would together exceed {} MiB; {}", what, limit >> 20, advice);
}

struct OwnedTableBytes {
  uint64_t definitions = 0;
  uint64_t reference_rows = 0;
};

OwnedTableBytes owned_table_bytes(const State& state) {
  const std::set<uint32_t> with_owner = owned_relations(state);
  OwnedTableBytes bytes;
  const auto add_definition = [&](const Schema& columns, const ColumnRules& rules) {
    bytes.definitions += kBytesPerTable;
    for (const Field& column : columns) bytes.definitions += kBytesPerPart + column.name.size();
    for (const auto& [column, rule] : rules)
      bytes.definitions += rule.default_sql.empty() ? 0 : rule.default_sql.size() + kBytesPerDefault;
  };
  for (const auto& [name, table] : state.tables) {
    if (with_owner.contains(table->id)) add_definition(table->schema, table->rules);
  }
  for (const auto& [name, table] : state.reference_tables) {
    if (!with_owner.contains(table->id)) continue;
    add_definition(table->columns, table->rules);
    bytes.reference_rows += table->bytes.value_or(0);
  }
  return bytes;
}

void check_owned_tables(const State& before, const State& after) {
  if (before.tables == after.tables && before.reference_tables == after.reference_tables) return;
  const OwnedTableBytes had = owned_table_bytes(before);
  const OwnedTableBytes has = owned_table_bytes(after);
  check_growth(had.definitions, has.definitions, kOwnedDefinitionBytesMax,
               "the definitions of the tables that have an owner", "drop some");
  check_growth(had.reference_rows, has.reference_rows, kOwnedReferenceBytesMax,
               "the reference tables that have an owner", "a large table needs an event_time");
}

// `memory_bytes` is that of one node, which the state may not know yet.
uint64_t room_for_plans(const State& state, uint64_t memory_bytes) {
  for (const NodeDef& node : state.nodes) {
    if (node.state == NodeState::kActive && node.memory_bytes > 0)
      memory_bytes = std::min(memory_bytes, node.memory_bytes);
  }
  return plan_bytes_max(memory_bytes);
}

void check_plans(uint64_t before, uint64_t after, uint64_t limit) {
  if (after <= std::max(before, limit)) return;
  throw Error(
      sqlstate::kLimitExceeded,
      "the plans of materialized views would together exceed {} KiB, which is all that the smallest "
      "node's --memory allows; shorten their lists of constants, drop some, or give the nodes more memory",
      limit >> 10);
}

// A node that gets a replica of a table from `first_new` on, and whose empty tables take more than `room`
// gives for its memory.
const NodeDef* overfull_node(const State& state, uint32_t first_new, uint64_t replica_bytes,
                             uint64_t (*room)(uint64_t)) {
  std::map<std::string_view, uint64_t> held;
  std::set<std::string_view> gaining;
  for (const auto& [name, table] : state.tables) {
    for (const partition::Replicas& replicas : table->partitions) {
      for (const Address& node : replicas)
        held[node] += replica_bytes + kReplicaBytesPerColumn * table->schema.size();
      if (table->id >= first_new) gaining.insert(replicas.begin(), replicas.end());
    }
  }
  for (const NodeDef& node : state.nodes) {
    if (node.memory_bytes == 0 || !gaining.contains(node.address)) continue;
    if (held[node.address] + kTableBytes * state.tables.size() > room(node.memory_bytes)) return &node;
  }
  return nullptr;
}

void check_replicas(const State& before, const State& after, bool spares_room) {
  const auto room =
      spares_room ? +[](uint64_t memory) { return memory / 7; } : +[](uint64_t memory) { return memory / 5; };
  const NodeDef* node = overfull_node(after, before.next_id, kReplicaBytes, room);
  if (node == nullptr) return;
  throw Error(sqlstate::kLimitExceeded,
              "the tables' partitions would take over a {} of the --memory of node {}, even while empty{}; "
              "give the table fewer partitions, drop some tables, or add memory or nodes",
              spares_room ? "seventh" : "fifth", node->address,
              spares_room ? ", which takes an administrator" : "");
}

// A restore cannot choose fewer partitions, so it need leave no room for work.
void check_restored_replicas(const State& present, const State& saved) {
  State after = present;
  for (const auto& [name, original] : saved.tables) {
    partition::TableDef table = *original;
    table.id = after.next_id++;
    table.partitions = place_groups(after.nodes, table.partitions.size(), kReplicas * table.id);
    put(after.tables, std::move(table));
  }
  const NodeDef* node = overfull_node(after, present.next_id, kWholeReplicaBytes, [](uint64_t memory) {
    return memory - std::min(memory / 2, kIdleNodeBytes);
  });
  if (node == nullptr) return;
  throw Error(sqlstate::kLimitExceeded,
              "the tables' partitions would take node {} past its --memory, even while empty; "
              "add memory or nodes, drop some tables, or restore fewer with --table",
              node->address);
}

}  // namespace

// A compiled view, and its pane set on leaders and mergers, take some 32 times its stored plan. All of them
// may have a quarter of a node's memory.
uint64_t plan_bytes_max(uint64_t memory_bytes) { return std::max(memory_bytes / 128, uint64_t{1} << 20); }

uint64_t text_bytes(const ViewDef& view) { return text_bytes_of(view); }

TableSizes unrecorded_sizes(const State& state) {
  TableSizes sizes;
  for (const auto& [name, table] : state.reference_tables) {
    if (!table->bytes) sizes[table->id] = table->rows.memory_bytes();
  }
  return sizes;
}

void check_room(const State& before, const Together& change, State& after) {
  const TableSizes& unrecorded = change.sizes;
  for (auto& [name, table] : after.reference_tables) {
    if (table == find(before.reference_tables, name)) continue;
    const auto measured = std::make_shared<ReferenceTable>(*table);
    measured->bytes = table->rows.memory_bytes();
    table = measured;
  }
  check_growth(reference_bytes(before, unrecorded), reference_bytes(after, unrecorded), kReferenceBytesMax,
               "reference tables", "a large table needs an event_time");
  // Other users cannot leave an administrator without room.
  const bool is_admin = !change.authority || before.allows(change.authority->actor.user, Right::kAdmin);
  const bool spares_room = !is_admin && before.has_schemas();
  if (spares_room) check_owned_tables(before, after);
  if (after.next_id > before.next_id && before.tables != after.tables)
    check_replicas(before, after, spares_room);
  if (before.views == after.views && before.plain_views == after.plain_views) return;
  if (change.memory_bytes) {
    check_plans(before.views.plan_bytes(), after.views.plan_bytes(),
                room_for_plans(before, *change.memory_bytes) / 4 * (is_admin ? 4 : 3));
  }
  check_growth(view_bytes(before), view_bytes(after), kViewBytesMax, "the definitions of views", "drop some");
  if (view_bytes(after) <= kOwnedViewBytesMax) return;
  check_growth(owned_view_bytes(before), owned_view_bytes(after), kOwnedViewBytesMax,
               "the views of users who are no administrators", "drop some");
}

void check_room_to_restore(const State& present, const State& saved) {
  check_restored_replicas(present, saved);
  // A node leaves out the views that it cannot run, so this only keeps the cluster's own running.
  check_plans(
      present.views.plan_bytes(), present.views.plan_bytes() + saved.views.plan_bytes(),
      present.views.empty() ? UINT64_MAX : kRunningPlansPerLimit * room_for_plans(present, UINT64_MAX));
  const auto check_sum = [](uint64_t held, uint64_t added, uint64_t limit, std::string_view what) {
    check_growth(held, held + added, std::max(limit, added), what, "drop some of the cluster's first");
  };
  check_sum(reference_bytes(present, unrecorded_sizes(present)),
            reference_bytes(saved, unrecorded_sizes(saved)), kReferenceBytesMax, "reference tables");
  check_sum(view_bytes(present), view_bytes(saved), kViewBytesMax, "the definitions of views");
}

}  // namespace millrace::catalog
