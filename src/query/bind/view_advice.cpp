#include "query/bind/view_advice.h"

#include <fmt/ranges.h>

#include "catalog/model/schemas.h"
#include "query/bind/names.h"

namespace millrace::query {
namespace {

using partition::TableDef;

std::string short_name(const catalog::State& state, std::string_view key) {
  const QualifiedName parts = parts_of(state, key);
  return parts.schema == catalog::kPublic ? quote_name(parts.name) : name_in_sql(state, key);
}

// How a statement would name a table and its columns.
struct Names {
  std::string table = "<table>";
  std::string time = "<event time>";
  std::string key = "<key>";  // The primary key, but for the time.
};

Names names_of(const catalog::State& state, const TableDef* table) {
  if (table == nullptr) return {};
  Names names{short_name(state, table->name), quote_name(table->schema[table->event_time].name)};
  std::vector<std::string> key;
  for (const uint32_t column : table->key) {
    if (column != table->event_time) key.push_back(quote_name(table->schema[column].name));
  }
  if (!key.empty()) names.key = fmt::format("{}", fmt::join(key, ", "));
  return names;
}

Names names_of(const catalog::State& state, const Source& source) {
  if (const auto* view = std::get_if<ViewScan>(&source))
    return names_of(state, catalog::find(state.tables, view->view->table).get());
  const auto* scan = std::get_if<TableScan>(&source);
  return names_of(state, scan != nullptr ? scan->table.get() : nullptr);
}

std::string latest_rows(const Names& names) {
  return fmt::format(
      "CREATE VIEW latest AS SELECT DISTINCT ON ({2}) * FROM {0} WHERE {1} > now() - INTERVAL '1 day' "
      "ORDER BY {2}, {1} DESC",
      names.table, names.time, names.key);
}

std::string join_with_previous(const Names& names) {
  return fmt::format("FROM {0} r LEFT JOIN PREVIOUS({0}, r.{1}, within => '1 hour') p USING ({2})",
                     names.table, names.time, names.key);
}

}  // namespace

Error not_a_view(const catalog::State& state, std::string_view key, Error absent) {
  const partition::TablePtr table = state.stream_table(std::string(key));
  if (!table || table->valid_from) return absent;
  return {absent.code(),
          "\"{}\" is a table, and only a materialized view can be followed; follow a view of its rows: "
          "CREATE MATERIALIZED VIEW {} AS SELECT * FROM {}",
          key, short_name(state, with_suffix(state, key, "_rows")), short_name(state, key)};
}

void refuse_unbounded_forms(const catalog::State& state, const Plan& plan) {
  const auto looks_aside = [](const WindowCall& call) { return call.name == "lag" || call.name == "lead"; };
  bool is_grouped = false;
  for (const Op& op : plan.ops) {
    is_grouped |= std::holds_alternative<Aggregate>(op);
    if (const auto* sort = std::get_if<Sort>(&op); sort && sort->distinct_keys > 0) {
      throw Error(
          sqlstate::kUnsupported,
          "DISTINCT ON in a materialized view is not supported, since a key's latest row may be of any "
          "age; ask for it when you read: {}",
          latest_rows(names_of(state, plan.source)));
    }
    const auto* window = std::get_if<Window>(&op);
    if (!window || std::ranges::none_of(window->calls, looks_aside)) continue;
    throw Error(sqlstate::kUnsupported,
                "lag() or lead() in a materialized view is not supported, since the other row may be any "
                "distance away; {}for a key's previous record, write SELECT ... {}",
                is_grouped ? "compare windows in a plain view over this one, or, " : "",
                join_with_previous(names_of(state, plan.source)));
  }
}

Error two_streams(const catalog::State& state, const TableDef& left, const TableDef& right) {
  const Names first = names_of(state, &left);
  const Names second = names_of(state, &right);
  if (left.id == right.id) {
    return {sqlstate::kUnsupported,
            "joining a stream table to itself in a materialized view is not supported; for a key's previous "
            "record, write SELECT ... {}",
            join_with_previous(first)};
  }
  return {sqlstate::kUnsupported,
          "a join of two streams in a materialized view is not supported, since each has its own watermark; "
          "make the slower one a dimension, with CREATE TABLE {0} (...) WITH (valid_from = '{1}'), and write "
          "SELECT ... FROM {2} JOIN AS_OF({0}, {2}.{3}) USING ({4}); or keep both in one table, or join them "
          "in a plain CREATE VIEW",
          second.table,
          right.schema[right.event_time].name,
          first.table,
          first.time,
          second.key};
}

Error rows_of_groups(const catalog::State& state, const catalog::ViewDef& source) {
  return {sqlstate::kUnsupported,
          "a materialized view without GROUP BY over \"{}\", whose rows are groups, is not supported; add a "
          "HAVING to that one's query, or follow it with SELECT * FROM subscribe({}) WHERE ...",
          source.name, short_name(state, source.name)};
}

Error ordered_rows(const catalog::State& state, const Source& source) {
  const Names names = names_of(state, source);
  return {
      sqlstate::kUnsupported,
      "ORDER BY, LIMIT or a window function in a materialized view without GROUP BY is not supported; for "
      "each window's top records, write SELECT ... FROM TUMBLE({0}, {1}, '1 minute') GROUP BY window_end, "
      "{2}, {1} ORDER BY max(...) DESC LIMIT 10; for each key's latest, {3}",
      names.table,
      names.time,
      names.key,
      latest_rows(names)};
}

Error groups_without_windows(const catalog::State& state, const Source& source) {
  const Names names = names_of(state, source);
  return {
      sqlstate::kUnsupported,
      "a materialized view that aggregates without HOP or TUMBLE is not supported, since only a window "
      "becomes final; write SELECT window_start, ... FROM TUMBLE({}, {}, '1 hour') GROUP BY window_start, "
      "..., which also replaces time_bucket and date_trunc; for a total over all time, sum that view in a "
      "plain CREATE VIEW",
      names.table, names.time};
}

Error session_windows(const catalog::State& state, const partition::TablePtr& table) {
  const Names names = names_of(state, table.get());
  return {
      sqlstate::kUnsupported,
      "SESSION windows are not supported, since one late record can move any number of them; to hear when "
      "a key falls silent for ten minutes and when it returns, write CREATE MATERIALIZED VIEW silence AS "
      "SELECT window_end, {2}, max({1}) < window_start + INTERVAL '1 minute' AS is_silent FROM HOP({0}, "
      "{1}, '1 minute', '11 minutes') GROUP BY window_start, window_end, {2} HAVING max({1}) < "
      "window_start + INTERVAL '1 minute' OR min({1}) >= window_end - INTERVAL '1 minute'",
      names.table, names.time, names.key};
}

}  // namespace millrace::query
