#include "query/plan/zone_checks.h"

#include "expr/evaluator.h"
#include "expr/rewrite.h"

namespace millrace::query {
namespace {

using Columns = std::set<uint32_t>;

// Follows columns of a plan back to where their values come from, but not into conditions.
class CheckFinder {
 public:
  void follow(Plan& plan, Columns wanted) {
    std::vector<uint32_t> widths;
    std::vector<Type> types = types_of(plan.source_columns);
    for (const Op& op : plan.ops) {
      widths.push_back(types.size());
      types = types_after(op, std::move(types));
    }
    for (size_t i = plan.ops.size(); i-- > 0;) {
      Columns of_input;
      for (const uint32_t column : wanted) follow(plan.ops[i], widths[i], column, of_input);
      wanted = std::move(of_input);
    }
    for (const uint32_t column : wanted) follow(plan.source, column);
    for (const Plan::Scalar& scalar : plan.scalars) {
      if (parameters_.contains(scalar.parameter)) follow(*scalar.plan, {0});
    }
  }

  const std::set<Expr>& checks() const { return checks_; }

 private:
  void follow(const Expr& value, Columns& used) {
    if (value.type == expr::kBoolean) return;
    if (value.is_column()) used.insert(value.index);
    if (value.kind == Expr::Kind::kParameter) parameters_.insert(value.index);
    if (value.is_call(expr::kZoneCheck)) checks_.insert(value);
    for (const Expr& arg : value.args) follow(arg, used);
  }

  // `width` is that of the operator's input.
  void follow(Op& op, uint32_t width, uint32_t column, Columns& used) {
    const auto take = [&](const Expr& value) { follow(value, used); };
    if (const auto* project = std::get_if<Project>(&op)) {
      take(project->values[column]);
    } else if (auto* aggregate = std::get_if<Aggregate>(&op)) {
      const size_t keys = aggregate->keys.size();
      column < keys ? take(aggregate->keys[column]) : for_each_expr(aggregate->states[column - keys], take);
    } else if (column < width) {
      used.insert(column);
    } else if (const auto* hop = std::get_if<Hop>(&op)) {
      take(hop->time);
    } else if (const auto* unnest = std::get_if<Unnest>(&op)) {
      take(unnest->container);
    } else if (auto* window = std::get_if<Window>(&op)) {
      WindowCall& call = window->calls[column - width];
      std::ranges::for_each(call.args, take);
      for (expr::State& state : call.states) for_each_expr(state, take);
    } else if (const auto* join = std::get_if<Join>(&op)) {
      follow(*join->right, {column - width});
      for (const Join::Correlation& correlation : join->correlations) {
        if (parameters_.contains(correlation.parameter)) take(correlation.value);
      }
    }
  }

  void follow(const Source& source, uint32_t column) {
    Columns none;
    if (const auto* values = std::get_if<Values>(&source)) {
      for (const std::vector<Expr>& row : values->rows) follow(row[column], none);
    } else if (const auto* series = std::get_if<Series>(&source)) {
      follow(series->start, none);
    } else if (const auto* append = std::get_if<Append>(&source)) {
      for (const Subplan& input : append->inputs) follow(*input, {column});
    } else if (const auto* shared = std::get_if<Shared>(&source)) {
      if (!shared_columns_.emplace(shared->number, column).second) return;
      Plan copy = *shared->plan;
      follow(copy, {column});
    }
  }

  std::set<Expr> checks_;
  std::set<uint32_t> parameters_;
  std::set<std::pair<uint32_t, uint32_t>> shared_columns_;
};

Expr without_other_checks(const Expr& value, const std::set<Expr>& kept) {
  return expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
    if (!node.is_call(expr::kZoneCheck) || kept.contains(node)) return std::nullopt;
    return without_other_checks(node.args.front(), kept);
  });
}

}  // namespace

void keep_zone_checks_of(uint32_t column, Plan& plan) {
  CheckFinder finder;
  finder.follow(plan, {column});
  for (const Expr& check : finder.checks()) {
    if (std::ranges::all_of(check.args, &Expr::is_constant)) expr::evaluate_constant(check);
  }
  for_each_source(plan, [&](Plan& each) {
    for_each_expr(each, [&](Expr& value) {
      if (value.kind == Expr::Kind::kCall) value = without_other_checks(value, finder.checks());
    });
  });
}

}  // namespace millrace::query
