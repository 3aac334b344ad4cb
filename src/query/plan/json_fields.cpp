// Storage keeps the frequent fields of a jsonb column apart, and can read one alone. So each field that a
// plan picks from a scanned column becomes a scanned column of its own: the same jsonb, which may lack other
// fields.
#include <map>

#include "expr/rewrite.h"
#include "format/print.h"
#include "query/plan/optimize.h"

namespace millrace::query {
namespace {

// The scanned column and the key, if `value` picks a field of one.
std::optional<std::pair<uint32_t, std::string>> picked_field(const Expr& value, uint32_t scanned) {
  if (!value.is_call("->") && !value.is_call("->>")) return std::nullopt;
  const Expr& object = value.args[0];
  const Expr& key = value.args[1];
  if (!object.is_column() || object.index >= scanned || key.type != expr::kText || !key.value)
    return std::nullopt;
  return std::pair(object.index, *key.value);
}

}  // namespace

void scan_fields_apart(Plan& plan) {
  auto* scan = std::get_if<TableScan>(&plan.source);
  const auto last = std::ranges::find_if(plan.ops, makes_new_columns);
  if (!scan || scan->aside || last == plan.ops.end()) return;
  const auto for_each_value = [&](const ExprVisitor& visit) {
    for (auto op = plan.ops.begin(); op <= last; ++op) for_each_expr(*op, visit);
  };

  const auto scanned = static_cast<uint32_t>(scan->columns.size());
  std::map<std::pair<uint32_t, std::string>, uint32_t> places;
  for_each_value([&](const Expr& value) {
    expr::for_each_node(value, [&](const Expr& node) {
      const auto field = picked_field(node, scanned);
      if (!field || !places.emplace(*field, scan->columns.size()).second) return;
      scan->fields[scan->columns.size()] = format::to_json_string(field->second);
      scan->columns.push_back(scan->columns[field->first]);
      plan.source_columns.push_back(
          {plan.source_columns[field->first].name + "[" + field->second + "]", expr::kJsonb});
    });
  });
  if (places.empty()) return;

  for_each_value([&](Expr& value) {
    value = expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
      if (node.is_column() && node.index >= scanned)
        return expr::column(node.index + places.size(), node.type);
      const auto field = picked_field(node, scanned);
      if (!field) return std::nullopt;
      Expr narrowed = node;
      narrowed.args[0].index = places.at(*field);
      return narrowed;
    });
  });
}

}  // namespace millrace::query
