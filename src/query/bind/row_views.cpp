#include "query/bind/row_views.h"

#include <fmt/ranges.h>

#include "base/finalized.h"
#include "catalog/model/rollups.h"
#include "expr/rewrite.h"
#include "expr/states/carried_strings.h"
#include "query/bind/stored_query.h"
#include "query/bind/view_advice.h"
#include "query/exec/streams/sources.h"
#include "query/parse/errors.h"
#include "query/plan/previous.h"
#include "query/plan/view_start.h"
#include "window/definition/attribute.h"
#include "window/definition/variants.h"

namespace millrace::query {
namespace {

using window::ViewPlan;

// The columns of a table, or of a view of its rows, that tell its records apart.
struct RecordKey {
  Schema columns;
  Rows key;
  uint32_t time = 0;
};

RecordKey key_of_records(const Source& source) {
  if (const auto* scan = std::get_if<TableScan>(&source))
    return {scan->table->schema, scan->table->key, scan->table->event_time};
  const catalog::ViewDef& view = *std::get<ViewScan>(source).view;
  const ViewPlan plan = window::parse_plan(view.plan);
  RecordKey records{.columns = view.columns, .time = view.time_column.value()};
  for (uint32_t key = 0; key < plan.keys.size(); ++key)
    records.key.push_back(window::output_of_key(plan, key).value());
  return records;
}

// Whether panes keep the value as it is. A field of a document is far smaller than the document.
bool is_carried(const Expr& value) {
  if (value.is_call("->") || value.is_call("->>"))
    return is_carried(value.args[0]) && value.args[1].is_constant() && !expr::can_fail(value);
  return value.is_column() || window::is_attribute(value);
}

// Whether the plan uses any of the source's columns from `first` on, which are the labels of a window.
bool uses_labels(Plan& plan, uint32_t first) {
  const auto end = static_cast<uint32_t>(plan.source_columns.size());
  bool uses = false;
  for (Op& op : plan.ops) {
    for_each_expr(op, [&](const Expr& value) {
      const std::set<uint32_t> used = expr::columns_used(value);
      uses |= used.lower_bound(first) != used.lower_bound(end);
    });
    if (makes_new_columns(op)) return uses;
  }
  return true;
}

// Whether a cutoff that passes a window during a scan can take its predecessors, or leave a part of it.
bool minds_cutoff(const catalog::ViewDef& view) {
  return window::window_of(view.plan) != kRowWindows || view.reach > 0us;
}

// Whether a scan of its table gives its rows, from its first whole window on.
bool is_in_table(const catalog::State& state, const catalog::ViewDef& view) {
  if (!view.is_of_rows() || view.source != 0 || catalog::saved_windows_of(state, view.id)) return false;
  // Such a scan fails if the cutoff moves, which under a retention it does all the time.
  return !minds_cutoff(view) || !catalog::find(state.tables, view.table)->options.retention;
}

// A view leaves out a window that retention has cut, or whose predecessors it may have taken. Only the
// table's clock knows of those, so the plan must wait for the returned subquery.
Plan::Scalar keep_to_whole_windows(Binder& binder, const catalog::Views::Ptr& view, ViewPlan& plan) {
  const uint32_t time = catalog::find(binder.environment.whole_catalog()->tables, view->table)->event_time;
  const Expr start = expr::parameter(binder.next_internal_parameter++, expr::kTimestamp);
  std::vector<Expr> terms = plan.filter ? expr::conjuncts(*plan.filter) : std::vector<Expr>();
  terms.insert(terms.begin(), expr::call(">=", {expr::column(time, expr::kTimestamp), start}));
  plan.filter = expr::conjunction(std::move(terms));
  const auto open = [view](Run& run) { return open_start_of_view(run, view); };
  const std::string label(minds_cutoff(*view) ? kCheckedViewStart : kViewStart);
  return {start.index, Plan(Opaque{label, open}, {{"start", start.type}})};
}

Plan rows_from_table(Binder& binder, const catalog::Views::Ptr& def) {
  const catalog::ViewDef& view = *def;
  ViewPlan plan = window::parse_plan(view.plan);
  Plan::Scalar start = keep_to_whole_windows(binder, def, plan);
  bool uses_edges = false;
  const auto note_edges = [&](uint32_t first) {
    return [&uses_edges, first](const Expr& value) {
      const std::set<uint32_t> used = expr::columns_used(value);
      uses_edges |= used.contains(first) || used.contains(first + 1);
    };
  };
  window::for_each_input(plan, note_edges(plan.table_columns));
  window::for_each_result(plan, note_edges(ViewPlan::kWindowStart));
  const uint32_t table_columns = plan.table_columns;
  Plan rows = filtered_input(binder, view, plan, uses_edges);
  rows.scalars.push_back(std::move(start));
  rows.add(Filter{expr::boolean(true), true});

  Project groups{{rows.column(table_columns), rows.column(table_columns + 1)}};
  groups.values.insert(groups.values.end(), plan.keys.begin(), plan.keys.end());
  for (const expr::State& state : plan.states) groups.values.push_back(state.inputs.front());
  rows.add(std::move(groups));
  Project shown{plan.outputs};
  shown.values.resize(view.columns.size());  // A plain view knows only those that it had.
  shown.values.insert(shown.values.end(), {expr::null(expr::kText), expr::null(expr::kText)});
  rows.add(std::move(shown));
  return rows;
}

}  // namespace

bool has_aggregate(const Plan& plan) {
  return std::ranges::any_of(plan.ops, [](const Op& op) { return std::holds_alternative<Aggregate>(op); });
}

void check_view_of_rows(const catalog::State& state, const Plan& plan) {
  refuse_until_finalized("a materialized view without GROUP BY");
  const auto* scan = std::get_if<TableScan>(&plan.source);
  const auto* view = std::get_if<ViewScan>(&plan.source);
  if (view && !view->view->is_of_rows()) throw rows_of_groups(state, *view->view);
  refuse_if(!view && (!scan || scan->aside),
            "a materialized view that is not directly over a stream table or materialized view");
  refuse_if(scan && scan->table->valid_from, "a materialized view over a dimension, which has no watermark,");
  for (const Op& op : plan.ops) {
    const auto* hop = std::get_if<Hop>(&op);
    refuse_if(hop && hop->spec.size != hop->spec.slide,
              "HOP without GROUP BY, where TUMBLE would show each record once, in a materialized view");
    if (std::holds_alternative<Sort>(op) || std::holds_alternative<Limit>(op) ||
        (std::holds_alternative<Window>(op) && !reach_of(op)))
      throw ordered_rows(state, plan.source);
  }
}

uint32_t group_by_record(const Source& source, std::span<const Expr> shown, ViewPlan& view) {
  const RecordKey records = key_of_records(source);
  std::vector<std::string> names;
  std::vector<std::string> missing;
  for (const uint32_t column : records.key) {
    view.keys.push_back(expr::column(column, records.columns[column].type));
    names.push_back(quote_name(records.columns[column].name));
    if (std::ranges::count(shown, view.keys.back()) == 0) missing.push_back(names.back());
  }
  if (!missing.empty()) {
    throw Error(sqlstate::kUnsupported,
                "a materialized view without GROUP BY must show the primary key of its table, ({}), which "
                "tells its rows apart; add {} to its select list",
                fmt::join(names, ", "), fmt::join(missing, ", "));
  }

  const auto over_group = [&](const Expr& value) -> std::optional<Expr> {
    if (!is_carried(value)) return std::nullopt;
    if (value.is_column() && value.index >= view.table_columns)
      return expr::column(value.index - view.table_columns, value.type);
    if (const auto key = std::ranges::find(view.keys, value); key != view.keys.end())
      return expr::column(ViewPlan::kFirstKey + (key - view.keys.begin()), value.type);
    const expr::State wanted = expr::carrying(value);
    const size_t place = std::ranges::find(view.states, wanted) - view.states.begin();
    if (place == view.states.size()) view.states.push_back(wanted);
    return expr::column(ViewPlan::kFirstKey + view.keys.size() + place, value.type);
  };
  for (const Expr& value : shown) view.outputs.push_back(expr::rewrite(value, over_group));
  return std::ranges::find(shown, expr::column(records.time, expr::kTimestamp)) - shown.begin();
}

void read_rows_directly(Binder& binder, Plan& plan) {
  const Environment& environment = binder.environment;
  // That may read each table only once, but each of its views too.
  if (environment.settings.show("transaction_isolation") == "repeatable read") return;
  for_each_source(plan, [&](Plan& each) {
    const auto* scan = std::get_if<ViewScan>(&each.source);
    if (!scan) return;
    const catalog::Views::Ptr view = scan->view;
    const std::shared_ptr<const catalog::State> state = environment.whole_catalog();
    if (!is_in_table(*state, *view) || uses_labels(each, view->columns.size())) return;
    const auto may_read = [&](uint32_t id) { return catalog::may_read_all(*state, environment.user, id); };
    binder.hides_rows |= !may_read(view->table) || !std::ranges::all_of(view->dimensions, may_read);
    Plan rows = rows_from_table(binder, view);
    std::ranges::move(each.ops, std::back_inserter(rows.ops));
    each.source = std::move(rows.source);
    each.source_columns = std::move(rows.source_columns);
    each.ops = std::move(rows.ops);
    std::ranges::move(rows.scalars, std::back_inserter(each.scalars));
  });
}

}  // namespace millrace::query
