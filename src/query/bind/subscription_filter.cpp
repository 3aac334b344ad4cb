#include "query/bind/subscription_filter.h"

#include "expr/rewrite.h"
#include "query/bind/binder.h"
#include "query/exec/streams/subscription_source.h"
#include "window/definition/plan.h"

namespace millrace::query {
namespace {

// Each level of subquery can double an expression.
constexpr size_t kNodesMax = 10'000;

// What is known of a column, somewhere in the plan.
struct Origin {
  std::optional<Expr> value;  // Over the subscription's columns, if it follows from those.
  // A condition on it that the subscription's filter does not take could hide that a row has gone.
  bool varies = false;
  bool is_of_rows = false;  // It follows from the view's columns or the window's edges.
};

bool reads_reference_table(Plan& plan) {
  bool reads = false;
  for_each_source(plan, [&](const Plan& each) {
    const auto* source = std::get_if<Opaque>(&each.source);
    reads |= source != nullptr && source->reference_table;
  });
  return reads;
}

// As LIMIT ALL and OFFSET 0 do.
bool keeps_all_rows(const Op& op) {
  const auto* limit = std::get_if<Limit>(&op);
  return limit != nullptr && !limit->ends() &&
         (limit->offset.is_null() || (limit->offset.is_constant() && limit->offset.as<int64_t>() == 0));
}

// Such an operator needs the end of a LIMIT. Its rows are a table, and no longer messages.
bool gathers(const Op& op) {
  return std::holds_alternative<Aggregate>(op) || std::holds_alternative<Sort>(op) ||
         std::holds_alternative<Window>(op);
}

bool joins_records(const Op& op) {
  const auto* join = std::get_if<Join>(&op);
  return join != nullptr && !tables_read(*join->right).empty();
}

bool may_drop_rows(const Op& op) {
  if (const auto* join = std::get_if<Join>(&op)) return !join->keeps_unmatched_left();
  if (const auto* unnest = std::get_if<Unnest>(&op)) return !unnest->keeps_empty;
  return std::holds_alternative<Filter>(op);
}

Error hidden_removal() {
  return {sqlstate::kUnsupported,
          "subscribe() could not tell of a row that stops passing this condition, which combines the view's "
          "aggregates with other values; use emit => 'final', or put the condition in a view"};
}

Error hidden_notice() {
  return {
      sqlstate::kUnsupported,
      "subscribe() could not tell of a row that stops passing this condition, which tests its columns behind "
      "LIMIT, OFFSET, DISTINCT or UNION; put the condition next to subscribe()"};
}

// Whether the rows of the subscription in a plan become a table once a LIMIT has ended them. Finals also do
// where they go into another query, or meet records.
bool becomes_table(Plan& plan, const SubscriptionSource& source, bool is_outermost) {
  return std::ranges::any_of(plan.ops, gathers) ||
         (source.request.emit == window::Emit::kFinal &&
          (!is_outermost || std::ranges::any_of(plan.ops, joins_records)));
}

bool takes_rows_back(Plan& plan, bool is_outermost) {
  if (std::ranges::any_of(plan.ops, gathers)) return false;
  if (const auto* append = std::get_if<Append>(&plan.source)) {
    is_outermost &= std::ranges::none_of(plan.ops, joins_records);
    return std::ranges::any_of(append->inputs,
                               [&](const Subplan& input) { return takes_rows_back(*input, is_outermost); });
  }
  const SubscriptionSource* source = SubscriptionSource::of(plan);
  return source != nullptr && !becomes_table(plan, *source, is_outermost);
}

class Conditions {
 public:
  Conditions(Plan& plan, SubscriptionSource& source)
      : source_(source), view_(window::parse_plan(source.view().plan)) {
    const auto is_aggregate = [&](uint32_t column) {
      return column >= window::ViewPlan::kFirstKey + view_.keys.size();
    };
    for (uint32_t i = 0; i < plan.source_columns.size(); ++i) {
      columns_.push_back(
          {expr::column(i, plan.source_columns[i].type),
           is_of_view(i) && std::ranges::any_of(expr::columns_used(view_.outputs[i]), is_aggregate),
           is_of_view(i) || is_edge(i)});
    }
    // A subquery that reads a reference table is run again whenever that changes.
    if (std::ranges::none_of(plan.scalars,
                             [](Plan::Scalar& scalar) { return reads_reference_table(*scalar.plan); })) {
      for (const Plan::Scalar& scalar : plan.scalars) fixed_parameters_.insert(scalar.parameter);
    }
  }

  // Takes what it can from `op`, which adds columns up to `width`.
  void take_from(Op& op, size_t width) {
    if (auto* project = std::get_if<Project>(&op)) {
      std::vector<Origin> made;
      made.reserve(project->values.size());
      for (const Expr& value : project->values)
        made.push_back({inlined(value), uses(value, &Origin::varies), uses(value, &Origin::is_of_rows)});
      columns_ = std::move(made);
      return;
    }
    // Which rows these keep depends on those before, so no later condition may be tested ahead of them.
    // Nor do notices come past it, so even a condition on a key would hide a window that has lost its rows.
    if (std::holds_alternative<Limit>(op) || std::holds_alternative<Distinct>(op)) {
      for (Origin& column : columns_) {
        column.value.reset();
        column.varies |= column.is_of_rows;
      }
      is_past_notices_ = true;
      return;
    }
    bool drops_rows = may_drop_rows(op) || std::holds_alternative<Hop>(op);
    if (auto* filter = std::get_if<Filter>(&op)) {
      drops_rows = take_terms(filter->condition);
    } else if (auto* join = std::get_if<Join>(&op); join && drops_rows) {
      take_terms(join->condition);
    }
    Origin added;
    for_each_expr(op, [&](const Expr& value) {
      added.varies |= uses(value, &Origin::varies);
      added.is_of_rows |= uses(value, &Origin::is_of_rows);
    });
    if (drops_rows && added.varies && is_past_notices_) throw hidden_notice();
    if (drops_rows && added.varies && source_.request.emit != window::Emit::kFinal) throw hidden_removal();
    source_.drops_rows |= drops_rows;
    columns_.resize(width, added);
  }

  std::vector<Expr> on_rows;
  std::vector<Expr> on_messages;

 private:
  bool is_of_view(uint32_t column) const { return column < view_.outputs.size(); }

  bool is_edge(uint32_t column) const {
    if (is_of_view(column)) return is_window_edge(view_.outputs[column]);
    return column == source_.place_of(MessageColumn::kStart) ||
           column == source_.place_of(MessageColumn::kEnd);
  }

  bool is_on_view(const Expr& term) const { return uses_only(term, 0, view_.outputs.size()); }

  bool uses(const Expr& value, bool Origin::* trait) const {
    return std::ranges::any_of(expr::columns_used(value), [&](uint32_t column) {
      return column < columns_.size() && columns_[column].*trait;
    });
  }

  // Over the subscription's columns, if it follows from those.
  std::optional<Expr> inlined(const Expr& value) const {
    bool follows = true;
    size_t added = 0;
    expr::for_each_node(value, [&](const Expr& node) {
      if (node.kind == Expr::Kind::kParameter)
        follows &= node.index < kParametersMax || fixed_parameters_.contains(node.index);
      if (!node.is_column()) return;
      follows &= node.index < columns_.size() && columns_[node.index].value;
      if (follows) added += node_count(*columns_[node.index].value) - 1;
    });
    if (!follows || added > kNodesMax) return std::nullopt;
    return expr::rewrite(value, [&](const Expr& node) {
      return node.is_column() ? columns_[node.index].value : std::nullopt;
    });
  }

  // Returns whether a term on rows is left in `condition`.
  bool take_terms(Expr& condition) {
    const uint32_t cursor = source_.place_of(MessageColumn::kCursor);
    std::vector<Expr> left;
    bool is_on_rows = false;
    for (Expr& term : expr::conjuncts(condition)) {
      const std::optional<Expr> value = inlined(term);
      const std::set<uint32_t> used = value ? expr::columns_used(*value) : std::set<uint32_t>();
      const bool is_on_message = value && std::ranges::all_of(used, [&](uint32_t column) {
                                   return !is_of_view(column) || is_edge(column);
                                 });
      // A join moves the cursor to another row, so a term on that stays where it is.
      if (is_on_message && !used.contains(cursor)) {
        take_message_term(*value, used);
      } else if (is_on_message || !value || !take_row_term(*value)) {
        is_on_rows |= !is_on_message;
        left.push_back(std::move(term));
      }
    }
    condition = expr::conjunction(std::move(left));
    return is_on_rows;
  }

  // A changed period may hold windows that pass, whatever its own edges are.
  void take_message_term(const Expr& term, const std::set<uint32_t>& used) {
    const Expr status = expr::column(source_.place_of(MessageColumn::kStatus), expr::kText);
    const bool is_on_edges =
        !used.empty() && std::ranges::all_of(used, [&](uint32_t column) { return is_edge(column); });
    on_messages.push_back(
        is_on_edges ? expr::call("or", {expr::call("=", {status, expr::text("changed")}), term}) : term);
  }

  bool take_row_term(const Expr& term) {
    if (is_on_view(term)) {
      source_.request.gives_empty_finals = false;
      on_rows.push_back(term);
      return true;
    }
    // `OR cursor IS NOT NULL` asks to hear of each window, even if none of its rows passes.
    if (!term.is_call("or")) return false;
    std::vector<Expr> others = term.args;
    std::erase(others, expr::call("is not null",
                                  {expr::column(source_.place_of(MessageColumn::kCursor), expr::kText)}));
    if (!std::ranges::all_of(others, [&](const Expr& other) { return is_on_view(other); })) return false;
    on_rows.push_back(others.size() == 1 ? others[0] : expr::call("or", std::move(others)));
    return true;
  }

  SubscriptionSource& source_;
  window::ViewPlan view_;
  std::vector<Origin> columns_;
  std::set<uint32_t> fixed_parameters_;
  bool is_past_notices_ = false;
};

}  // namespace

void filter_subscription(Plan& plan, bool is_outermost) {
  SubscriptionSource& source = *SubscriptionSource::of(plan);
  Conditions conditions(plan, source);
  std::vector<Type> types = types_of(plan.source_columns);
  std::erase_if(plan.ops, keeps_all_rows);
  const bool is_table = becomes_table(plan, source, is_outermost);
  for (Op& op : plan.ops) {
    if (is_table && std::holds_alternative<Limit>(op) && std::get<Limit>(op).ends()) break;
    types = types_after(op, std::move(types));
    conditions.take_from(op, types.size());
  }
  if (!conditions.on_rows.empty()) {
    const Expr filter = expr::conjunction(std::move(conditions.on_rows));
    add_subscribers_filter(source.request.filters, source.view().id, filter);
    std::vector<std::string> names;
    for (const Field& field : source.view().columns) names.push_back(field.name);
    std::get<Opaque>(plan.source).label += " where " + expr::to_sql(filter, names);
  }
  if (conditions.on_messages.empty()) return;
  source.message_filter = expr::conjunction(std::move(conditions.on_messages));
  plan.ops.insert(plan.ops.begin(), Filter{source.message_filter});
}

void check_filters_over_union(Plan& plan, bool is_outermost) {
  if (std::ranges::any_of(plan.ops, may_drop_rows) && takes_rows_back(plan, is_outermost))
    throw hidden_notice();
}

}  // namespace millrace::query
