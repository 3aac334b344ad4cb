// A standing query is bound like any other, and then must have one shape: windows over a table, a filter, an
// aggregate, a filter and a projection.
#include "expr/rewrite.h"
#include "query/bind/level.h"
#include "query/errors.h"

namespace millrace::query {
namespace {

using window::ViewPlan;

void refuse_other_clauses(const Plan& plan) {
  refuse_if(!plan.scalars.empty(), "a subquery in a materialized view");
  for (const Op& op : plan.ops) {
    refuse_if(std::holds_alternative<Join>(op), "a join or subquery in a materialized view");
    refuse_if(std::holds_alternative<Window>(op), "a window function in a materialized view");
    refuse_if(std::holds_alternative<Distinct>(op), "SELECT DISTINCT in a materialized view");
    refuse_if(std::holds_alternative<Sort>(op) || std::holds_alternative<Limit>(op),
              "ORDER BY or LIMIT in a materialized view");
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

ViewPlan as_view(const Plan& plan) {
  refuse_other_clauses(plan);
  std::span<const Op> ops = plan.ops;
  const auto* scan = std::get_if<TableScan>(&plan.source);
  const Hop* hop = take<Hop>(ops);
  refuse_if(!scan || scan->aside || !hop,
            "a materialized view that is not directly over HOP or TUMBLE of a stream table");
  refuse_if(hop->time.index != scan->table->event_time,
            "a materialized view over a time other than the event time");
  ViewPlan view{.window = hop->spec, .table_columns = static_cast<uint32_t>(scan->columns.size())};
  if (const auto* where = take<Filter>(ops)) view.filter = where->condition;

  const auto* aggregate = take<Aggregate>(ops);
  refuse_if(!aggregate, "a materialized view without GROUP BY window_start or window_end");
  const std::vector<uint32_t> places = take_grouping(*aggregate, view);
  const auto over_groups = [&](const Expr& value) {
    return expr::remap_columns(value, [&](uint32_t index) { return places[index]; });
  };
  if (const auto* having = take<Filter>(ops)) view.having = over_groups(having->condition);
  refuse_if(ops.size() != 1, "a subquery in a materialized view");
  for (const Expr& value : take<Project>(ops)->values) view.outputs.push_back(over_groups(value));
  return view;
}

}  // namespace

catalog::ViewDef bind_view(Binder& binder, const Node& select, Nodes column_names,
                           std::optional<Duration> revise_every) {
  binder.environment.context.now.reset();
  binder.environment.parameters.emplace();
  Query query = bind_query(binder, select);
  rename_columns(query.names, column_names);
  std::set<std::string> names{"window_status"};
  for (const std::string& name : query.names) {
    if (!names.insert(name).second)
      throw Error(code::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
  ViewPlan plan = as_view(query.plan);
  plan.revise_every = revise_every;
  window::check(plan);
  return {.table = std::get<TableScan>(query.plan.source).table->id,
          .columns = query.columns(),
          .plan = to_bytes(plan)};
}

}  // namespace millrace::query
