#include "query/command/erase.h"

#include <fmt/ranges.h>

#include "base/finalized.h"
#include "catalog/replication/receipts.h"
#include "column/kernels.h"
#include "erasure/erase.h"
#include "erasure/vacuum.h"
#include "expr/json.h"
#include "format/parse.h"
#include "format/print.h"
#include "query/command/doubtful_rows.h"
#include "query/command/writer.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using partition::DoubtfulRows;
using partition::TableDef;

erasure::Context context_of(const Engine& engine) {
  return {engine.catalog, engine.partitions, engine.router()};
}

Error wrong_key(const TableDef& table) {
  const auto names =
      std::views::transform(table.hash_key, [&](uint32_t column) { return table.schema[column].name; });
  return {sqlstate::kInvalidParameter,
          "a key to erase from \"{}\" is a JSON object with a value for {}, and for nothing else", table.name,
          fmt::join(names, ", ")};
}

// Whether the last of `values` is less exact than its text, and so is the key of somebody else.
bool was_rounded(std::string_view text, const Column& values) {
  if (values.type.id != TypeId::kNumeric) return false;
  ColumnBuilder both({TypeId::kNumeric});
  both.add_string(format::normalize_numeric(text));
  both.add_string(format::to_text(values, values.size() - 1));
  return compare_values(both.borrow(), 0, both.borrow(), 1) != 0;
}

void add_key(const TableDef& table, std::string_view object, std::span<const format::ValueParser> parsers,
             BatchBuilder& keys) {
  if (expr::json::type_of(object) != "object" || expr::json::count_items(object) != table.hash_key.size())
    throw wrong_key(table);
  for (expr::json::Items members(object); members.next();) {
    std::string name;
    expr::json::append_text(name, members.key());
    const auto column =
        std::ranges::find(table.hash_key, name, [&](uint32_t i) { return table.schema[i].name; });
    if (column == table.hash_key.end() || members.value() == "null") throw wrong_key(table);
    const size_t place = column - table.hash_key.begin();
    const TypeId type = keys[place].type().id;
    std::string text;
    type == TypeId::kJsonb ? void(text = members.value()) : expr::json::append_text(text, members.value());
    parsers[place].append(text, keys[place]);
    if (was_rounded(text, keys[place].borrow()))
      throw Error(sqlstate::kInvalidParameter, "the value for {} has more decimal places than its column",
                  name);
    if (type == TypeId::kTimestamp && format::needs_zone(text, {}))
      throw Error(sqlstate::kInvalidParameter, "the time for {} needs an offset, such as Z", name);
  }
}

// `json` is as jsonb is held.
Batch parse_keys(const TableDef& table, std::string_view json) {
  std::vector<Type> types;
  std::vector<format::ValueParser> parsers;
  parsers.reserve(table.hash_key.size());
  for (const uint32_t column : table.hash_key)
    parsers.emplace_back(types.emplace_back(table.schema[column].type));
  BatchBuilder keys(types);
  if (expr::json::type_of(json) != "array") {
    add_key(table, json, parsers, keys);
  } else {
    for (expr::json::Items objects(json); objects.next();) add_key(table, objects.value(), parsers, keys);
  }
  return keys.view();
}

DoubtfulRows parse_choice(const std::optional<Expr>& given) {
  if (!given) return DoubtfulRows::kAsk;
  if (given->value == "erase") return DoubtfulRows::kErase;
  if (given->value == "keep") return DoubtfulRows::kKeep;
  throw Error(sqlstate::kInvalidParameter, "doubtful_rows is 'erase' or 'keep'");
}

Task<ExecutionPtr> run_vacuum(SessionState& session, std::set<partition::TableId> tables) {
  constexpr std::string_view kActiveTransaction = "25001";
  if (session.block) throw Error(kActiveTransaction, "VACUUM cannot run inside a transaction block");
  session.check_writable();
  std::erase_if(tables, catalog::is_draft_id);
  co_await erasure::vacuum(context_of(session.engine), std::move(tables));
  co_return completed("VACUUM");
}

}  // namespace

std::array<const Node*, 4> arguments_of_erase(Nodes given) {
  constexpr std::array<std::string_view, 4> kNames{"table", "keys", "before", "doubtful_rows"};
  const Error wrong(
      code::kUndefinedFunction,
      "the arguments of erase are (table, keys), and perhaps before => time and doubtful_rows => choice");
  std::array<const Node*, 4> nodes{};
  for (size_t next = 0; const Node* node : given) {
    size_t place = next++;
    if (is(node, PG_QUERY__NODE__NODE_NAMED_ARG_EXPR)) {
      place = std::ranges::find(kNames, node->named_arg_expr->name) - kNames.begin();
      node = node->named_arg_expr->arg;
    }
    if (place >= nodes.size() || std::exchange(nodes[place], node) != nullptr) throw Error(wrong);
  }
  if (nodes[0] == nullptr || nodes[1] == nullptr) throw Error(wrong);
  return nodes;
}

Task<ExecutionPtr> call_erase(SessionState& session, partition::TablePtr table, Expr keys,
                              std::optional<Expr> before, std::optional<Expr> doubtful_rows) {
  if (!table || keys.is_null() || (before && before->is_null()))
    throw Error(code::kNullNotAllowed, "the arguments of erase must not be null");
  if (table->colocate_with != 0) {
    throw Error(code::kWrongObjectType, "\"{}\" is a colocated dimension: erase the key from its table",
                table->name);
  }
  if (table->valid_from) refuse_before_layout_8("erase on a small dimension");
  const DoubtfulRows doubtful = parse_choice(doubtful_rows);
  Batch parsed =
      co_await offload(session.engine.runtime(), Priority::kScan,
                       [table, json = std::move(keys.value.value())] { return parse_keys(*table, json); });
  table = co_await ready_for_records(session, table);
  if (!is_finalized() && parsed.rows > 0) co_await check_invalid_rows(session, table, parsed, doubtful);
  bool is_refused = false;
  const auto noting = on_release([&] {
    if (!is_refused) session.note_write();
  });
  try {
    const std::vector<std::string> warnings = co_await erasure::erase(
        context_of(session.engine), table, std::move(parsed),
        before ? std::optional(timestamp(before->as<int64_t>())) : std::nullopt, doubtful);
    for (const std::string& warning : warnings) session.warn(Error(code::kWarning, "{}", warning));
  } catch (const Error& error) {
    is_refused = error.is(sqlstate::kInvalidParameter) || error.is(sqlstate::kUnsupported);
    if (error.is(sqlstate::kUnavailable)) throw Error(error.code(), "{}; call erase again", error.message());
    throw;
  }
  co_return completed("CALL");
}

// Its options change nothing, since it has only one job.
Command vacuum_command(Binder& binder, const PgQuery__VacuumStmt& vacuum) {
  refuse_if(vacuum.is_vacuumcmd == 0, "ANALYZE");
  binder.needs_confirmed_catalog = true;
  Environment& environment = binder.environment;
  std::set<partition::TableId> tables;
  for (const Node* listed : MILLRACE_LIST(vacuum, rels)) {
    const Target target(binder, *listed->vacuum_relation->relation, Right::kAdmin);
    if (const partition::TablePtr& table = target.stream)
      tables.insert(table->colocate_with != 0 ? table->colocate_with : table->id);
  }
  if (vacuum.n_rels == 0) {
    environment.require(Right::kAdmin);
    for (const auto& [name, table] : environment.catalog->tables) {
      if (catalog::keeps_receipts(*table)) tables.insert(table->id);
    }
  }
  return {{}, [tables](SessionState& session) { return run_vacuum(session, tables); }};
}

}  // namespace millrace::query
