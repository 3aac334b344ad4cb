#include "query/plan/plan.h"

#include "expr/rewrite.h"

namespace millrace::query {
namespace {

// `visited` has what has become of the shared WITH queries, by number.
void visit_sources(Plan& plan, const std::function<void(Plan&)>& visit,
                   std::map<uint32_t, std::shared_ptr<Plan>>& visited) {
  for_each_subplan(plan, [&](Plan& inner) { visit_sources(inner, visit, visited); });
  if (auto* shared = std::get_if<Shared>(&plan.source)) {
    std::shared_ptr<Plan>& copy = visited[shared->number];
    if (!copy) visit_sources(*(copy = std::make_shared<Plan>(*shared->plan)), visit, visited);
    shared->plan = copy;
  }
  visit(plan);
}

}  // namespace

Plan::Plan(Source source, Schema columns)
    : source(std::move(source)), source_columns(std::move(columns)), types(types_of(source_columns)) {}

void Plan::add(Op op) {
  types = types_after(op, std::move(types));
  ops.push_back(std::move(op));
}

std::vector<Expr> Plan::columns() const {
  std::vector<Expr> all;
  all.reserve(width());
  for (uint32_t i = 0; i < width(); ++i) all.push_back(column(i));
  return all;
}

void for_each_subplan(Plan& plan, const std::function<void(Plan&)>& visit) {
  for (const Plan::Scalar& scalar : plan.scalars) visit(*scalar.plan);
  if (const auto* append = std::get_if<Append>(&plan.source)) {
    for (const Subplan& input : append->inputs) visit(*input);
  }
  if (const auto* recursion = std::get_if<Recursion>(&plan.source)) {
    visit(*recursion->start);
    visit(*recursion->step);
  }
  for (const Op& op : plan.ops) {
    if (const auto* join = std::get_if<Join>(&op)) visit(*join->right);
    if (const auto* lookup = std::get_if<Lookup>(&op)) visit(*lookup->table);
  }
}

void for_each_plan(Plan& plan, const std::function<void(Plan&)>& visit) {
  visit(plan);
  for_each_subplan(plan, [&](Plan& inner) { for_each_plan(inner, visit); });
}

void for_each_source(Plan& plan, const std::function<void(Plan&)>& visit) {
  std::map<uint32_t, std::shared_ptr<Plan>> visited;
  visit_sources(plan, visit, visited);
}

void for_each_expr(Plan& plan, const ExprVisitor& visit) {
  if (auto* values = std::get_if<Values>(&plan.source)) {
    for (std::vector<Expr>& row : values->rows) std::ranges::for_each(row, visit);
  } else if (auto* series = std::get_if<Series>(&plan.source)) {
    for (Expr* value : {&series->start, &series->stop, &series->step}) visit(*value);
  }
  for (Op& op : plan.ops) for_each_expr(op, visit);
  for_each_subplan(plan, [&](Plan& inner) { for_each_expr(inner, visit); });
}

std::multiset<partition::TableId> tables_read(Plan& plan) {
  std::multiset<partition::TableId> tables;
  for_each_source(plan, [&](const Plan& each) {
    if (const auto* scan = std::get_if<TableScan>(&each.source)) tables.insert(scan->table->id);
    if (const auto* scan = std::get_if<ViewScan>(&each.source)) {
      tables.insert(scan->view->table);
      tables.insert(scan->view->dimensions.begin(), scan->view->dimensions.end());
    }
  });
  return tables;
}

bool is_large(const Plan& plan) {
  const bool reduced = std::ranges::any_of(plan.ops, [](const Op& op) {
    return std::holds_alternative<Aggregate>(op) || std::holds_alternative<Limit>(op);
  });
  if (const auto* append = std::get_if<Append>(&plan.source)) {
    return !reduced &&
           std::ranges::any_of(append->inputs, [](const Subplan& input) { return is_large(*input); });
  }
  if (const auto* shared = std::get_if<Shared>(&plan.source)) return !reduced && is_large(*shared->plan);
  if (const auto* scan = std::get_if<TableScan>(&plan.source))
    return !reduced && (!scan->table->valid_from || scan->table->colocate_with != 0);
  const auto* opaque = std::get_if<Opaque>(&plan.source);
  return !reduced && (std::holds_alternative<ViewScan>(plan.source) || (opaque && opaque->endless));
}

partition::TableId colocated_with(const Lookup& lookup) {
  // There is another source if the session's transaction has created or altered the dimension.
  const auto* scan = std::get_if<TableScan>(&lookup.table->source);
  // A partition's index has every row, also those that a row policy hides.
  const auto is_filter = [](const Op& op) { return std::holds_alternative<Filter>(op); };
  return scan && std::ranges::none_of(lookup.table->ops, is_filter) ? scan->table->colocate_with : 0;
}

bool reads_dimension_first(const Lookup& lookup) {
  const auto* scan = std::get_if<TableScan>(&lookup.table->source);
  return !lookup.is_live && scan && scan->table->colocate_with == 0;
}

Expr substitute(const Expr& value, uint32_t parameter, const Expr& replacement) {
  return expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
    if (node.kind != Expr::Kind::kParameter || node.index != parameter) return std::nullopt;
    return replacement;
  });
}

void substitute(Plan& plan, uint32_t parameter, const Expr& replacement) {
  for_each_expr(plan, [&](Expr& value) { value = substitute(value, parameter, replacement); });
}

bool uses_only(const Expr& value, uint32_t begin, uint32_t end) {
  const std::set<uint32_t> used = expr::columns_used(value);
  return used.empty() || (*used.begin() >= begin && *used.rbegin() < end);
}

size_t node_count(const Expr& value) {
  size_t count = 0;
  expr::for_each_node(value, [&](const Expr&) { ++count; });
  return count;
}

bool has_spellings(const Expr& value) {
  return value.type == expr::kNumeric || value.type == expr::kInterval || value.type == expr::kJsonb;
}

Expr guarded(const Expr& guard, Expr value) {
  if (!expr::can_fail(value)) return value;
  const Type type = value.type;
  return expr::assign(expr::call("case", {guard, std::move(value)}), type);
}

std::optional<std::pair<Expr, Expr>> as_join_key(const Expr& term, uint32_t width) {
  if (!term.is_call("=") || term.args[0].type != term.args[1].type) return std::nullopt;
  for (const size_t left : {0, 1}) {
    if (uses_only(term.args[left], 0, width) && uses_only(term.args[1 - left], width, UINT32_MAX))
      return std::pair(term.args[left], term.args[1 - left]);
  }
  return std::nullopt;
}

Expr shift_columns(const Expr& value, int64_t distance) {
  return expr::remap_columns(value, [&](uint32_t index) { return static_cast<uint32_t>(index + distance); });
}

}  // namespace millrace::query
