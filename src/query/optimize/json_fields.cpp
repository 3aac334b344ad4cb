// Makes each field that a plan picks from a scanned jsonb column a scanned column of its own.
#include <map>

#include "expr/field_picks.h"
#include "expr/rewrite.h"
#include "query/optimize/optimize.h"

namespace millrace::query {
namespace {

// For EXPLAIN, such as extra["gps""lat"]::real.
std::string name_of(const std::string& column, const FieldPick& pick) {
  const bool is_number = pick.part == FieldPick::Part::kNumber;
  return fmt::format("{}[{}]{}", column, pick.path, is_number ? "::" + pick.number.name() : "");
}

}  // namespace

void scan_fields_apart(Plan& plan) {
  auto* scan = std::get_if<TableScan>(&plan.source);
  const auto last = std::ranges::find_if(plan.ops, makes_new_columns);
  if (!scan || scan->aside || last == plan.ops.end()) return;
  if (std::ranges::count(plan.source_columns, expr::kJsonb, &Field::type) == 0) return;
  const auto for_each_value = [&](const ExprVisitor& visit) {
    for (auto op = plan.ops.begin(); op <= last; ++op) for_each_expr(*op, visit);
  };

  const auto scanned = static_cast<uint32_t>(scan->columns.size());
  std::map<std::pair<uint32_t, FieldPick>, uint32_t> places;
  const auto place = [&](uint32_t column, const FieldPick& pick) -> std::optional<uint32_t> {
    if (column >= scanned || scan->fields.contains(column)) return std::nullopt;
    const auto [found, is_new] = places.emplace(std::pair(column, pick), scan->columns.size());
    if (is_new) {
      scan->fields[found->second] = pick;
      scan->columns.push_back(scan->columns[column]);
      plan.source_columns.push_back({name_of(plan.source_columns[column].name, pick), pick.type()});
    }
    return found->second;
  };
  for_each_value([&](const Expr& value) { expr::with_fields_apart(value, place); });
  if (places.empty()) return;

  // The columns that operators add come after the new ones.
  const auto shifted = [&](uint32_t column) -> uint32_t {
    return column < scanned ? column : column + places.size();
  };
  for_each_value(
      [&](Expr& value) { value = expr::with_fields_apart(expr::remap_columns(value, shifted), place); });
}

}  // namespace millrace::query
