#include "query/plan/origins.h"

namespace millrace::query {
namespace {

using Columns = std::set<uint32_t>;

class Tracer {
 public:
  explicit Tracer(const ExprVisitor& visit) : visit_(visit) {}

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

 private:
  void follow(Expr& value, Columns& used) {
    visit_(value);
    note_inputs(value, used);
  }

  void note_inputs(const Expr& value, Columns& used) {
    if (value.type == expr::kBoolean) return;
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
    } else if (const auto* append = std::get_if<Append>(&source)) {
      for (const Subplan& input : append->inputs) follow(*input, {column});
    } else if (const auto* shared = std::get_if<Shared>(&source)) {
      if (!shared_columns_.emplace(shared->number, column).second) return;
      // It is the copy that for_each_source() has made for this plan alone.
      follow(*std::const_pointer_cast<Plan>(shared->plan), {column});
    }
  }

  const ExprVisitor& visit_;
  std::set<uint32_t> parameters_;
  std::set<std::pair<uint32_t, uint32_t>> shared_columns_;
};

}  // namespace

void for_each_origin(Plan& plan, const Columns& columns, const ExprVisitor& visit) {
  for_each_source(plan, [](Plan& /*each*/) {});
  Tracer(visit).follow(plan, columns);
}

}  // namespace millrace::query
