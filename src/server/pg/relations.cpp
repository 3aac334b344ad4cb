#include "server/pg/relations.h"

#include <algorithm>

#include "format/print.h"

namespace millrace::server::pg {
namespace {

// PostgreSQL keeps the numbers below the second for itself.
constexpr int64_t kFirstSystemOid = 10'000;
constexpr int64_t kFirstUserOid = 16'384;

// Leaves room for a table's key and its aside table.
int64_t oid_of(uint32_t id) { return kFirstUserOid + 4 * int64_t{id}; }

std::string options_of(const catalog::State& state, const partition::TableDef& table) {
  const std::string& time_column = table.schema[table.event_time].name;
  std::string text = table.valid_from
                         ? "valid_from=" + time_column
                         : fmt::format("event_time={}, partitions={}", time_column, table.partitions.size());
  if (table.colocate_with != 0) text += ", colocate_with=" + state.name_of(table.colocate_with).value_or("");
  const auto add = [&](std::string_view name, std::optional<Duration> value) {
    if (!value) return;
    Buffer interval;
    format::print_interval(interval, {.micros = value->count()});
    text += fmt::format(", {}={}", name, interval.view());
  };
  if (!table.valid_from) add("lateness", table.options.lateness);
  add("allowed_lateness", table.options.allowed_lateness);
  if (const std::optional<Timestamp> frozen = table.options.frozen_before) {
    Buffer time;
    format::print_timestamp(time, micros(*frozen));
    text += fmt::format(", frozen_before={}", time.view());
  }
  add("max_ahead", table.options.max_ahead);
  add("retention", table.options.retention);
  add("feed_timeout", table.options.feed_timeout);
  add("idle_advance", table.options.idle_advance);
  if (table.options.zone) text += ", zone=" + *table.options.zone;
  if (table.options.version_column)
    text += ", version_column=" + table.schema[*table.options.version_column].name;
  if (table.options.open_column) text += ", open_column=" + table.schema[*table.options.open_column].name;
  return text;
}

std::string privileges_of(const catalog::State& state, uint32_t relation, uint32_t table) {
  constexpr std::pair<Right, char> kLetters[] = {{Right::kWrite, 'a'},
                                                 {Right::kRead, 'r'},
                                                 {Right::kUpdate, 'w'},
                                                 {Right::kDelete, 'd'},
                                                 {Right::kTruncate, 'D'}};
  std::string text;
  for (const auto& [name, user] : state.users) {
    std::string letters;
    for (const auto& [right, letter] : kLetters) {
      if (user->has(right, relation, table) && (right == Right::kRead || state.allows(name, right, relation)))
        letters += letter;
    }
    if (!letters.empty()) text += fmt::format("{}{}={}/millrace", text.empty() ? "" : "\n", name, letters);
  }
  return text;
}

}  // namespace

std::optional<uint32_t> Relation::length_of(uint32_t column) const {
  return rules.contains(column) ? rules.at(column).length_max : std::nullopt;
}

std::optional<std::string> Relation::default_of(uint32_t column) const {
  if (!rules.contains(column) || rules.at(column).default_sql.empty()) return std::nullopt;
  return rules.at(column).default_sql;
}

std::string Relation::key_columns() const {
  std::string text;
  for (const uint32_t column : key) text += (text.empty() ? "(" : ", ") + columns[column].name;
  return text + ")";
}

std::string Relation::key_as_json() const {
  std::string text;
  for (const uint32_t column : key)
    text += (text.empty() ? "[" : ", ") + format::to_json_string(columns[column].name);
  return text + "]";
}

std::optional<int64_t> Relation::key_position(size_t column) const {
  const auto found = std::ranges::find(key, column);
  return found == key.end() ? std::nullopt : std::optional(found - key.begin() + 1);
}

std::vector<Relation> relations_of(const catalog::State& state, std::span<const query::VirtualTable> system,
                                   const std::string& user) {
  using enum Relation::Kind;
  std::vector<Relation> all;
  const auto viewer = catalog::find(state.users, user);
  // `table` is the one that a view is over.
  const auto add = [&](Relation relation, uint32_t id, uint32_t table = kEveryRelation) {
    const bool has_any =
        viewer && (viewer->granted(kEveryRelation) | viewer->granted(id) | viewer->granted(table)) != 0;
    if (state.requires_login() && !has_any &&
        !(relation.kind == kView && state.allows(user, Right::kRead, id)))
      return;
    relation.privileges = privileges_of(state, id, table);
    all.push_back(std::move(relation));
  };
  for (const auto& [name, table] : state.tables) {
    if (table->rollup) continue;
    add({oid_of(table->id), "public", name, kTable, table->schema, table->key, options_of(state, *table), "",
         "", table->rules},
        table->id);
    add({oid_of(table->id) + 2, "public", name + std::string(catalog::kAsideSuffix), kTable,
         partition::aside_schema(*table)},
        table->id);
  }
  for (const auto& [name, table] : state.reference_tables)
    add({oid_of(table->id), "public", name, kTable, table->columns, table->key, "", "", "", table->rules},
        table->id);
  for (const auto& [name, view] : state.views) {
    Schema columns = view->columns;
    columns.push_back({"window_status", {TypeId::kText}});
    add({oid_of(view->id), "public", name, kMaterializedView, std::move(columns), {}, "", view->sql},
        view->id, view->table);
  }
  for (const auto& [name, view] : state.plain_views)
    add({oid_of(view->id), "public", name, kView, view->columns, {}, "", view->sql}, view->id);
  for (int64_t oid = kFirstSystemOid; const query::VirtualTable& table : system) {
    all.push_back({oid++, table.schema, table.name, kView, table.columns});
  }
  return all;
}

}  // namespace millrace::server::pg
