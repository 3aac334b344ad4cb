#include "query/bind/stored_query.h"

#include "base/handle.h"
#include "query/bind/former_columns.h"
#include "query/bind/level.h"
#include "query/bind/names.h"
#include "query/bind/stacked_windows.h"
#include "query/bind/view_joins.h"
#include "query/exec/core/stage.h"
#include "query/parse/errors.h"

namespace millrace::query {
namespace {

using catalog::PlainView;
using window::ViewPlan;

// It is parsed whenever it is read.
constexpr size_t kViewBytesMax = size_t{256} << 10;
constexpr size_t kDepthPerView = 4;

uint32_t width_of(const catalog::State& state, uint32_t id) {
  if (const auto table = catalog::find(state.tables, id)) return table->schema.size();
  if (const auto table = catalog::find(state.reference_tables, id)) return table->columns.size();
  if (const auto view = catalog::find(state.plain_views, id)) return view->columns.size();
  if (const auto view = catalog::find(state.views, id)) return view->columns.size();
  return 0;
}

// Puts `source` into `known`, if it is among `defs`, with the columns that it had.
template <class Def>
void add_source(const PlainView::Source& source, const auto& defs, Schema Def::* columns, auto& known) {
  std::shared_ptr<const Def> def = catalog::find(defs, source.id);
  if (!def) return;
  const std::vector<std::string>& names = source.column_names;
  if (((*def).*columns).size() > source.columns ||
      (!names.empty() && !std::ranges::equal((*def).*columns, names, {}, &Field::name))) {
    const auto narrowed = std::make_shared<Def>(*def);
    ((*narrowed).*columns).resize(source.columns);
    for (size_t i = 0; i < names.size(); ++i) ((*narrowed).*columns).at(i).name = names[i];
    def = narrowed;
  }
  if constexpr (std::is_same_v<Def, catalog::ViewDef>) {
    known.put(source.name, def);
  } else {
    known[source.name] = def;
  }
}

// Binds a stored query under another environment, which leaves no trace in the statement's.
Query bind_within(Binder& binder, Environment inner, const Statement& create, const Node& query) {
  binder.note_copy(create.text().size());
  const size_t depth =
      std::exchange(binder.depth_in_views, binder.depth_in_views + create.depth() + kDepthPerView);
  if (binder.depth_in_views > Statement::kDepthMax)
    throw Error(code::kTooComplex, "views are nested more than {} levels of SQL deep", Statement::kDepthMax);
  std::swap(binder.environment, inner);
  const auto within = on_release([&] {
    std::swap(binder.environment, inner);
    binder.depth_in_views = depth;
  });
  return bind_select(binder, nullptr, *query.select_stmt).close();
}

// A view that does not say which release defined it is taken for one of the latest that gives it its
// columns.
Query bind_as_defined(Binder& binder, Environment inner, const PlainView& view) {
  const Statement create = Statement::parse(view.sql).at(0);
  const auto kind = [](const Field& column) { return column.type.id; };
  std::optional<Result<Query>> latest;
  for (const uint32_t layout : FormerColumns::kUnnamedLayouts) {
    FormerColumns columns(view.layout != 0 ? view.layout : layout);
    inner.former_columns = &columns;
    try {
      Query rows = bind_within(binder, inner, create, *create.tree().view_stmt->query);
      if (std::ranges::equal(rows.columns(), view.columns, {}, kind, kind)) return rows;
      if (!latest) latest.emplace(std::move(rows));
    } catch (const IntervalEnds::Unsided&) {
      throw;
    } catch (const Error& error) {
      if (!latest) latest.emplace(std::unexpected(error));
    }
    if (view.layout != 0 || !columns.were_others_before()) break;
  }
  return or_throw(std::move(latest).value());
}

void add_top(Plan& groups, const ViewPlan& view) {
  const bool by_keys = view.top->ties == window::Top::Ties::kByKeys;
  Window ranks{view.top->partition, {}, {{by_keys ? "row_number" : "rank", expr::kBigint}}};
  ranks.partition.push_back(groups.column(ViewPlan::kWindowEnd));
  for (const auto& [value, descending, nulls_first] : view.top->order)
    ranks.order.push_back({value, descending, nulls_first});
  for (uint32_t key = 0; by_keys && key < view.keys.size(); ++key)
    ranks.order.push_back({groups.column(ViewPlan::kFirstKey + key)});
  groups.add(std::move(ranks));
  groups.add(Filter{view.top->filter});
}

Plan windowed_input(Binder& binder, const catalog::ViewDef& view, const ViewPlan& plan, bool needs_edges) {
  const std::shared_ptr<const catalog::State> state = binder.environment.whole_catalog();
  if (const catalog::Views::Ptr source = state->views.find(view.source)) {
    Plan rows = bind_materialized_view(binder, source);
    rows.add(hop_over(*source, plan.window));
    return rows;
  }
  const partition::TablePtr table = catalog::find(state->tables, view.table);
  Plan rows(TableScan{table, row_range(0, plan.table_columns)},
            {table->schema.begin(), table->schema.begin() + plan.table_columns});
  if (needs_edges) {
    rows.add(Hop{rows.column(table->event_time), plan.window});
  } else {
    Project widened{rows.columns()};
    widened.values.resize(rows.width() + 2, expr::null(expr::kTimestamp));
    rows.add(std::move(widened));
  }
  return rows;
}

}  // namespace

std::shared_ptr<const catalog::State> catalog_within(const PlainView& view, const catalog::State& whole) {
  const auto known = std::make_shared<catalog::State>();
  if (!view.search_path.empty()) known->layout = whole.layout;
  for (const PlainView::Source& source : view.sources) {
    add_source(source, whole.tables, &partition::TableDef::schema, known->tables);
    add_source(source, whole.reference_tables, &catalog::ReferenceTable::columns, known->reference_tables);
    add_source(source, whole.plain_views, &PlainView::columns, known->plain_views);
    add_source(source, whole.views, &catalog::ViewDef::columns, known->views);
  }
  // A string may have given one of them by its name from before schemas, unless that was in doubt.
  for (const PlainView::Source& source : view.sources) {
    const auto [schema, name] = parts_of(*known, source.name);
    if (schema == catalog::kPublic && !known->has_relation(key_named(*known, name)))
      known->unquoted_names.insert(name);
  }
  return known;
}

std::vector<std::string> path_within(const PlainView& view) {
  if (!view.search_path.empty()) return view.search_path;
  return {"pg_catalog", std::string(catalog::kPublic)};
}

PlainView define_plain_view(Binder& binder, const Statement& create) {
  const PgQuery__ViewStmt& tree = *create.tree().view_stmt;
  refuse_if(std::string_view(tree.view->relpersistence) != "p", "a TEMPORARY view");
  refuse_if(tree.n_options > 0 || tree.with_check_option > PG_QUERY__VIEW_CHECK_OPTION__NO_CHECK_OPTION,
            "an option on a view that is not materialized");
  if (create.text().size() > kViewBytesMax)
    throw Error(sqlstate::kLimitExceeded, "a view can have at most {} KiB of SQL", kViewBytesMax >> 10);
  Environment& environment = binder.environment;
  environment.parameters.emplace();
  // What cannot be read is not created.
  binder.note_copy(create.text().size());
  binder.depth_in_views = create.depth() + kDepthPerView;
  Query query = bind_query(binder, *tree.query);
  refuse_if(binder.subscribes, "subscribe() in a view");
  refuse_if(environment.uses_temporary_table, "a view of a temporary table");
  rename_columns(query.names, MILLRACE_LIST(tree, aliases));
  listed_columns(query.columns(), query.names);  // Refuses a name that is repeated.
  PlainView view{.name = new_key(environment, name_in(*tree.view)),
                 .sql = std::string(create.text()),
                 .columns = query.columns(),
                 .zone = environment.context.zone,
                 .date_style = environment.settings.show("DateStyle"),
                 .layout = newest_layout()};
  if (environment.catalog->has_schemas()) view.search_path = session_path(environment, true);
  std::erase(view.search_path, kTemporarySchema);
  for (const auto& [id, name] : environment.relations_used) {
    // Once stored, it would take the bare name for this source.
    const QualifiedName parts = parts_of(*environment.catalog, name);
    refuse_if(environment.bare_system_names.contains(parts.name),
              fmt::format("a view of {} that names pg_catalog.{}, or its like, without its schema",
                          parts.text(), parts.name));
    view.sources.push_back({id, name, width_of(*environment.catalog, id)});
    if (const auto table = catalog::find(environment.catalog->reference_tables, id))
      std::ranges::transform(table->columns, std::back_inserter(view.sources.back().column_names),
                             &Field::name);
  }
  return view;
}

Query bind_plain_view(Binder& binder, const PlainView& view) {
  binder.needs_confirmed_catalog = true;  // It may have been replaced.
  Environment inner = binder.environment;
  inner.catalog_outside_view = inner.whole_catalog();
  inner.catalog = catalog_within(view, *inner.catalog_outside_view);
  inner.path_in_view = path_within(view);
  inner.subjects_in_view = catalog::subjects_within(
      *inner.catalog_outside_view, inner.subjects_in_view.value_or(catalog::Subjects{inner.user}), view);
  inner.context.zone = view.zone;
  inner.context.table_zone.reset();
  inner.context.date_order = date_order_in(view.date_style);
  IntervalEnds& ends = binder.interval_ends;
  const bool was_within = ends.is_in_replaced_view;
  ends.is_in_replaced_view |= view.id == ends.replaced_view && view.id != 0;
  const auto leaving = on_release([&] { ends.is_in_replaced_view = was_within; });
  auto [rows, names, modifiers] = bind_as_defined(binder, std::move(inner), view);
  Project known{rows.columns()};
  known.values.resize(view.columns.size());
  rows.add(std::move(known));
  const std::shared_ptr<const catalog::State> whole = binder.environment.whole_catalog();
  const auto may_read = [&](uint32_t id) {
    return catalog::may_read_all(*whole, binder.environment.user, id);
  };
  if (!std::ranges::all_of(whole->relations_under(view.id), may_read)) {
    rows.add(Filter{expr::boolean(true), true});
    binder.hides_rows = true;
  }
  names.resize(view.columns.size());
  for (size_t i = 0; i < names.size(); ++i) {
    binder.interval_ends.note_alias(view.columns[i].name, names[i]);
    names[i] = view.columns[i].name;
  }
  modifiers.resize(names.size());
  return {std::move(rows), std::move(names), std::move(modifiers)};
}

void check_views_above(const Environment& environment, const PlainView& replacement) {
  const auto after = std::make_shared<catalog::State>(*environment.catalog);
  after->plain_views[replacement.name] = std::make_shared<PlainView>(replacement);
  for (const auto& [name, view] : environment.catalog->plain_views) {
    if (!environment.catalog->relations_under(view->id).contains(replacement.id)) continue;
    Binder binder{environment};
    binder.environment.catalog = after;
    binder.interval_ends.replaced_view = replacement.id;
    try {
      bind_plain_view(binder, *view);
    } catch (const IntervalEnds::Unsided&) {
      throw;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): whoever reads that view is told.
    }
  }
}

Plan filtered_input(Binder& binder, const catalog::ViewDef& view, ViewPlan& plan, bool needs_edges) {
  Plan rows = windowed_input(binder, view, plan, needs_edges);
  attributes_to_lookups(*binder.environment.whole_catalog(), view.dimensions, plan, rows);
  if (plan.filter) rows.add(Filter{*plan.filter});
  return rows;
}

Plan bind_materialized_view(Binder& binder, const catalog::Views::Ptr& def) {
  const catalog::ViewDef& view = *def;
  Schema columns = view.columns;
  columns.insert(columns.end(), {{"window_status", expr::kText}, {"missing_feeds", expr::kText}});
  if (!catalog::is_draft_id(view.plan_id()) || binder.defines_materialized_view)
    return {ViewScan{def}, std::move(columns)};

  ViewPlan plan = window::parse_plan(view.plan);
  Plan rows = filtered_input(binder, view, plan, true);
  Aggregate groups{plan.keys, plan.states};
  groups.keys.insert(groups.keys.begin(),
                     {rows.column(plan.table_columns), rows.column(plan.table_columns + 1)});
  rows.add(std::move(groups));
  if (plan.having) rows.add(Filter{*plan.having});
  if (plan.top) add_top(rows, plan);
  Project shown{plan.outputs};
  shown.values.resize(view.columns.size());
  shown.values.push_back(expr::text("provisional"));
  shown.values.push_back(expr::null(expr::kText));
  rows.add(std::move(shown));
  return {Append{{std::move(rows)}}, std::move(columns)};
}

}  // namespace millrace::query
