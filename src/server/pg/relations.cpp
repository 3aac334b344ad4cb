#include "server/pg/relations.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "format/print.h"
#include "query/bind/stored_text.h"

namespace millrace::server::pg {
namespace {

// PostgreSQL keeps the numbers below the second for itself.
constexpr int64_t kFirstSystemOid = 10'000;
constexpr int64_t kFirstUserOid = 16'384;
constexpr int64_t kFirstPublicOid = 2200;
constexpr int64_t kClusterOid = 10;
constexpr int64_t kFirstRoleOid = 1 << 30;

// Leaves room for a table's key and its aside table, and for a view's rule.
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

std::optional<std::string> privileges_of(const catalog::State& state, const catalog::SchemaDef& schema) {
  std::vector<std::string> lines;
  const auto add = [&](std::string_view user, uint8_t rights) {
    if ((rights & catalog::kOwnsSchema) != 0)
      rights |= catalog::SchemaDef::kUsage | catalog::SchemaDef::kCreate;
    if (rights == 0) return;
    lines.push_back(fmt::format("{}={}{}/{}", user, (rights & catalog::SchemaDef::kUsage) != 0 ? "U" : "",
                                (rights & catalog::SchemaDef::kCreate) != 0 ? "C" : "", kCluster));
  };
  add("", schema.everybody);
  for (const auto& [name, user] : state.users) add(name, user->own(schema.id));
  return lines.empty() ? std::nullopt : std::optional(fmt::format("{}", fmt::join(lines, "\n")));
}

std::string shown_owner(const catalog::State& state, uint32_t id) {
  std::string owner = catalog::owner_of(state, id);
  return owner.empty() ? kCluster : owner;
}

catalog::Comments comments_on(const catalog::State& state, uint32_t id) {
  const auto found = state.comments.find(id);
  return found == state.comments.end() ? catalog::Comments() : *found->second;
}

std::set<int64_t> sources_of(const catalog::State& state, const std::string& key) {
  std::set<int64_t> oids;
  if (const auto plain = catalog::find(state.plain_views, key)) {
    for (const catalog::PlainView::Source& source : plain->sources) oids.insert(oid_of(source.id));
  } else if (const catalog::Views::Ptr view = state.views.find(key)) {
    oids.insert(oid_of(view->source != 0 ? view->source : view->table));
    for (const uint32_t id : view->dimensions) {
      if (view->source == 0) oids.insert(oid_of(id));
    }
  }
  return oids;
}

void add_row_security(const query::Viewer& viewer, uint32_t id, Relation& relation) {
  const catalog::State& state = *viewer.catalog;
  const catalog::RowSecurity& security = catalog::row_security_of(state, id);
  relation.has_row_security = security.is_enabled;
  relation.forces_row_security = security.is_forced;
  if (security.policies.empty()) return;
  const bool sees_all =
      state.allows(viewer.user, Right::kOwn, id) || catalog::may_read_all(state, viewer.user, id);
  for (const auto& [name, policy] : security.policies) {
    if (sees_all || catalog::is_for(state, *policy, viewer.user)) relation.policies.push_back(policy);
  }
}

// A relation that the viewer has no right on hides a later one too.
bool is_visible(const query::Viewer& viewer, std::span<const query::VirtualTable> system,
                const Relation& relation) {
  const catalog::State& state = *viewer.catalog;
  for (const std::string& schema : viewer.search_path) {
    if (schema == relation.schema) return true;
    const auto is_namesake = [&](const query::VirtualTable& table) {
      return table.schema == schema && table.name == relation.name;
    };
    if (catalog::is_system_schema(schema) ? std::ranges::any_of(system, is_namesake)
                                          : state.has_relation(key_of(state, {schema, relation.name})))
      return false;
  }
  return false;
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

// Users have no numbers. One that comes from the name stays the same while other users come and go.
std::map<std::string, int64_t> role_oids(const catalog::State& state) {
  std::map<std::string, int64_t> oids{{kCluster, kClusterOid}};
  std::set<int64_t> taken;
  for (const auto& [name, user] : state.users) {
    int64_t oid = kFirstRoleOid + static_cast<int64_t>(std::hash<std::string>()(name) % (kFirstRoleOid / 2));
    while (!taken.insert(oid).second) ++oid;
    oids.emplace(name, oid);
  }
  return oids;
}

std::map<std::string, Namespace> namespaces_of(const query::Viewer& viewer) {
  const catalog::State& state = *viewer.catalog;
  std::map<std::string, Namespace> all;
  for (const Namespace& system :
       {Namespace{11, "pg_catalog"}, {2201, "information_schema"}, {2202, "millrace"}})
    all.emplace(system.name, system);
  for (const auto& [name, schema] : state.schemas) {
    const catalog::Comments comments = comments_on(state, schema->id);
    all[name] = {schema->id == catalog::SchemaDef::kFirstPublicId ? kFirstPublicOid : oid_of(schema->id),
                 name,
                 shown_owner(state, schema->id),
                 privileges_of(state, *schema),
                 comments.empty() ? std::nullopt : std::optional(comments.at(0)),
                 catalog::may_use(state, viewer.user, *schema)};
  }
  return all;
}

std::vector<Relation> relations_of(const query::Viewer& viewer, std::span<const query::VirtualTable> system,
                                   bool needs_definitions) {
  using enum Relation::Kind;
  const catalog::State& state = *viewer.catalog;
  std::vector<Relation> all;
  const auto user = catalog::find(state.users, viewer.user);
  // `relation` has its key for a name. `table` is the one that a view is over.
  const auto add = [&](Relation relation, uint32_t id, uint32_t table = kEveryRelation) {
    const auto [schema, name] = parts_of(state, relation.name);
    const bool has_any =
        user && ((user->granted(kEveryRelation) | user->granted(id) | user->granted(table)) != 0 ||
                 catalog::owns(state, viewer.user, *state.schemas.at(schema)));
    if (state.requires_login() && !has_any &&
        !(relation.kind == kView && state.allows(viewer.user, Right::kRead, id)))
      return;
    relation.schema = schema;
    relation.key_in_catalog = std::exchange(relation.name, name);
    relation.privileges = privileges_of(state, id, table);
    relation.owner = shown_owner(state, id);
    if (relation.oid == oid_of(id)) {
      if (needs_definitions && relation.kind != kTable)
        relation.definition = query::definition_of(state, id, viewer.search_path);
      relation.comments = comments_on(state, id);
      add_row_security(viewer, id, relation);
      relation.sources = sources_of(state, relation.key_in_catalog);
      relation.may_grant = user && (user->owns(id) || user->has(Right::kAdmin, kEveryRelation));
      for (const auto& [grantee, def] : state.users) {
        if (def->own(id) != 0 && (relation.may_grant || def == user)) relation.grants[grantee] = def->own(id);
      }
    }
    all.push_back(std::move(relation));
  };
  for (const auto& [key, table] : state.tables) {
    if (table->rollup) continue;
    add({oid_of(table->id), "", key, kTable, table->schema, table->key, options_of(state, *table), "", "",
         table->rules},
        table->id);
    add({oid_of(table->id) + 2, "", with_suffix(state, key, catalog::kAsideSuffix), kTable,
         partition::aside_schema(*table)},
        table->id);
  }
  for (const auto& [key, table] : state.reference_tables)
    add({oid_of(table->id), "", key, kTable, table->columns, table->key, "", "", "", table->rules},
        table->id);
  for (const auto& [key, view] : state.views) {
    Schema columns = view->columns;
    columns.push_back({"window_status", {TypeId::kText}});
    add({oid_of(view->id), "", key, kMaterializedView, std::move(columns)}, view->id, view->table);
  }
  for (const auto& [key, view] : state.plain_views)
    add({oid_of(view->id), "", key, kView, view->columns}, view->id);
  for (int64_t oid = kFirstSystemOid; const query::VirtualTable& table : system) {
    all.push_back({oid++, table.schema, table.name, kView, table.columns});
  }
  for (Relation& relation : all) relation.is_visible = is_visible(viewer, system, relation);
  return all;
}

}  // namespace millrace::server::pg
