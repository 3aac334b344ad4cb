#include "server/pg/catalog_tables.h"

#include <algorithm>

#include "catalog/model/privileges.h"
#include "catalog/service.h"
#include "column/dropped.h"
#include "expr/types.h"
#include "format/array.h"
#include "format/parse.h"
#include "query/bind/names.h"
#include "query/settings.h"
#include "server/pg/policy_tables.h"
#include "server/pg/types.h"

namespace millrace::server::pg {
namespace {

constexpr int64_t kIndexMethodOid = 403;
constexpr int64_t kUnknownTypeOid = 705;
constexpr int64_t kArrayReceiveOid = 2400;
constexpr int64_t kVarcharOid = 1043;
constexpr int64_t kTablespaceOid = 1663;
constexpr int64_t kCatalogSchemaOid = 11;

Definition pg_class() {
  return {
      "pg_catalog",
      "pg_class",
      {{"oid", kOid},
       {"relname", kText},
       {"relnamespace", kOid},
       {"relkind", kText},
       {"relam", kOid},
       {"relhasindex", kBool},
       {"relvisible", kBool},
       {"reloptions", kText},
       {"reldefinition", kText},
       {"relacl", kText},
       {"relowner", kOid},
       {"relfullname", kText},
       {"relrowsecurity", kBool},
       {"relforcerowsecurity", kBool},
       {"relpersistence", kText}},
      {{{"relchecks", kSmall}, 0},
       {{"relhasrules", kBool}, false},
       {{"relhassubclass", kBool}, false},
       {{"relhastriggers", kBool}, false},
       {{"relispartition", kBool}, false},
       {{"reltablespace", kOid}, 0},
       {{"reloftype", kOid}, 0},
       {{"reltoastrelid", kOid}, 0},
       {{"relreplident", kText}, "d"},
       {{"reltuples", {TypeId::kReal}}, -1},
       {{"relpages", kInt}, 0}},
      [](const Sight& sight) {
        Table rows;
        for (const Relation& one : sight.relations) {
          const int64_t schema = sight.schemas.at(one.schema).oid;
          const int64_t owner = sight.roles.at(one.owner);
          const char persistence = one.schema == query::kTemporarySchema ? 't' : 'p';
          rows.push_back({one.oid, one.name, schema, static_cast<char>(one.kind), 0, !one.key.empty(),
                          one.is_visible, one.options, one.definition, one.privileges, owner,
                          one.key_in_catalog, one.has_row_security, one.forces_row_security, persistence});
          if (!one.key.empty())
            rows.push_back({one.key_oid(), one.key_name(), schema, 'i', kIndexMethodOid, false,
                            one.is_visible, "", "", "", owner, "", false, false, persistence});
        }
        return rows;
      }};
}

// One row for each relation that has a primary key.
template <std::vector<Value> (*kRow)(const Relation&)>
Table by_key(const Sight& sight) {
  Table rows;
  for (const Relation& one : sight.relations) {
    if (!one.key.empty()) rows.push_back(kRow(one));
  }
  return rows;
}

template <Relation::Kind kKind>
Table names_of_kind(const Sight& sight) {
  Table rows;
  for (const Relation& one : sight.relations) {
    if (one.kind != kKind) continue;
    rows.push_back({one.schema, one.name, one.owner,
                    kKind == Relation::Kind::kTable ? Value(one.has_row_security) : Value(one.definition)});
  }
  return rows;
}

Definition pg_namespace() {
  return {"pg_catalog",
          "pg_namespace",
          {{"nspname", kText}, {"oid", kOid}, {"nspowner", kOid}, {"nspacl", kText}},
          {},
          [](const Sight& sight) {
            Table rows;
            for (const auto& [name, one] : sight.schemas)
              rows.push_back({name, one.oid, sight.roles.at(one.owner), one.privileges});
            return rows;
          }};
}

Definition information_schemata() {
  return {"information_schema",
          "schemata",
          {{"schema_name", kText}, {"schema_owner", kText}},
          {{{"catalog_name", kText}, "millrace"}},
          [](const Sight& sight) {
            Table rows;
            for (const auto& [name, one] : sight.schemas) {
              if (one.is_usable) rows.push_back({name, one.owner});
            }
            return rows;
          }};
}

int64_t oid_of_catalog_table(const Sight& sight, std::string_view name) {
  const auto is_it = [&](const Relation& one) { return one.schema == "pg_catalog" && one.name == name; };
  return std::ranges::find_if(sight.relations, is_it)->oid;
}

Definition pg_description() {
  return {"pg_catalog",
          "pg_description",
          {{"objoid", kOid}, {"classoid", kOid}, {"objsubid", kInt}, {"description", kText}},
          {},
          [](const Sight& sight) {
            Table rows;
            const int64_t of_relations = oid_of_catalog_table(sight, "pg_class");
            const int64_t of_schemas = oid_of_catalog_table(sight, "pg_namespace");
            for (const Relation& one : sight.relations) {
              for (const auto& [column, text] : one.comments)
                rows.push_back({one.oid, of_relations, column, text});
            }
            for (const auto& [name, one] : sight.schemas) {
              if (one.comment) rows.push_back({one.oid, of_schemas, 0, one.comment});
            }
            return rows;
          }};
}

Definition pg_attribute() {
  return {"pg_catalog",
          "pg_attribute",
          {{"attrelid", kOid},
           {"attname", kText},
           {"attnum", kSmall},
           {"atttypid", kOid},
           {"atttypmod", kInt},
           {"attlen", kSmall},
           {"attnotnull", kBool},
           {"atttypname", kText},
           {"attkeyposition", kInt},
           {"atthasdef", kBool},
           {"attdefault", kText}},
          {{{"attisdropped", kBool}, false},
           {{"attidentity", kText}, ""},
           {{"attgenerated", kText}, ""},
           {{"attcollation", kOid}, 0},
           {{"attstorage", kText}, "p"},
           {{"attcompression", kText}, ""},
           {{"attstattarget", kInt}, -1}},
          [](const Sight& sight) {
            Table rows;
            for (const Relation& one : sight.relations) {
              for (size_t column = 0; const auto& [name, type, not_null] : one.columns) {
                const std::optional<uint32_t> length = one.length_of(column);
                const std::optional<std::string> initial = one.default_of(column);
                const std::optional<int64_t> in_key = one.key_position(column++);
                if (is_dropped(name)) continue;
                const auto add = [&](int64_t relation, int64_t number) {
                  rows.push_back({relation, name, number, length ? kVarcharOid : wire_type_of(type).oid,
                                  length ? Value(*length + 4) : Value(modifier_of(type)),
                                  wire_type_of(type).size, not_null || in_key,
                                  length ? fmt::format("character varying({})", *length) : type.name(),
                                  in_key, initial.has_value(), initial});
                };
                add(one.oid, column);
                if (in_key) add(one.key_oid(), *in_key);
              }
            }
            return rows;
          }};
}

Definition pg_index() {
  return {"pg_catalog",
          "pg_index",
          {{"indrelid", kOid},
           {"indexrelid", kOid},
           {"indkey", kText},
           {"indkeynames", kText},
           {"inddefinition", kText}},
          {{{"indisprimary", kBool}, true},
           {{"indisunique", kBool}, true},
           {{"indisvalid", kBool}, true},
           {{"indisclustered", kBool}, false},
           {{"indisreplident", kBool}, false},
           {{"indnullsnotdistinct", kBool}, false}},
          by_key<[](const Relation& one) -> std::vector<Value> {
            std::string numbers;
            std::vector<format::ArrayElement> names;
            for (const uint32_t column : one.key) {
              numbers += fmt::format("{}{}", numbers.empty() ? "" : " ", column + 1);
              names.emplace_back(one.columns[column].name);
            }
            return {one.oid, one.key_oid(), numbers, format::print_array(names),
                    fmt::format("CREATE UNIQUE INDEX {} ON {} USING lsm {}", one.key_name(), one.name,
                                one.key_columns())};
          }>};
}

Definition pg_constraint() {
  return {"pg_catalog",
          "pg_constraint",
          {{"oid", kOid},
           {"conname", kText},
           {"conrelid", kOid},
           {"conindid", kOid},
           {"condefinition", kText},
           {"conkeynames", kText},
           {"conkeycount", kSmall}},
          {{{"contype", kText}, "p"},
           {{"condeferrable", kBool}, false},
           {{"condeferred", kBool}, false},
           {{"confrelid", kOid}, 0}},
          by_key<[](const Relation& one) -> std::vector<Value> {
            return {
                one.key_oid(),     one.key_name(), one.oid, one.key_oid(), "PRIMARY KEY " + one.key_columns(),
                one.key_as_json(), one.key.size()};
          }>};
}

// Drivers tell how a type is sent by the name of this function. Its OID is their only way to it.
std::pair<int64_t, std::string> receiver_of(const WireType& type) {
  constexpr int64_t kFirstReceiverOid = 5000;
  constexpr std::array kWithUnderscore = {"numeric", "uuid",     "timestamptz", "timestamp", "jsonb",
                                          "date",    "interval", "json",        "time"};
  const std::string name(type.name);
  return {kFirstReceiverOid + type.oid,
          name + (std::ranges::count(kWithUnderscore, name) > 0 ? "_recv" : "recv")};
}

Definition pg_type() {
  return {"pg_catalog",
          "pg_type",
          {{"oid", kOid},
           {"typname", kText},
           {"typlen", kSmall},
           {"typarray", kOid},
           {"typtype", kText},
           {"typcategory", kText},
           {"typelem", kOid},
           {"typreceive", kOid},
           {"typreceivename", kText}},
          {{{"typnamespace", kOid}, kCatalogSchemaOid},
           {{"typnotnull", kBool}, false},
           {{"typtypmod", kInt}, -1},
           {{"typbasetype", kOid}, 0},
           {{"typcollation", kOid}, 0},
           {{"typrelid", kOid}, 0},
           {{"typdelim", kText}, ","}},
          [](const Sight&) {
            Table rows{{kUnknownTypeOid, "unknown", -2, 0, 'p', 'X', 0, 0, "-"}};
            for (const WireType& type : wire_types()) {
              const auto [receiver, name] = receiver_of(type);
              rows.push_back({type.oid, type.name, type.size, type.array_oid, 'b',
                              std::to_underlying(expr::category_of({type.id})), 0, receiver, name});
              // Npgsql sends no array as a parameter unless it finds its type here.
              rows.push_back({type.array_oid, fmt::format("_{}", type.name), -1, 0, 'b', 'A', type.oid,
                              kArrayReceiveOid, "array_recv"});
            }
            return rows;
          }};
}

Definition pg_proc() {
  return {"pg_catalog",
          "pg_proc",
          {{"oid", kOid}, {"proname", kText}},
          {{{"pronamespace", kOid}, kCatalogSchemaOid}},
          [](const Sight&) {
            Table rows{{kArrayReceiveOid, "array_recv"}};
            for (const WireType& type : wire_types())
              rows.push_back({receiver_of(type).first, receiver_of(type).second});
            return rows;
          }};
}

Definition pg_rewrite() {
  return {"pg_catalog",
          "pg_rewrite",
          {{"oid", kOid}, {"ev_class", kOid}},
          {{{"rulename", kText}, "_RETURN"}},
          [](const Sight& sight) {
            Table rows;
            for (const Relation& one : sight.relations) {
              if (!one.sources.empty()) rows.push_back({one.rule_oid(), one.oid});
            }
            return rows;
          }};
}

// Only what views read. A view's rule is part of it, and depends on each of its sources.
Definition pg_depend() {
  return {"pg_catalog",
          "pg_depend",
          {{"classid", kOid}, {"objid", kOid}, {"refclassid", kOid}, {"refobjid", kOid}, {"deptype", kText}},
          {{{"objsubid", kInt}, 0}, {{"refobjsubid", kInt}, 0}},
          [](const Sight& sight) {
            Table rows;
            const int64_t rules = oid_of_catalog_table(sight, "pg_rewrite");
            const int64_t relations = oid_of_catalog_table(sight, "pg_class");
            for (const Relation& one : sight.relations) {
              if (!one.sources.empty()) rows.push_back({rules, one.rule_oid(), relations, one.oid, 'i'});
              for (const int64_t source : one.sources)
                rows.push_back({rules, one.rule_oid(), relations, source, 'n'});
            }
            return rows;
          }};
}

// Who made a grant is not kept, so it counts as that of whoever can revoke it.
Definition information_grants() {
  return {
      "information_schema",
      "role_table_grants",
      {{"grantor", kText},
       {"grantee", kText},
       {"table_schema", kText},
       {"table_name", kText},
       {"privilege_type", kText}},
      {{{"table_catalog", kText}, "millrace"}, {{"is_grantable", kText}, "NO"}},
      [](const Sight& sight) {
        Table rows;
        for (const Relation& one : sight.relations) {
          for (const auto& [grantee, rights] : one.grants) {
            for (const auto& [right, name] : catalog::kPrivileges) {
              if ((rights & catalog::bit(right)) != 0)
                rows.push_back({one.may_grant ? sight.user : one.owner, grantee, one.schema, one.name, name});
            }
          }
        }
        return rows;
      }};
}

Definition pg_roles() {
  return {
      "pg_catalog",
      "pg_roles",
      {{"rolname", kText},
       {"rolsuper", kBool},
       {"rolcreaterole", kBool},
       {"rolcanlogin", kBool},
       {"rolconnlimit", kInt},
       {"rolbypassrls", kBool},
       {"oid", kOid}},
      {{{"rolinherit", kBool}, true},
       {{"rolcreatedb", kBool}, false},
       {{"rolvaliduntil", {TypeId::kTimestamp}}},
       {{"rolreplication", kBool}, false}},
      [](const Sight& sight) {
        Table rows;
        for (const auto& [name, user] : sight.state.users) {
          const bool admin = sight.state.allows(name, Right::kAdmin);
          rows.push_back({name, admin, admin, !user->is_locked, user->options.connection_limit.value_or(-1),
                          user->bypasses_row_security, sight.roles.at(name)});
        }
        return rows;
      }};
}

Definition pg_auth_members() {
  return {"pg_catalog",
          "pg_auth_members",
          {{"roleid", kOid}, {"member", kOid}},
          {{{"admin_option", kBool}, false}},
          [](const Sight& sight) {
            Table rows;
            for (const auto& [name, user] : sight.state.users) {
              for (const std::string& role : user->member_of)
                rows.push_back({sight.roles.at(role), sight.roles.at(name)});
            }
            return rows;
          }};
}

Definition pg_settings() {
  return {"pg_catalog", "pg_settings", {{"name", kText}, {"setting", kText}}, {}, [](const Sight& sight) {
            // The JDBC driver asks for this one, which SHOW lacks.
            std::map<std::string, std::string> settings{{"max_index_keys", "32"}};
            settings.insert(sight.settings.begin(), sight.settings.end());
            Table rows;
            for (const auto& [name, value] : settings) rows.push_back({name, value});
            return rows;
          }};
}

Definition pg_database() {
  return {"pg_catalog",
          "pg_database",
          {{"datname", kText}},
          {{{"oid", kOid}, 1},
           {{"datcollate", kText}, "C"},
           {{"datctype", kText}, "C"},
           {{"daticulocale", kText}},
           {{"datlocprovider", kText}, "c"},
           {{"datallowconn", kBool}, true},
           {{"datistemplate", kBool}, false},
           {{"dattablespace", kOid}, kTablespaceOid}},
          [](const Sight&) { return Table{{"millrace"}}; }};
}

Definition pg_publication() {
  return {"pg_catalog",
          "pg_publication",
          {{"oid", kOid}, {"pubname", kText}},
          {{{"puballtables", kBool}, false},
           {{"pubinsert", kBool}, true},
           {{"pubupdate", kBool}, true},
           {{"pubdelete", kBool}, true},
           {{"pubtruncate", kBool}, false},
           {{"pubviaroot", kBool}, false}},
          [](const Sight& sight) {
            Table rows;
            if (!sight.is_administrator()) return rows;
            for (const auto& [name, def] : sight.state.publications) rows.push_back({def->id, name});
            return rows;
          }};
}

Definition pg_subscription() {
  return {"pg_catalog",
          "pg_subscription",
          {{"subname", kText}, {"subenabled", kBool}, {"subpublications", kText}},
          {{{"subdbid", kOid}, 1}},
          [](const Sight& sight) {
            Table rows;
            if (!sight.is_administrator()) return rows;
            for (const auto& [name, def] : sight.state.sources) {
              const auto enabled = def->options.find("enabled");
              rows.push_back({name, enabled == def->options.end() ? "true" : enabled->second,
                              "{" + def->options.at("topics") + "}"});
            }
            return rows;
          }};
}

Definition pg_db_role_setting() {
  return {"pg_catalog",
          "pg_db_role_setting",
          {{"setrolename", kText}, {"setconfig", kText}},
          {{{"setdatabase", kOid}, 0}},
          [](const Sight& sight) {
            Table rows;
            for (const auto& [name, user] : sight.state.users) {
              if (name != sight.user && !sight.is_administrator()) continue;
              std::string lines;
              for (const auto& [setting, value] : user->options.settings)
                lines += fmt::format("{}{}={}", lines.empty() ? "" : "\n", setting,
                                     query::Settings::shown(setting, value));
              if (!lines.empty()) rows.push_back({name, lines});
            }
            return rows;
          }};
}

Definition information_tables() {
  return {"information_schema",
          "tables",
          {{"table_schema", kText}, {"table_name", kText}, {"table_type", kText}},
          {{{"table_catalog", kText}, "millrace"}},
          [](const Sight& sight) {
            Table rows;
            for (const Relation& one : sight.relations) {
              rows.push_back({one.schema, one.name,
                              one.schema == query::kTemporarySchema ? "LOCAL TEMPORARY"
                              : one.kind == Relation::Kind::kTable  ? "BASE TABLE"
                                                                    : "VIEW"});
            }
            return rows;
          }};
}

Definition information_columns() {
  return {"information_schema",
          "columns",
          {{"table_schema", kText},
           {"table_name", kText},
           {"column_name", kText},
           {"ordinal_position", kInt},
           {"is_nullable", kText},
           {"data_type", kText},
           {"udt_name", kText},
           {"numeric_precision", kInt},
           {"numeric_scale", kInt},
           {"column_default", kText},
           {"character_maximum_length", kInt}},
          {{{"table_catalog", kText}, "millrace"}},
          [](const Sight& sight) {
            Table rows;
            for (const Relation& one : sight.relations) {
              for (size_t column = 0; const auto& [name, type, not_null] : one.columns) {
                const std::optional<uint32_t> length = one.length_of(column);
                const std::optional<std::string> initial = one.default_of(column);
                const bool required = one.key_position(column++) || not_null;
                if (is_dropped(name)) continue;
                const auto if_bounded = [&](int digits) {
                  return type.precision > 0 ? Value(digits) : Value();
                };
                rows.push_back({one.schema, one.name, name, column, required ? "NO" : "YES",
                                length ? "character varying" : Type{type.id}.name(),
                                length ? "varchar" : wire_type_of(type).name, if_bounded(type.precision),
                                if_bounded(type.scale), initial, length});
              }
            }
            return rows;
          }};
}

Definition information_constraints() {
  return {"information_schema",
          "table_constraints",
          {{"constraint_schema", kText},
           {"constraint_name", kText},
           {"table_schema", kText},
           {"table_name", kText}},
          {{{"constraint_catalog", kText}, "millrace"},
           {{"table_catalog", kText}, "millrace"},
           {{"constraint_type", kText}, "PRIMARY KEY"},
           {{"is_deferrable", kText}, "NO"},
           {{"initially_deferred", kText}, "NO"}},
          by_key<[](const Relation& one) -> std::vector<Value> {
            return {one.schema, one.key_name(), one.schema, one.name};
          }>};
}

Definition information_key_columns() {
  return {"information_schema",
          "key_column_usage",
          {{"constraint_schema", kText},
           {"constraint_name", kText},
           {"table_schema", kText},
           {"table_name", kText},
           {"column_name", kText},
           {"ordinal_position", kInt}},
          {{{"constraint_catalog", kText}, "millrace"}, {{"table_catalog", kText}, "millrace"}},
          [](const Sight& sight) {
            Table rows;
            for (const Relation& one : sight.relations) {
              for (size_t position = 0; const uint32_t column : one.key)
                rows.push_back(
                    {one.schema, one.key_name(), one.schema, one.name, one.columns[column].name, ++position});
            }
            return rows;
          }};
}

std::vector<Definition> definitions() {
  using enum Relation::Kind;
  return {
      pg_class(),
      pg_attribute(),
      pg_index(),
      pg_constraint(),
      pg_type(),
      pg_roles(),
      pg_database(),
      pg_publication(),
      pg_subscription(),
      pg_db_role_setting(),
      information_tables(),
      information_columns(),
      information_constraints(),
      information_key_columns(),
      information_schemata(),
      pg_namespace(),
      {"pg_catalog",
       "pg_tables",
       {{"schemaname", kText}, {"tablename", kText}, {"tableowner", kText}, {"rowsecurity", kBool}},
       {},
       names_of_kind<kTable>},
      {"pg_catalog",
       "pg_views",
       {{"schemaname", kText}, {"viewname", kText}, {"viewowner", kText}, {"definition", kText}},
       {},
       names_of_kind<kView>},
      {"pg_catalog",
       "pg_matviews",
       {{"schemaname", kText}, {"matviewname", kText}, {"matviewowner", kText}, {"definition", kText}},
       {},
       names_of_kind<kMaterializedView>},
      {"pg_catalog",
       "pg_am",
       {{"oid", kOid}, {"amname", kText}},
       {},
       [](const Sight&) { return Table{{kIndexMethodOid, "lsm"}}; }},
      {"pg_catalog",
       "pg_tablespace",
       {{"oid", kOid}, {"spcname", kText}},
       {},
       [](const Sight&) { return Table{{kTablespaceOid, "pg_default"}}; }},
      pg_settings(),
      pg_proc(),
      pg_rewrite(),
      pg_depend(),
      information_grants(),
      {"pg_catalog", "pg_range", {{"rngtypid", kOid}, {"rngsubtype", kOid}, {"rngmultitypid", kOid}}},
      {"pg_catalog",
       "pg_enum",
       {{"enumtypid", kOid}, {"enumlabel", kText}, {"enumsortorder", {TypeId::kReal}}}},
      {"pg_catalog", "pg_collation", {{"oid", kOid}, {"collname", kText}, {"collnamespace", kOid}}},
      {"pg_catalog", "pg_opclass", {{"oid", kOid}, {"opcname", kText}, {"opcdefault", kBool}}},
      {"pg_catalog", "pg_attrdef", {{"adrelid", kOid}, {"adnum", kSmall}}},
      pg_description(),
      pg_policies(),
      pg_policy(),
      pg_auth_members(),
      {"pg_catalog",
       "pg_extension",
       {{"oid", kOid}, {"extname", kText}, {"extversion", kText}, {"extnamespace", kOid}}},
  };
}

// A row may have more values than the table has columns.
Batch batch_of(const Definition& definition, const Table& rows) {
  Batch batch{.rows = rows.size()};
  const auto add_column = [&](Type type, const auto& value_in) {
    ColumnBuilder column(type);
    const format::ValueParser parser(type);
    for (const std::vector<Value>& row : rows) {
      const Value& value = value_in(row);
      value.text ? parser.append(*value.text, column) : column.add_null();
    }
    batch.columns.push_back(column.view());
  };
  for (size_t index = 0; index < definition.columns.size(); ++index) {
    add_column(definition.columns[index].type, [&](const std::vector<Value>& row) { return row[index]; });
  }
  for (const Constant& constant : definition.constants) {
    add_column(constant.field.type, [&](const std::vector<Value>&) { return constant.value; });
  }
  return batch;
}

// On a worker, since a cluster may have thousands of views.
Task<Batch> read(const Definition& definition, const Services& services, const query::Viewer& viewer) {
  return offload(services.runtime, Priority::kScan, [definition, viewer, system = services.queries.tables()] {
    const bool needs_definitions = std::ranges::any_of(definition.columns, [&](const Field& column) {
      return (column.name == "definition" || column.name == "reldefinition") &&
             !viewer.unused_columns.contains(column.name);
    });
    return batch_of(
        definition,
        definition.rows({*viewer.catalog, relations_of(viewer, system, needs_definitions), viewer.user,
                         namespaces_of(viewer), role_oids(*viewer.catalog), viewer.settings}));
  });
}

}  // namespace

void add_catalog_tables(const Services& services) {
  for (const Definition& definition : definitions()) {
    Schema columns = definition.columns;
    for (const Constant& constant : definition.constants) columns.push_back(constant.field);
    services.queries.add_table({definition.schema, definition.name, std::move(columns),
                                [definition, &services](const query::Viewer& viewer) {
                                  return read(definition, services, viewer);
                                }});
  }
}

}  // namespace millrace::server::pg
