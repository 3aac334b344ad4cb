// A standing query is bound like any other, and then must have one shape: windows over a table, a filter, an
// aggregate, and then filters, projections and at most one ranking.
#include "window/definition/view.h"
#include "expr/rewrite.h"
#include "query/bind/level.h"
#include "query/bind/row_views.h"
#include "query/bind/stacked_windows.h"
#include "query/bind/view_advice.h"
#include "query/bind/view_joins.h"
#include "query/parse/errors.h"
#include "window/definition/attribute.h"

namespace millrace::query {
namespace {

using window::Top;
using window::ViewPlan;

void refuse_other_clauses(const Plan& plan) {
  refuse_if(!plan.scalars.empty(), "a subquery in a materialized view");
  for (const Op& op : plan.ops) {
    refuse_if(std::holds_alternative<Join>(op),
              "a subquery, or a join without AS_OF, in a materialized view");
    refuse_if(std::holds_alternative<Distinct>(op), "SELECT DISTINCT in a materialized view");
  }
}

// Takes the next operator if it is a T.
template <class T>
const T* take(std::span<const Op>& ops) {
  const T* op = ops.empty() ? nullptr : std::get_if<T>(&ops.front());
  if (op) ops = ops.subspan(1);
  return op;
}

// Sets the view's keys and states. Returns where each column of the aggregate is among the view's.
std::vector<uint32_t> take_grouping(const Aggregate& aggregate, ViewPlan& view) {
  std::vector<uint32_t> places;
  for (const Expr& key : aggregate.keys) {
    if (key.is_column() && key.index >= view.table_columns) {
      places.push_back(key.index - view.table_columns);
    } else {
      places.push_back(ViewPlan::kFirstKey + view.keys.size());
      view.keys.push_back(key);
    }
  }
  refuse_if(view.keys.size() == aggregate.keys.size(),
            "a materialized view without GROUP BY window_start or window_end");
  view.states = aggregate.states;
  for (size_t i = 0; i < view.states.size(); ++i)
    places.push_back(ViewPlan::kFirstKey + view.keys.size() + i);
  return places;
}

bool is_edge(const Expr& value) { return value.is_column() && value.index < ViewPlan::kFirstKey; }

Expr both(const Expr& first, const Expr& second) {
  return first == expr::boolean(true) ? second : expr::conjunction({first, second});
}

// Folds the operators that follow the aggregate into a view's HAVING, top and outputs.
class AfterGrouping {
 public:
  AfterGrouping(Binder& binder, ViewPlan& view, const Aggregate& aggregate) : binder_(binder), view_(view) {
    const std::vector<Type> types = types_after(aggregate, {});
    for (const uint32_t place : take_grouping(aggregate, view))
      view.outputs.push_back(expr::column(place, types[view.outputs.size()]));
  }

  void operator()(const Project& project) {
    std::vector<Expr> outputs;
    outputs.reserve(project.values.size());
    for (const Expr& value : project.values) outputs.push_back(over_groups(value));
    view_.outputs = std::move(outputs);
  }

  void operator()(const Filter& filter) {
    const Expr condition = over_groups(filter.condition);
    if (view_.top) return filter_top(condition);
    view_.having = both(view_.having.value_or(expr::boolean(true)), condition);
  }

  void operator()(const Sort& sort) { begin_top(sort.keys); }

  void operator()(const Limit& limit) {
    if (!view_.top || view_.top->filter != Top().filter || has_ranks_) begin_top({});
    // Whoever writes this means the last few windows.
    refuse_if(view_.top->order.empty(),
              "a LIMIT, which counts within each window, without ORDER BY a key or an aggregate in a "
              "materialized view");
    const auto rank_is = [&](std::string_view relation, uint64_t number) {
      const auto bound = static_cast<int64_t>(std::min<uint64_t>(number, INT64_MAX));
      filter_top(expr::call(relation, {rank(), expr::constant(expr::kBigint, bound)}));
    };
    if (const std::optional<uint64_t> count = row_count(limit)) rank_is("<=", row_offset(limit) + *count);
    if (row_offset(limit) > 0) rank_is(">", row_offset(limit));
  }

  void operator()(const Window& window) {
    const std::string& name = window.calls.front().name;
    refuse_if(window.calls.size() > 1 || (name != "row_number" && name != "rank"),
              "a window function other than one row_number() or rank() in a materialized view");
    Top& top = begin_top(window.order);
    if (name == "rank") top.ties = Top::Ties::kShareRank;
    for (const Expr& key : window.partition) top.partition.push_back(over_groups(key));
    refuse_if(std::erase_if(top.partition, is_edge) == 0,
              "a ranking without PARTITION BY window_start or window_end in a materialized view");
    view_.outputs.push_back(rank());
    has_ranks_ = true;
  }

  void operator()(const auto& /*other*/) { unsupported("grouping twice in a materialized view"); }

  void finish() const {
    refuse_if(view_.top && view_.top->count == Top().count,
              has_ranks_ ? "a rank without a bound, as in WHERE rank <= 10, in a materialized view"
                         : "ORDER BY without LIMIT in a materialized view");
  }

 private:
  Expr over_groups(const Expr& value) {
    Expr inlined = expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
      if (!node.is_column()) return {};
      binder_.note_copy(node_count(view_.outputs[node.index]) - 1);
      return view_.outputs[node.index];
    });
    // What could not be read back is refused here, before the next operator builds on it.
    return from_bytes<Expr>(to_bytes(inlined));
  }

  Expr rank() const { return expr::column(view_.rank_column(), expr::kBigint); }

  Top& begin_top(std::span<const Order> order) {
    refuse_if(view_.top.has_value(), "ordering or ranking twice in a materialized view");
    Top& top = view_.top.emplace();
    for (const Order& key : order) {
      Expr value = over_groups(key.value);
      if (!uses_only(value, 0, ViewPlan::kFirstKey))
        top.order.push_back({std::move(value), key.descending, key.nulls_first});
    }
    return top;
  }

  void filter_top(const Expr& condition) {
    using enum expr::Bound::Relation;
    view_.top->filter = both(view_.top->filter, condition);
    for (const Expr& term : expr::conjuncts(condition)) {
      const std::optional<expr::Bound> bound = expr::as_bound(term);
      if (!bound || bound->column != view_.rank_column() || bound->relation == kGreater ||
          bound->relation == kGreaterOrEqual)
        continue;
      int64_t last = 0;
      for (const Expr& value : bound->values) last = std::max(last, value.as<int64_t>());
      view_.top->count = std::min<uint64_t>(view_.top->count, last);
    }
  }

  Binder& binder_;
  ViewPlan& view_;  // Its outputs are the columns of the operator before.
  bool has_ranks_ = false;
};

window::WindowSpec windows_of(const Source& source, const Hop* hop) {
  if (const auto* view = std::get_if<ViewScan>(&source); view && hop)
    return stacked_windows(*view->view, *hop);
  const auto* scan = std::get_if<TableScan>(&source);
  refuse_if(
      !scan || scan->aside || !hop,
      "a materialized view that is not directly over HOP or TUMBLE of a stream table or materialized view");
  refuse_if(scan->table->valid_from.has_value(),
            "a materialized view over a dimension, which has no watermark,");
  refuse_if(hop->time.index != scan->table->event_time,
            "a materialized view over a time other than the event time");
  return hop->spec;
}

// They change while a window's rows stay, and the new view has its own.
void refuse_labels_of_source(const ViewPlan& view, const catalog::ViewDef& source) {
  for_each_input(view, [&](const Expr& input) {
    for (const uint32_t column : expr::columns_used(input)) {
      refuse_if(column >= source.columns.size() && column < view.table_columns,
                "the window_status or missing_feeds of its source in a materialized view");
    }
  });
}

ViewPlan as_view(Binder& binder, const Plan& plan) {
  std::span<const Op> ops = plan.ops;
  const auto* scan = std::get_if<TableScan>(&plan.source);
  const auto is_hop = [](const Op& op) { return std::holds_alternative<Hop>(op); };
  if (scan && !scan->aside && !scan->table->valid_from && std::ranges::none_of(ops, is_hop))
    throw groups_without_windows(*binder.environment.whole_catalog(), plan.source);
  ViewPlan view{.window = windows_of(plan.source, take<Hop>(ops)),
                .table_columns = static_cast<uint32_t>(plan.source_columns.size())};
  if (const auto* where = take<Filter>(ops)) view.filter = where->condition;

  const auto* aggregate = take<Aggregate>(ops);
  refuse_if(!aggregate, "a materialized view without GROUP BY window_start or window_end");
  AfterGrouping rest(binder, view, *aggregate);
  for (const Op& op : ops) std::visit(rest, op);
  rest.finish();
  return view;
}

// Sets `def.time_column` too.
ViewPlan as_view_of_rows(const Plan& plan, catalog::ViewDef& def) {
  std::span<const Op> ops = plan.ops;
  const auto* source = std::get_if<ViewScan>(&plan.source);
  ViewPlan view{.window = source ? window::window_of(source->view->plan) : kRowWindows,
                .table_columns = static_cast<uint32_t>(plan.source_columns.size())};
  if (const auto* hop = take<Hop>(ops)) view.window = windows_of(plan.source, hop);
  if (const auto* where = take<Filter>(ops)) view.filter = where->condition;
  const auto* shown = take<Project>(ops);
  refuse_if(!shown || !ops.empty(), "a subquery in a materialized view over another");
  def.time_column = group_by_record(plan.source, shown->values, view);
  return view;
}

}  // namespace

catalog::ViewDef bind_view(Binder& binder, const Node& select, Nodes column_names,
                           const ViewOptions& options) {
  binder.defines_materialized_view = true;
  binder.environment.context.now.reset();
  binder.environment.parameters.emplace();
  Query query = bind_query(binder, select);
  rename_columns(query.names, column_names);
  const std::shared_ptr<const catalog::State> state = binder.environment.whole_catalog();
  refuse_unbounded_forms(*state, query.plan);
  refuse_other_clauses(query.plan);
  const bool is_of_rows = !has_aggregate(query.plan);
  if (is_of_rows) check_view_of_rows(*state, query.plan);
  std::set<std::string> names{"window_status"};
  for (const std::string& name : query.names) {
    if (!names.insert(name).second)
      throw Error(code::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
  const ViewJoins joins = lookups_to_attributes(binder, query.plan);
  catalog::ViewDef view{.columns = query.columns()};
  ViewPlan plan = is_of_rows ? as_view_of_rows(query.plan, view) : as_view(binder, query.plan);
  plan.revise_every = options.revise_every;
  plan.restate_within = options.restate_within;
  view.plan = to_bytes(plan);
  if (const auto* scan = std::get_if<ViewScan>(&query.plan.source)) {
    refuse_labels_of_source(plan, *scan->view);
    view.table = scan->view->table;
    view.dimensions = scan->view->dimensions;
    view.join_sides = scan->view->join_sides;
    view.reach = scan->view->reach;
    view.source = scan->view->id;
  } else {
    view.table = std::get<TableScan>(query.plan.source).table->id;
    view.dimensions = joins.dimensions;
    view.join_sides = joins.sides;
    for_each_input(plan,
                   [&](const Expr& input) { view.reach = std::max(view.reach, window::reach_of(input)); });
  }
  const partition::TableDef& table = *catalog::find(state->tables, view.table);
  return *window::compile(std::make_shared<catalog::ViewDef>(view), table)->def;
}

}  // namespace millrace::query
