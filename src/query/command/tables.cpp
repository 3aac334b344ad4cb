// CREATE TABLE and ALTER TABLE.
#include <absl/strings/ascii.h>

#include "catalog/model/renaming.h"
#include "catalog/model/source_rules.h"
#include "column/builder.h"
#include "column/dropped.h"
#include "expr/evaluator.h"
#include "format/parse.h"
#include "format/readers/conventions.h"
#include "query/bind/column_rules.h"
#include "query/command/column_readers.h"
#include "query/command/command.h"
#include "query/command/dimension_table.h"
#include "query/command/drop_column.h"
#include "query/command/open_fields.h"
#include "query/command/reference_table.h"
#include "query/command/retention.h"
#include "query/command/schemas.h"
#include "query/command/source_pause.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using partition::TableDef;
using partition::TableOptions;

constexpr size_t kDefaultBytesMax = 1024;
constexpr std::array kFixedOptions = {"event_time", "partitions", "version_column", "valid_from",
                                      "colocate_with"};

template <class... Args>
Error bad_definition(fmt::format_string<Args...> format, Args&&... args) {
  return {code::kInvalidTableDefinition, format, std::forward<Args>(args)...};
}

bool is_whole_expression(std::string_view text) {
  try {
    return !Statement::parse(fmt::format("SELECT ({})", text)).empty();
  } catch (const Error&) {
    return false;
  }
}

// The parser says where a DEFAULT starts, but not where it ends. That is at the first comma, parenthesis or
// semicolon that is no part of it.
std::string leading_expression(std::string_view text) {
  size_t end = text.find_first_of(",);");
  while (end <= kDefaultBytesMax && !is_whole_expression(text.substr(0, end)))
    end = text.find_first_of(",);", end + 1);
  std::string sql(text.substr(0, end));
  if (sql.size() > kDefaultBytesMax)
    throw Error(sqlstate::kLimitExceeded, "a DEFAULT can have {} bytes of SQL", kDefaultBytesMax);
  absl::StripAsciiWhitespace(&sql);
  return sql;
}

// Columns and primary key, as a statement declares them.
struct Columns {
  void add(const PgQuery__ColumnDef& column) {
    if (find_field(schema, column.colname)) {
      throw Error(code::kDuplicateColumn, "column \"{}\" specified more than once", column.colname);
    }
    refuse_if(column.coll_clause, "COLLATE on a column");
    const std::optional<uint32_t> length = length_of(*column.type_name);
    if (length) rules[schema.size()].length_max = length;
    schema.push_back({column.colname, length ? expr::kText : type_of(*column.type_name)});
    for (const Node* node : MILLRACE_LIST(column, constraints)) {
      if (node->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_NOTNULL) {
        schema.back().not_null = true;
      } else if (node->constraint->contype == PG_QUERY__CONSTR_TYPE__CONSTR_DEFAULT) {
        add_default(column, *node->constraint);
      } else if (node->constraint->contype != PG_QUERY__CONSTR_TYPE__CONSTR_NULL) {
        add(*node->constraint, {column.colname});
      }
    }
  }

  void add_default(const PgQuery__ColumnDef& column, const PgQuery__Constraint& given) {
    refuse_if(*given.conname != 0, "a name for a DEFAULT");
    std::string_view text = source;
    for (const Node* other : MILLRACE_LIST(column, constraints)) {
      if (other->constraint->location <= given.location) continue;
      if (other->constraint->contype == given.contype)
        throw Error(code::kSyntax, "multiple default values specified for column \"{}\"", column.colname);
      text = text.substr(0, other->constraint->location);
    }
    text.remove_prefix(given.location + std::string_view("DEFAULT").size());
    set_default(environment, leading_expression(text), schema.back().type, rules[schema.size() - 1]);
  }

  void add(const PgQuery__Constraint& constraint, std::vector<std::string> columns) {
    refuse_if(constraint.contype != PG_QUERY__CONSTR_TYPE__CONSTR_PRIMARY,
              "a constraint other than PRIMARY KEY and NOT NULL (CHECK, UNIQUE, REFERENCES, GENERATED)");
    if (!key_names.empty()) throw bad_definition("multiple primary keys are not allowed");
    key_names = std::move(columns);
  }

  std::vector<uint32_t> finish_key() {
    if (key_names.empty()) return {};
    std::vector<uint32_t> key = listed_columns(schema, key_names);
    for (const uint32_t column : key) schema[column].not_null = true;
    return key;
  }

  const Environment& environment;
  std::string_view source;  // Of the statement.
  Schema schema;
  ColumnRules rules;
  std::vector<std::string> key_names;
};

void check_defaults(const TableDef& table) {
  for (const auto& [column, rule] : table.rules) {
    if (rule.default_sql.empty()) continue;
    // A record that is sent again must be the same, or it would be a conflict.
    refuse_if(!rule.default_value,
              "a DEFAULT that depends on the time or the session, in a stream table or dimension,");
    refuse_if(column == table.event_time || column == table.options.open_column,
              "a DEFAULT for the column in event_time, valid_from or open_column");
  }
}

Columns columns_of(const Environment& environment, const Statement& statement) {
  const PgQuery__CreateStmt& create = *statement.tree().create_stmt;
  Columns columns{environment, statement.source()};
  for (const Node* element : MILLRACE_LIST(create, table_elts)) {
    if (is(element, PG_QUERY__NODE__NODE_COLUMN_DEF)) {
      columns.add(*element->column_def);
    } else if (is(element, PG_QUERY__NODE__NODE_CONSTRAINT)) {
      columns.add(*element->constraint, strings_of(MILLRACE_LIST(*element->constraint, keys)));
    } else {
      unsupported(describe(*element));
    }
    check_width(columns.schema.size());
  }
  if (columns.schema.empty()) throw bad_definition("a table needs at least one column");
  return columns;
}

uint32_t column_of_type(const Schema& schema, const Option& option, Type type) {
  const uint32_t column = listed_columns(schema, {option.value.value_or("")}).front();
  if (schema[column].type != type)
    throw bad_definition("the column in {} must have type {}", option.name, type.name());
  return column;
}

// It outlives the session, so it cannot depend on that one's zone.
Timestamp frozen_time_of(std::string_view text) {
  const int64_t time = format::parse_timestamp(text);
  if (format::needs_zone(text, {})) {
    throw Error(sqlstate::kInvalidParameter,
                "frozen_before needs an offset or a zone, as in '2027-01-01 00:00 Europe/Berlin'");
  }
  return std::clamp(timestamp(time), kBeginningOfTime, kEndOfTime);
}

// It must mean the same to SQL and to a loader.
std::string table_zone(const std::string& name) {
  format::refuse_bare_offset(name);
  format::parse_load_zone(name);
  return name;
}

// A resend is compared with the fields that its record has in that column, so a table never gets another.
void set_open_column(TableDef& table, const Option& option) {
  TableOptions& options = table.options;
  const std::optional<uint32_t> before = options.column_of_fields();
  options.open_column =
      option.value ? std::optional(column_of_type(table.schema, option, expr::kJsonb)) : std::nullopt;
  options.closed_column = option.value ? std::nullopt : before;
  if (!before || before == options.column_of_fields()) return;
  throw bad_definition(
      "the open_column can only be \"{}\", since earlier records may have their fields there",
      table.schema[*before].name);
}

// Without a value, the option returns to its default.
void set_option(TableDef& table, const Option& option) {
  const TableOptions defaults;
  TableOptions& options = table.options;
  const auto positive_or_never = [&](std::optional<Duration> initial) -> std::optional<Duration> {
    if (!option.value) return initial;
    if (option.value == "never" || option.value == "forever") return std::nullopt;
    const Duration length = duration_of(option);
    if (length == 0s) throw Error(sqlstate::kInvalidParameter, "{} must be longer than zero", option.name);
    return length;
  };
  if (table.valid_from) check_dimension_option(option.name);
  if (option.name == "lateness") {
    options.lateness = option.value ? duration_of(option) : defaults.lateness;
  } else if (option.name == "allowed_lateness") {
    options.allowed_lateness =
        option.value.value_or("forever") == "forever" ? std::nullopt : std::optional(duration_of(option));
  } else if (option.name == "frozen_before") {
    options.frozen_before = option.value ? std::optional(frozen_time_of(*option.value)) : std::nullopt;
  } else if (option.name == "max_ahead") {
    options.max_ahead = option.value ? duration_of(option) : defaults.max_ahead;
  } else if (option.name == "retention") {
    options.retention = option.value ? retention_of(option) : defaults.retention;
    options.retention_in_doubt = false;
  } else if (option.name == "feed_timeout") {
    options.feed_timeout = positive_or_never(defaults.feed_timeout);
  } else if (option.name == "idle_advance") {
    options.idle_advance = positive_or_never(defaults.idle_advance);
  } else if (option.name == "open_column") {
    set_open_column(table, option);
  } else if (option.name == "zone") {
    options.zone = option.value.transform(table_zone);
  } else if (std::ranges::count(kFixedOptions, option.name) > 0) {
    unsupported(fmt::format("changing a table's {}", option.name));
  } else {
    throw Error(
        sqlstate::kInvalidParameter,
        "unrecognized table option \"{}\"; there are event_time, lateness, retention, partitions, "
        "version_column, open_column, zone, allowed_lateness, frozen_before, max_ahead, feed_timeout, "
        "idle_advance, valid_from and colocate_with",
        option.name);
  }
}

std::vector<Option> options_with_values(Nodes definitions) {
  std::vector<Option> options = options_of(definitions);
  for (const Option& option : options) {
    if (!option.value) throw Error(sqlstate::kInvalidParameter, "option \"{}\" needs a value", option.name);
  }
  return options;
}

std::vector<uint32_t> hash_key_of(const TableDef& table, const PgQuery__PartitionSpec* spec) {
  if (!spec) {
    std::vector<uint32_t> rest = table.key;
    if (rest.size() > 1) std::erase(rest, table.event_time);
    return rest;
  }
  refuse_if(std::string_view(spec->strategy) != "hash", "partitioning other than by HASH");
  std::vector<std::string> names;
  for (const Node* element : MILLRACE_LIST(*spec, part_params)) {
    refuse_if(element->partition_elem->expr, "partitioning by an expression");
    names.emplace_back(element->partition_elem->name);
  }
  std::vector<uint32_t> columns = listed_columns(table.schema, names);
  for (const uint32_t column : columns) {
    if (std::ranges::count(table.key, column) > 0) continue;
    throw bad_definition("PARTITION BY column \"{}\" is not in the primary key", table.schema[column].name);
  }
  return columns;
}

void check_stream_column(const Field& column) {
  if (!find_field(partition::aside_schema({}), column.name)) return;
  throw Error(code::kDuplicateColumn, "column name \"{}\" is needed for the table's records set aside",
              column.name);
}

uint32_t version_column_of(const TableDef& table, const std::string& name) {
  using enum TypeId;
  const uint32_t column = listed_columns(table.schema, {name}).front();
  const Field& field = table.schema[column];
  if (std::ranges::count(std::array{kSmallint, kInteger, kBigint, kTimestamp}, field.type.id) == 0)
    throw bad_definition("the column in version_column must be an integer or a timestamptz");
  if (std::ranges::count(table.key, column) > 0)
    throw bad_definition(
        "the version_column cannot be in the primary key, or each version would be a record");
  if (!field.not_null) throw bad_definition("the column in version_column must be NOT NULL");
  return column;
}

catalog::CreateTable define_stream_table(const Environment& environment, TableDef table,
                                         const PgQuery__CreateStmt& create) {
  std::ranges::for_each(table.schema, check_stream_column);
  // Records are hashed and told apart by how their keys are spelt, and the jsonb values 1 and 1.0 are equal.
  for (const uint32_t column : table.key)
    refuse_if(table.schema[column].type == expr::kJsonb, "jsonb in the primary key of a stream table");
  std::optional<uint32_t> event_time;
  int64_t partitions = 0;
  table.options.allowed_lateness.reset();
  std::vector<Option> options = options_with_values(MILLRACE_LIST(create, options));
  if (const auto found = std::ranges::find(options, "valid_from", &Option::name); found != options.end()) {
    table.valid_from = column_of_type(table.schema, *found, expr::kTimestamp);
    options.erase(found);
  }
  partition::TablePtr facts;
  for (const Option& option : options) {
    if (table.valid_from) check_dimension_option(option.name);
    if (option.name == "colocate_with") {
      if (!table.valid_from) throw bad_definition("colocate_with is for a dimension, which needs valid_from");
      facts = stream_table_named(environment, *option.value);
      environment.require(Right::kAdmin, facts->id, facts->name);  // Its partitions will hold the rows.
    } else if (option.name == "event_time") {
      event_time = column_of_type(table.schema, option, expr::kTimestamp);
    } else if (option.name == "version_column") {
      table.options.version_column = version_column_of(table, *option.value);
    } else if (option.name == "partitions") {
      partitions = format::parse_integer(*option.value, TypeId::kInteger);
      if (partitions < 1) throw Error(sqlstate::kInvalidParameter, "a table needs at least one partition");
    } else {
      set_option(table, option);
    }
  }
  if (table.valid_from) {
    if (create.partspec)
      throw bad_definition("a dimension takes no PARTITION BY; colocate_with divides it as that table is");
    return define_dimension(std::move(table), facts.get());
  }
  if (!event_time)
    throw bad_definition("a table with options or partitions needs the option event_time or valid_from");
  if (std::ranges::count(table.key, *event_time) == 0) {
    throw bad_definition("a stream table needs a primary key that includes its event time, \"{}\"",
                         table.schema[*event_time].name);
  }
  table.event_time = *event_time;
  table.hash_key = hash_key_of(table, create.partspec);
  return {std::move(table), static_cast<uint32_t>(partitions)};
}

// Returns whether the column is new. It is then in `added` too.
bool add_column(SessionState& session, Schema& schema, const PgQuery__AlterTableCmd& command,
                Columns& added) {
  const PgQuery__ColumnDef& column = *command.def->column_def;
  if (find_field(schema, column.colname)) {
    const Error exists(code::kDuplicateColumn, "column \"{}\" already exists", column.colname);
    if (!command.missing_ok) throw Error(exists);
    session.notice_skipping(exists);
    return false;
  }
  added.add(column);
  const bool has_default = added.rules.contains(0) && !added.rules.at(0).default_sql.empty();
  refuse_if((added.schema.front().not_null && !has_default) || !added.key_names.empty(),
            "adding a column that is a key, or NOT NULL without a DEFAULT,");
  check_width(schema.size() + 1);
  schema.push_back(added.schema.front());
  return true;
}

[[noreturn]] void refuse_alteration() {
  unsupported("ALTER TABLE other than ADD COLUMN, DROP COLUMN, RENAME, and SET or RESET on a stream table,");
}

// As in PostgreSQL, columns are dropped before anything else is done.
std::vector<const Node*> commands_in_order(const Statement& statement) {
  std::vector<const Node*> commands;
  for (const bool drops : {true, false}) {
    for (const Node* node : MILLRACE_LIST(*statement.tree().alter_table_stmt, cmds)) {
      if ((node->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn) == drops)
        commands.push_back(node);
    }
  }
  return commands;
}

// In the steps that these two return, the table's own comes last.
Task<std::vector<catalog::Step>> altered(SessionState& session, const Environment& environment,
                                         partition::TablePtr before, const Statement& statement) {
  before->check_is_whole();
  ColumnDrops drops(session, environment, before->id);
  TableDef table = *before;
  for (const Node* node : commands_in_order(statement)) {
    const PgQuery__AlterTableCmd& command = *node->alter_table_cmd;
    if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn) {
      Columns added{environment, statement.source()};
      if (add_column(session, table.schema, command, added)) check_stream_column(table.schema.back());
      const ColumnRule& rule = rule_of(added.rules, 0);
      refuse_if(!rule.default_sql.empty(), "adding a column with a DEFAULT to a stream table or dimension");
      if (rule.length_max) table.rules[table.schema.size() - 1] = rule;
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn) {
      co_await drops.drop(command, table);
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_SetRelOptions) {
      for (const Option& option : options_with_values(items_of(*command.def))) set_option(table, option);
    } else if (command.subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ResetRelOptions) {
      for (const Option& option : options_of(items_of(*command.def))) set_option(table, {option.name});
    } else {
      refuse_alteration();
    }
  }
  check_defaults(table);
  if (table.valid_from && table.schema.size() > before->schema.size())
    co_await check_no_view_adopts(session.engine, drops.catalog(), table);
  catalog::AlterTable alter{table};
  alter.views_checked = co_await check_open_fields(session.engine, drops.catalog(), before,
                                                   std::make_shared<TableDef>(std::move(table)));
  co_return std::move(drops).followed_by(std::move(alter));
}

Task<std::vector<catalog::Step>> altered(SessionState& session, const Environment& environment,
                                         catalog::ReferenceTable table, const Statement& statement) {
  ColumnDrops drops(session, environment, table.id);
  for (const Node* node : commands_in_order(statement)) {
    if (node->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_DropColumn) {
      co_await drops.drop(*node->alter_table_cmd, table);
      continue;
    }
    if (node->alter_table_cmd->subtype != PG_QUERY__ALTER_TABLE_TYPE__AT_AddColumn) refuse_alteration();
    Columns added{environment, statement.source()};
    if (!add_column(session, table.columns, *node->alter_table_cmd, added)) continue;
    if (!added.rules.empty()) table.rules[table.columns.size() - 1] = added.rules[0];
    const Expr value = bind_default(environment, added.rules[0], table.columns.back().type);
    table.rows.columns.push_back(expr::repeat(expr::evaluate_constant(value), table.rows.rows));
  }
  refuse_if(live_columns(table.columns).empty(), "dropping a table's last column");
  catalog::Step replacement = co_await replacing_rows(session.engine.runtime(), table, table.rows);
  co_return std::move(drops).followed_by(std::move(replacement));
}

}  // namespace

void check_width(size_t columns) {
  constexpr size_t kColumnsMax = 1600;
  if (columns > kColumnsMax)
    throw Error(sqlstate::kLimitExceeded, "a table can have at most {} columns", kColumnsMax);
}

Duration duration_of(const Option& option) {
  return duration_of(format::parse_interval(option.value.value_or("")), option.name);
}

partition::TablePtr stream_table(const catalog::State& state, const std::string& key) {
  if (partition::TablePtr table = state.stream_table(key)) return table;
  if (!state.has_relation(key)) throw undefined_relation(key);
  throw Error(code::kWrongObjectType, "\"{}\" is not a stream table", key);
}

partition::TablePtr stream_table_named(const Environment& environment, std::string_view text) {
  return stream_table(*environment.catalog,
                      existing_key(environment, parse_name(*environment.catalog, text)));
}

Task<std::string> create_table(SessionState& session, Binder& binder, const Statement& statement) {
  const PgQuery__CreateStmt& create = *statement.tree().create_stmt;
  const std::string name = key_of_new_table(binder.environment, *create.relation, create.oncommit);
  refuse_if(create.n_inh_relations > 0 || create.of_typename, "INHERITS, PARTITION OF or OF");
  Columns columns = columns_of(binder.environment, statement);
  const std::vector<uint32_t> key = columns.finish_key();
  if (create.n_options > 0 || create.partspec) {
    refuse_if(is_temporary(*binder.environment.catalog, name), "a TEMPORARY stream table or dimension");
    // Earlier releases made such tables.
    if (!binder.environment.catalog->has_relation(name))
      catalog::check_stream_table_name(create.relation->relname);
    catalog::Step step = define_stream_table(
        binder.environment, {.name = name, .schema = columns.schema, .key = key, .rules = columns.rules},
        create);
    check_defaults(std::get<catalog::CreateTable>(step).table);
    co_await change_catalog(session, binder.environment,
                            with_owner(binder.environment, std::move(step), catalog::bit(Right::kAdmin)),
                            create.if_not_exists ? sqlstate::kDuplicateTable : "");
  } else {
    const Batch none = BatchBuilder(types_of(columns.schema)).view();
    catalog::ReferenceTable table{
        .name = name, .columns = columns.schema, .key = key, .rows = none, .rules = columns.rules};
    co_await create_reference_table(session, binder.environment, std::move(table), create.oncommit,
                                    create.if_not_exists);
  }
  co_return "CREATE TABLE";
}

Task<std::string> alter_table(SessionState& session, Binder& binder, const Statement& statement) {
  const PgQuery__AlterTableStmt& alter = *statement.tree().alter_table_stmt;
  const auto changes_owner = [](const Node* node) {
    return node->alter_table_cmd->subtype == PG_QUERY__ALTER_TABLE_TYPE__AT_ChangeOwner;
  };
  if (std::ranges::any_of(MILLRACE_LIST(alter, cmds), changes_owner))
    co_return co_await change_owner(session, binder, alter);
  if (alter.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_MATVIEW ||
      alter.objtype == PG_QUERY__OBJECT_TYPE__OBJECT_VIEW)
    co_return co_await alter_view(session, binder, alter);
  refuse_if(alter.objtype != PG_QUERY__OBJECT_TYPE__OBJECT_TABLE,
            "ALTER of anything but a table, view or user");
  const Environment& environment = binder.environment;
  const auto key =
      co_await relation_to_change(session, environment, name_in(*alter.relation), alter.missing_ok);
  if (!key) co_return "ALTER TABLE";
  const std::string& name = *key;
  if (const auto reference = catalog::find(environment.catalog->reference_tables, name)) {
    environment.require(Right::kAdmin, reference->id, name);
    std::vector<catalog::Step> steps = co_await altered(session, environment, *reference, statement);
    co_await change_catalog(session, environment, std::move(steps));
  } else {
    const partition::TablePtr table = stream_table(*environment.catalog, name);
    environment.require(Right::kAdmin, table->id, name);
    std::vector<catalog::Step> steps = co_await altered(session, environment, table, statement);
    const TableDef after = std::get<catalog::AlterTable>(steps.back()).table;
    check_others_windows(*environment.catalog, *table, after.options.retention);
    SourcePause pause(session, binder.environment);
    co_await pause.begin(catalog::sources_changed_by(*environment.catalog, after));
    check_new_zone(*environment.catalog, after);
    std::ranges::move(co_await pause.resuming(), std::back_inserter(steps));
    co_await change_catalog(session, environment, std::move(steps));
    pause.end();
  }
  co_return "ALTER TABLE";
}

}  // namespace millrace::query
