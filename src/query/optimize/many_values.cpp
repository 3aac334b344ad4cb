// Turns a correlated subquery into a join with the outer values that it is wanted for.
//
// They are joined in at its first correlated condition. From there on each row carries them and their number,
// in front of its own columns, and every operator that gathers rows does so for each number apart.
#include "column/kernels.h"
#include "expr/key_words.h"
#include "expr/resolve.h"
#include "expr/rewrite.h"
#include "query/optimize/optimize.h"
#include "query/parse/errors.h"
#include "query/parse/overloaded.h"
#include "query/plan/implied_equalities.h"

namespace millrace::query {
namespace {

// Whether values that are equal are also the same.
bool is_plain(Type type) { return !expr::is_spelled(type) && !expr::is_float(type); }

Expr bigint(uint64_t value) {
  return expr::constant(expr::kBigint, static_cast<int64_t>(std::min<uint64_t>(value, INT64_MAX)));
}

class Rewriter {
 public:
  Rewriter(const Join& join, const Plan& outer, const Batch& known)
      : join_(join), outer_(outer), known_(known), front_(outer.width()) {}

  // The result has the columns of `outer_` first.
  std::optional<Plan> rewrite(const Plan& subquery) && {
    Plan start(subquery.source, subquery.source_columns);
    start.scalars = subquery.scalars;
    for (const Plan::Scalar& scalar : start.scalars) {
      if (is_correlated(join_, *scalar.plan)) return std::nullopt;
    }
    std::span<const Op> ops = subquery.ops;
    if (!(is_correlated(join_, start) ? start_with_union(std::move(start))
                                      : start_at_filter(std::move(start), ops)))
      return std::nullopt;
    for (const Op& written : ops) {
      if (needs_outer_constant(written)) return std::nullopt;
      Op op = written;
      for_each_expr(op, [this](Expr& value) { value = with_values(shift_columns(value, front_), 0); });
      if (!std::visit([this](auto& held) { return add(std::move(held)); }, op)) return std::nullopt;
    }
    return std::move(plan_);
  }

 private:
  Expr number() const { return outer_.column(front_ - 1); }

  bool is_correlated_op(const Op& op) const {
    Plan alone(Values(), {});
    alone.ops = {op};
    return is_correlated(join_, alone);
  }

  // Whether an outer value may stand where a column cannot: as a fraction, a separator or a frame's offset.
  bool needs_outer_constant(const Op& op) const {
    const auto* aggregate = std::get_if<Aggregate>(&op);
    if (!aggregate)
      return (std::holds_alternative<Window>(op) || std::holds_alternative<Hop>(op)) && is_correlated_op(op);
    return std::ranges::any_of(aggregate->states, [this](const expr::State& state) {
      using enum expr::State::Kind;
      return (state.distinct || state.kind >= kPercentileCont) && state.inputs.size() > 1 &&
             is_correlated(join_, state.inputs[1]);
    });
  }

  // For where the outer values' columns start at `first`.
  Expr with_values(Expr value, uint32_t first) const {
    for (uint32_t i = 0; i < join_.correlations.size(); ++i)
      value = substitute(value, join_.correlations[i].parameter, expr::column(first + i, outer_.types[i]));
    return value;
  }

  bool start_with_union(Plan start) {
    const auto* append = std::get_if<Append>(&start.source);
    if (!append) return false;
    for (const Subplan& input : append->inputs) {
      std::optional<Plan> rewritten = Rewriter(join_, outer_, known_).rewrite(*input);
      if (!rewritten) return false;
      *input = std::move(*rewritten);
    }
    start.source_columns.insert(start.source_columns.begin(), outer_.source_columns.begin(),
                                outer_.source_columns.end());
    start.types = types_of(start.source_columns);
    plan_ = std::move(start);
    keys_ = {number()};
    return true;
  }

  bool start_at_filter(Plan start, std::span<const Op>& ops) {
    for (; !ops.empty() && !is_correlated_op(ops.front()); ops = ops.subspan(1)) start.add(ops.front());
    const auto* filter = ops.empty() ? nullptr : std::get_if<Filter>(&ops.front());
    if (!filter) return false;
    ops = ops.subspan(1);
    const std::vector<Expr> terms = expr::conjuncts(filter->condition);
    if (!choose_keys(terms)) return false;

    const uint32_t width = start.width();
    std::vector<Expr> implied;
    for (const Expr& term : terms) add_implied_bounds(term, implied);
    if (!implied.empty()) start.add(Filter{expr::conjunction(std::move(implied))});
    start.add(Join{.right = outer_, .right_types = outer_.types});
    start.add(Filter{with_values(filter->condition, width), filter->is_barrier});
    std::vector<Expr> columns = start.columns();
    std::ranges::rotate(columns, columns.begin() + width);
    start.add(Project{std::move(columns)});
    plan_ = std::move(start);
    return true;
  }

  // Gathering by the columns that are compared lets that happen inside a table's partitions. The number is
  // needed only if they leave it open. False if nothing is compared for equality.
  bool choose_keys(std::span<const Expr> terms) {
    bool has_equality = false;
    std::set<uint32_t> settled;
    for (const Expr& term : terms) {
      const auto sides = is_correlated(join_, term) ? as_equality(join_, term) : std::nullopt;
      has_equality |= std::ranges::any_of(implied_equalities(term), [this](const Expr& equality) {
        return is_correlated(join_, equality) && as_equality(join_, equality);
      });
      if (!sides || !sides->first.is_column() || !is_plain(sides->first.type)) continue;
      keys_.push_back(shift_columns(sides->first, front_));
      const Expr& outer = sides->second;
      const bool is_widened =
          outer.is_call("cast") && expr::is_fixed(outer.type) && expr::widens(outer.args[0].type, outer.type);
      if (const Expr& bare = is_widened ? outer.args[0] : outer; bare.kind == Expr::Kind::kParameter)
        settled.insert(bare.index);
    }
    if (settled.size() < join_.correlations.size()) keys_.push_back(number());
    return has_equality;
  }

  // A column that must be above some outer value is above the least of them, which lets a scan skip rows.
  void add_implied_bounds(const Expr& term, std::vector<Expr>& implied) const {
    const expr::Comparison* comparison = expr::find_comparison(term.function);
    if (!comparison || term.is_call("<>") || known_.rows == 0 || !is_correlated(join_, term)) return;
    const size_t side = term.args[0].is_column() ? 0 : 1;
    const Expr& column = term.args[side];
    const Expr& limit = term.args[1 - side];
    if (!column.is_column() || !is_plain(column.type) || !expr::columns_used(limit).empty()) return;
    Column limits;
    try {
      limits = expr::Evaluator(with_values(limit, 0)).evaluate(known_);
    } catch (const Error&) {
      return;  // It has a scalar subquery, or fails for some value that may be guarded.
    }
    const std::string_view relation = side == 0 ? comparison->name : comparison->swapped;
    for (const int sign : {-1, 1}) {
      if (relation.starts_with(sign < 0 ? '<' : '>')) continue;
      std::optional<size_t> furthest;
      for (size_t row = 0; row < known_.rows; ++row) {
        if (!limits.is_null(row) && (!furthest || compare_values(limits, row, limits, *furthest) * sign > 0))
          furthest = row;
      }
      if (furthest)
        implied.push_back(expr::call(sign < 0 ? ">=" : "<=", {column, expr::constant(limits, *furthest)}));
    }
  }

  bool has_recursion() {
    bool found = false;
    Plan copy = *plan_;
    for_each_source(copy, [&](const Plan& each) { found |= std::holds_alternative<Recursion>(each.source); });
    return found;
  }

  std::vector<Expr> with_keys(std::span<const Expr> own) const {
    std::vector<Expr> all = keys_;
    all.insert(all.end(), own.begin(), own.end());
    return all;
  }

  Sort sort_by_keys(std::span<const Order> order, uint32_t distinct_keys) const {
    Sort sort{.distinct_keys = distinct_keys};
    for (const Expr& key : keys_) sort.keys.push_back({key});
    sort.keys.insert(sort.keys.end(), order.begin(), order.end());
    return sort;
  }

  // Each of these takes an operator whose columns have been renumbered. False if it cannot be rewritten.
  bool add(Filter filter) {
    plan_->add(std::move(filter));
    return true;
  }

  bool add(Hop hop) { return add_repeating(std::move(hop)); }
  bool add(Unnest unnest) { return add_repeating(std::move(unnest)); }
  bool add(Lookup lookup) { return !is_correlated(join_, *lookup.table) && add_repeating(std::move(lookup)); }

  bool add_repeating(Op op) {
    plan_->add(std::move(op));
    rows_max_ = UINT64_MAX;
    return true;
  }

  bool add(Join join) {
    if (join.keeps_unmatched_right()) return false;
    if (is_correlated(join_, *join.right)) {
      if (join.kind == Join::Kind::kIn) return false;
      join.timing = Join::Timing::kOnDemand;
      for (uint32_t i = 0; i < join_.correlations.size(); ++i)
        join.correlations.push_back({join_.correlations[i].parameter, outer_.column(i)});
    }
    return add_repeating(std::move(join));
  }

  bool add(Project project) {
    const std::vector<Expr> front = outer_.columns();
    project.values.insert(project.values.begin(), front.begin(), front.end());
    plan_->add(std::move(project));
    keys_ = {number()};
    return true;
  }

  bool add(const Distinct& distinct) {
    plan_->add(Distinct{with_keys(distinct.keys)});
    return true;
  }

  bool add(Window window) {
    window.partition = with_keys(window.partition);
    plan_->add(std::move(window));
    return true;
  }

  bool add(const Sort& sort) {
    plan_->add(sort_by_keys(sort.keys, sort.distinct_keys == 0 ? 0 : keys_.size() + sort.distinct_keys));
    is_sorted_ = true;
    return true;
  }

  // The groups are joined with the outer values again. Without keys, each of those gets a row.
  bool add(const Aggregate& aggregate) {
    if (keys_.back() != number()) keys_.push_back(number());
    const auto first_own = static_cast<uint32_t>(keys_.size());
    plan_->add(Aggregate{with_keys(aggregate.keys), aggregate.states});
    const uint32_t width = plan_->width();
    const bool has_one_row = aggregate.keys.empty();
    plan_->add(Join{.kind = has_one_row ? Join::Kind::kRight : Join::Kind::kInner,
                    .right = outer_,
                    .right_types = outer_.types,
                    .left_keys = {plan_->column(first_own - 1)},
                    .right_keys = {shift_columns(number(), width)}});
    Project project;
    for (uint32_t i = width; i < plan_->width(); ++i) project.values.push_back(plan_->column(i));
    for (uint32_t i = first_own; i < width; ++i) {
      Expr value = plan_->column(i);
      if (has_one_row)
        value = expr::assign(expr::call("coalesce", {value, empty_state(aggregate.states[i - first_own])}),
                             value.type);
      project.values.push_back(std::move(value));
    }
    plan_->add(std::move(project));
    keys_ = {number()};
    rows_max_ = has_one_row ? 1 : UINT64_MAX;
    is_sorted_ = false;
    return true;
  }

  bool add(const Limit& limit) {
    const auto is_count = [](const Expr& value) {
      return value.is_null() || (value.is_constant() && value.as<int64_t>() >= 0);
    };
    if (!is_count(limit.count) || !is_count(limit.offset)) return false;
    const uint64_t offset = row_offset(limit);
    const uint64_t count = row_count(limit).value_or(UINT64_MAX);
    if (offset == 0 && count >= rows_max_) return true;
    std::vector<Order> order;
    if (const auto* sort = plan_->ops.empty() ? nullptr : std::get_if<Sort>(&plan_->ops.back())) {
      order.assign(sort->keys.begin() + std::ssize(keys_), sort->keys.end());
      if (sort->distinct_keys == 0) plan_->ops.pop_back();
    } else if (is_sorted_) {
      return false;
    }
    rows_max_ = std::min(rows_max_, count);
    // The limit may be all that ends a recursion.
    const bool must_stop = order.empty() && limit.ends() && has_recursion();
    if (offset == 0 && count == 1) {
      plan_->add(order.empty() ? Op(Distinct{keys_}) : Op(sort_by_keys(order, keys_.size())));
      if (must_stop) plan_->add(Limit{bigint(known_.rows)});
      return true;
    }
    if (must_stop) return false;
    Project same{plan_->columns()};
    plan_->add(Window{keys_, std::move(order), {{"row_number", expr::kBigint}}});
    const Expr place = plan_->column(plan_->width() - 1);
    plan_->add(Filter{
        expr::conjunction({expr::call(">", {place, bigint(offset)}),
                           expr::call("<=", {place, bigint(limit.ends() ? offset + count : count)})})});
    plan_->add(std::move(same));
    return true;
  }

  const Join& join_;
  const Plan& outer_;
  const Batch& known_;
  uint32_t front_;
  std::optional<Plan> plan_;
  std::vector<Expr> keys_;          // Two rows agree in these exactly if they have the same number.
  uint64_t rows_max_ = UINT64_MAX;  // For one number.
  bool is_sorted_ = false;
};

}  // namespace

std::optional<Plan> for_many_values(const Join& join, const Plan& outer, const Batch& known) {
  // The earlier the equality comes the better, unless that takes it into the other side of a join.
  Plan pushed = *join.right;
  push_down_filters(pushed);
  std::optional<Plan> plan = Rewriter(join, outer, known).rewrite(pushed);
  if (!plan) plan = Rewriter(join, outer, known).rewrite(*join.right);
  if (!plan) return std::nullopt;
  std::vector<Expr> columns = plan->columns();
  columns.push_back(columns[outer.width() - 1]);
  columns.erase(columns.begin(), columns.begin() + outer.width());
  plan->add(Project{std::move(columns)});
  return plan;
}

}  // namespace millrace::query
