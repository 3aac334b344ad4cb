#include "query/plan/origins.h"

namespace millrace::query {
namespace {

using Columns = std::set<uint32_t>;

// Whether the values that it gives in `columns` depend on which other rows its input has.
bool relates_rows(const Op& op, uint32_t input_width, const Columns& columns) {
  if (columns.empty()) return false;
  if (const auto* aggregate = std::get_if<Aggregate>(&op)) return *columns.rbegin() >= aggregate->keys.size();
  if (const auto* sort = std::get_if<Sort>(&op)) return sort->distinct_keys > 0;
  if (std::holds_alternative<Window>(op)) return *columns.rbegin() >= input_width;
  return std::holds_alternative<Limit>(op);
}

class Tracer {
 public:
  Tracer(const ExprVisitor& visit, bool follows_choices) : visit_(visit), follows_choices_(follows_choices) {}

  void follow(Plan& plan, Columns wanted) {
    std::vector<uint32_t> widths;
    std::vector<Type> types = types_of(plan.source_columns);
    for (const Op& op : plan.ops) {
      widths.push_back(types.size());
      types = types_after(op, std::move(types));
    }
    for (size_t i = plan.ops.size(); i-- > 0;) {
      if (follows_choices_ && relates_rows(plan.ops[i], widths[i], wanted)) {
        Plan so_far = plan;
        so_far.ops.resize(i + 1);
        return visit_all(so_far);
      }
      Columns of_input;
      for (const uint32_t column : wanted) follow(plan.ops[i], widths[i], column, of_input);
      wanted = std::move(of_input);
    }
    for (const uint32_t column : wanted) follow(plan.source, column);
    for (const Plan::Scalar& scalar : plan.scalars) {
      if (!parameters_.contains(scalar.parameter)) continue;
      follows_choices_ ? visit_all(*scalar.plan) : follow(*scalar.plan, {0});
    }
  }

 private:
  void visit_all(Plan& plan) {
    for_each_source(plan, [this](Plan& each) { for_each_expr(each, visit_); });
  }

  void follow(Expr& value, Columns& used) {
    visit_(value);
    note_inputs(value, used);
  }

  void note_inputs(const Expr& value, Columns& used) {
    if (value.type == expr::kBoolean && !follows_choices_) return;
    if (value.is_column()) used.insert(value.index);
    if (value.kind == Expr::Kind::kParameter) parameters_.insert(value.index);
    for (const Expr& arg : value.args) note_inputs(arg, used);
  }

  // `width` is that of the operator's input.
  void follow(Op& op, uint32_t width, uint32_t column, Columns& used) {
    const auto take = [&](Expr& value) { follow(value, used); };
    if (auto* project = std::get_if<Project>(&op)) {
      take(project->values[column]);
    } else if (auto* aggregate = std::get_if<Aggregate>(&op)) {
      const size_t keys = aggregate->keys.size();
      column < keys ? take(aggregate->keys[column]) : for_each_expr(aggregate->states[column - keys], take);
    } else if (column < width) {
      used.insert(column);
    } else if (auto* hop = std::get_if<Hop>(&op)) {
      take(hop->time);
    } else if (auto* unnest = std::get_if<Unnest>(&op)) {
      take(unnest->container);
    } else if (auto* window = std::get_if<Window>(&op)) {
      WindowCall& call = window->calls[column - width];
      std::ranges::for_each(call.args, take);
      for (expr::State& state : call.states) for_each_expr(state, take);
    } else if (auto* join = std::get_if<Join>(&op)) {
      follow(*join->right, {column - width});
      for (Join::Correlation& correlation : join->correlations) {
        if (parameters_.contains(correlation.parameter)) take(correlation.value);
      }
    }
  }

  void follow(Source& source, uint32_t column) {
    Columns none;
    if (auto* values = std::get_if<Values>(&source)) {
      for (std::vector<Expr>& row : values->rows) follow(row[column], none);
    } else if (auto* series = std::get_if<Series>(&source)) {
      follow(series->start, none);
      if (follows_choices_) follow(series->step, none);
    } else if (const auto* append = std::get_if<Append>(&source)) {
      for (const Subplan& input : append->inputs) follow(*input, {column});
    } else if (const auto* recursion = std::get_if<Recursion>(&source)) {
      if (!shared_columns_.emplace(recursion->number, column).second) return;
      recursions_[recursion->number] = &source;
      follow(*recursion->start, {column});
      follow(*recursion->step, {column});
    } else if (const auto* latest = std::get_if<LatestRows>(&source)) {
      // The plan may be just a step.
      if (recursions_.contains(latest->number)) follow(*recursions_.at(latest->number), column);
    } else if (const auto* shared = std::get_if<Shared>(&source)) {
      if (!shared_columns_.emplace(shared->number, column).second) return;
      // It is the copy that for_each_source() has made for this plan alone.
      follow(*std::const_pointer_cast<Plan>(shared->plan), {column});
    }
  }

  const ExprVisitor& visit_;
  bool follows_choices_;
  std::set<uint32_t> parameters_;
  std::set<std::pair<uint32_t, uint32_t>> shared_columns_;
  std::map<uint32_t, Source*> recursions_;
};

}  // namespace

void for_each_origin(Plan& plan, const Columns& columns, const ExprVisitor& visit) {
  for_each_source(plan, [](Plan& /*each*/) {});
  Tracer(visit, false).follow(plan, columns);
}

void for_each_influence(Plan& plan, const Columns& columns, const ExprVisitor& visit) {
  for_each_source(plan, [](Plan& /*each*/) {});
  Tracer(visit, true).follow(plan, columns);
}

}  // namespace millrace::query
