#include "query/command/open_fields.h"

#include <fmt/ranges.h>

#include "catalog/change.h"
#include "expr/types.h"
#include "format/array.h"
#include "format/readers/field_names.h"
#include "window/plan.h"

namespace millrace::query {
namespace {

using expr::Expr;

// The key that `value` picks from its first argument, or the first of a path, if that is all that it uses.
std::optional<std::string> picked_key(const Expr& value) {
  const bool by_path = value.is_call("#>") || value.is_call("#>>");
  if (!by_path && !value.is_call("->") && !value.is_call("->>") && !value.is_call("?")) return std::nullopt;
  const Expr& key = value.args[1];
  if (key.type != expr::kText || !key.value) return std::nullopt;
  if (!by_path) return key.value;
  const auto path = format::parse_array(*key.value);
  return path.empty() ? std::nullopt : path.front();
}

// The fields that no longer go to a table's open column.
struct Loss {
  bool is_read_by(const Expr& value) const {
    const auto is_open_column = [&](const Expr& other) {
      return other.is_column() && other.index == open_column;
    };
    if (is_open_column(value)) return true;
    const std::optional<std::string> key = picked_key(value);
    if (key && is_open_column(value.args[0]))
      return of_all || format::FieldNames(new_columns).column_of(*key);
    return is_read_by(value.args);
  }

  bool is_read_by(std::span<const Expr> values) const {
    return std::ranges::any_of(values, [&](const Expr& value) { return is_read_by(value); });
  }

  bool is_read_by(const window::ViewPlan& view) const {
    const auto reads = [&](const expr::State& state) {
      return is_read_by(state.inputs) || (state.filter && is_read_by(*state.filter));
    };
    return open_column < view.table_columns &&
           ((view.filter && is_read_by(*view.filter)) || is_read_by(view.keys) ||
            std::ranges::any_of(view.states, reads));
  }

  uint32_t open_column;
  bool of_all;
  Schema new_columns;
};

}  // namespace

void check_open_fields(const catalog::State& state, const partition::TableDef& before,
                       const partition::TableDef& after) {
  if (!before.options.open_column) return;
  const Loss loss{*before.options.open_column, after.options.open_column != before.options.open_column,
                  Schema(after.schema.begin() + before.schema.size(), after.schema.end())};
  if (!loss.of_all && loss.new_columns.empty()) return;
  std::vector<std::string_view> readers;
  for (const auto& [name, view] : state.views) {
    const auto plan = view->table == before.id ? window::try_parse_plan(view->plan) : std::nullopt;
    if (plan && loss.is_read_by(*plan)) readers.push_back(name);
  }
  if (readers.empty()) return;
  throw Error(
      sqlstate::kHasDependents,
      "new records would no longer put {} in column \"{}\", which is read by materialized view {}; drop the "
      "view, alter the table and create the view again, in one transaction",
      loss.of_all ? "their fields" : "that field", before.schema[loss.open_column].name,
      fmt::join(readers, ", "));
}

}  // namespace millrace::query
