#include "query/dump/differences.h"

#include <fmt/ranges.h>

#include "catalog/model/readers.h"
#include "catalog/model/roles.h"
#include "catalog/model/row_security.h"
#include "catalog/model/schemas.h"
#include "column/dropped.h"
#include "format/print.h"

namespace millrace::query {
namespace {

using catalog::State;

// What is true of one thing, by aspect. Equal things have equal facts, whatever their ids, and the places
// that dropped columns take.
using Facts = std::map<std::string, std::string>;

std::string names_at(const Schema& columns, std::span<const uint32_t> places) {
  std::vector<std::string> names;
  for (const uint32_t place : places) names.push_back(columns[place].name);
  return fmt::format("{}", names);
}

std::string keys_of(const State& state, const std::vector<uint32_t>& ids) {
  std::set<std::string> keys;
  for (const uint32_t id : ids) keys.insert(state.name_of(id).value_or(""));
  return fmt::format("{}", keys);
}

void add_columns(Facts& facts, const Schema& columns, std::span<const uint32_t> key,
                 const ColumnRules& rules) {
  for (const uint32_t place : live_columns(columns)) {
    const ColumnRule& rule = rule_of(rules, place);
    facts["columns"] +=
        fmt::format("{:?} {} {} {} {:?};", columns[place].name, columns[place].type.name(),
                    columns[place].not_null, rule.length_max.value_or(0),
                    rule.default_value ? format::to_text(*rule.default_value, 0) : rule.default_sql);
  }
  facts["primary key"] = names_at(columns, key);
}

void add_table(Facts& facts, const State& state, const partition::TableDef& table) {
  add_columns(facts, table.schema, table.key, table.rules);
  facts["partitioning"] = names_at(table.schema, table.hash_key) + keys_of(state, {table.colocate_with});
  partition::TableOptions options = table.options;
  std::string& shown = facts["options"] = table.schema[table.event_time].name;
  for (std::optional<uint32_t>* column :
       {&options.open_column, &options.closed_column, &options.version_column}) {
    shown += fmt::format(" {:?}", *column ? table.schema[**column].name : "");
    column->reset();
  }
  options.retention_in_doubt = false;
  shown += to_bytes(options).view();
}

// The plan of a materialized view is compared as its script is written, which tries several.
Facts definition_of(const State& state, const std::string& key) {
  Facts facts;
  if (const auto table = catalog::find(state.tables, key)) add_table(facts, state, *table);
  if (const auto table = catalog::find(state.reference_tables, key))
    add_columns(facts, table->columns, table->key, table->rules);
  if (const catalog::Views::Ptr view = state.views.find(key)) {
    add_columns(facts, view->columns, {}, {});
    facts["sources"] = keys_of(state, {view->table, view->source}) + keys_of(state, view->dimensions);
  }
  if (const auto view = catalog::find(state.plain_views, key)) {
    for (const Field& column : view->columns)
      facts["columns"] += fmt::format("{:?} {};", column.name, Type{column.type.id}.name());
    std::vector<uint32_t> sources;
    for (const catalog::PlainView::Source& source : view->sources) sources.push_back(source.id);
    facts["sources"] = keys_of(state, sources);
  }
  return facts;
}

std::string rights_aspect(std::string_view user) { return fmt::format("rights of {}", user); }

// An administrator's ownership is no further right.
void add_rights(Facts& facts, const State& state, uint32_t id) {
  const std::set<std::string> readers =
      id == kEveryRelation ? std::set<std::string>() : catalog::readers_of(state, id);
  const auto allows = [&](const std::string& name, Right right) {
    return right == Right::kRead && id != kEveryRelation ? readers.contains(name)
                                                         : state.allows(name, right, id);
  };
  for (const auto& [name, user] : state.users) {
    std::string& rights = facts[rights_aspect(name)];
    for (unsigned right = 1; right <= UINT8_MAX; right <<= 1)
      rights += allows(name, static_cast<Right>(right)) ? 'y' : 'n';
    if (!readers.contains(name)) continue;
    std::set<std::string> policies;
    for (const catalog::Restriction& one : catalog::restrictions_of(state, name, std::array{id}).each)
      policies.insert(fmt::format("{:?} for {:?}", state.name_of(one.relation).value(), one.user));
    rights += fmt::format("{}", policies);
  }
}

Facts facts_of_relation(const State& state, const std::string& key) {
  const std::optional<uint32_t> id = state.id_of(key);
  if (!id) return {};
  Facts facts = definition_of(state, key);
  add_rights(facts, state, *id);
  return facts;
}

Facts facts_of_schema(const State& state, const std::string& name) {
  Facts facts;
  const auto schema = catalog::find(state.schemas, name);
  if (!schema) return facts;
  for (const std::string& user : std::views::keys(state.users)) {
    facts[rights_aspect(user)] =
        fmt::format("{} {} {}", catalog::may_use(state, user, *schema),
                    catalog::may_create(state, user, *schema), catalog::owns(state, user, *schema));
  }
  return facts;
}

Facts facts_of_cluster(const State& state) {
  Facts facts;
  add_rights(facts, state, kEveryRelation);
  for (const auto& [name, user] : state.users) {
    facts[fmt::format("roles of {}", name)] = fmt::format("{}", user->member_of);
    facts[fmt::format("limits of {}", name)] = fmt::format("{}", catalog::limits_of_user(state, name));
  }
  return facts;
}

}  // namespace

std::vector<std::string> differences(const State& original, const State& rebuilt,
                                     const std::set<uint32_t>& left_out) {
  std::vector<std::string> sentences;
  const auto compare = [&](const std::string& subject, const Facts& wanted, Facts got) {
    std::vector<std::string> aspects;
    for (const auto& [aspect, fact] : wanted) {
      if (got[aspect] != fact) aspects.push_back("the " + aspect);
    }
    if (!aspects.empty())
      sentences.push_back(
          fmt::format("The script rebuilds {} with a difference in {}.", subject, fmt::join(aspects, ", ")));
  };
  compare("the cluster", facts_of_cluster(original), facts_of_cluster(rebuilt));
  for (const std::string& schema : std::views::keys(original.schemas)) {
    compare("schema " + schema, facts_of_schema(original, schema), facts_of_schema(rebuilt, schema));
    for (const auto& [id, key] : catalog::relations_in(original, schema)) {
      if (!left_out.contains(id))
        compare(key, facts_of_relation(original, key), facts_of_relation(rebuilt, key));
    }
  }
  return sentences;
}

}  // namespace millrace::query
