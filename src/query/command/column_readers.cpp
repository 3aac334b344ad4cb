#include "query/command/column_readers.h"

#include "catalog/model/relations.h"
#include "column/dropped.h"
#include "query/bind/stored_query.h"
#include "query/bind/stored_text.h"
#include "query/command/disowned_columns.h"
#include "query/command/views.h"
#include "query/parse/errors.h"
#include "window/definition/attribute.h"

namespace millrace::query {
namespace {

Environment environment_for(Engine& engine, CatalogPtr state) {
  Environment environment{.catalog = std::move(state), .virtual_tables = &engine.virtual_tables};
  environment.context.now = engine.runtime().wall_time();
  environment.parameters.emplace();
  return environment;
}

// Nobody's rights matter here.
CatalogPtr without_rights(catalog::State state) {
  state.users.clear();
  state.secured = false;
  state.row_security.clear();
  return std::make_shared<const catalog::State>(std::move(state));
}

bool is_in_plan(const catalog::ViewDef& view, uint32_t table, uint32_t place) {
  window::ViewPlan plan = window::parse_plan(view.plan);
  bool is_read = false;
  const auto look_at = [&](const Expr& node) {
    if (node.is_column()) {
      is_read |= view.table == table && node.index == place && place < plan.table_columns;
    } else if (window::is_attribute(node)) {
      const auto [join, column, type] = window::Attribute::of(node);
      is_read |=
          column == place && table == (join.reach > 0us ? view.table : view.dimensions.at(join.dimension));
    }
  };
  window::for_each_input(plan, [&](const Expr& input) { expr::for_each_node(input, look_at); });
  return is_read;
}

Result<catalog::ViewDef> defined_again(const Environment& environment, const CatalogPtr& state,
                                       const catalog::ViewDef& view) {
  Binder binder{environment};
  binder.environment.catalog = state;
  try {
    if (!view.zone.empty()) {
      binder.environment.context.zone = view.zone;
      binder.environment.context.date_order = date_order_in(view.date_style);
    }
    const Statement stored = Statement::parse(view.sql).at(0);
    const Statement today = Statement::parse(text_for_today(*state, view).query).at(0);
    return bind_view(binder, today.tree(),
                     MILLRACE_LIST(*stored.tree().create_table_as_stmt->into, col_names), {});
  } catch (const Error& error) {
    return std::unexpected(error);
  }
}

class Search {
 public:
  Search(Environment environment, uint32_t table, uint32_t column)
      : environment_(std::move(environment)), table_(table), column_(column) {
    environment_.catalog = without_rights(*environment_.catalog);
    catalog::State open = *environment_.catalog;
    if (const partition::TablePtr found = catalog::find(open.tables, table)) {
      partition::TableDef narrowed = *found;
      narrowed.schema[column] = as_dropped(narrowed.schema[column]);
      catalog::put(open.tables, std::move(narrowed));
    }
    without_column_ = std::make_shared<const catalog::State>(std::move(open));
  }

  std::vector<std::string> readers() const {
    std::vector<std::string> names;
    for (const auto& [name, view] : environment_.catalog->views) {
      if (view->source == 0 && catalog::depends_on(*view, table_) &&
          (is_in_plan(*view, table_, column_) || is_in_text(*view)))
        names.push_back(name);
    }
    for (const auto& [name, view] : environment_.catalog->plain_views) {
      if (catalog::depends_on(*view, table_) && is_in_text(*view)) names.push_back(name);
    }
    return names;
  }

 private:
  // Its plan may have lost a mention that has no effect. Its text must go on making that plan all the same,
  // since `millrace schema` prints it.
  bool is_in_text(const catalog::ViewDef& view) const {
    const Result<catalog::ViewDef> after = defined_again(environment_, without_column_, view);
    if (after && computes_alike(view, *after)) return false;
    const Result<catalog::ViewDef> before = defined_again(environment_, environment_.catalog, view);
    return before && (!after || computes_alike(view, *before));
  }

  bool is_in_text(const catalog::PlainView& view) const {
    WatchedColumn watched{table_, column_};
    Binder binder{.environment = environment_, .watched = &watched};
    try {
      bind_plain_view(binder, view);
    } catch (const Error&) {
      return true;  // It may run again later, and nothing shows that it does without the column.
    }
    return watched.is_named;
  }

  Environment environment_;
  CatalogPtr without_column_;
  uint32_t table_;
  uint32_t column_;
};

}  // namespace

// In earlier releases, a transaction that was rolled back could leave a view that reads a place beyond its
// dimension's columns.
Task<> check_no_view_adopts(Engine& engine, CatalogPtr state, partition::TableDef widened) {
  const auto check = [environment = environment_for(engine, std::move(state)), widened] {
    catalog::State edited = *environment.catalog;
    const uint32_t first_new = catalog::find(edited.tables, widened.id)->schema.size();
    catalog::put(edited.tables, widened);
    const CatalogPtr after = without_rights(std::move(edited));
    for (const auto& [name, view] : after->views) {
      if (view->source != 0 || std::ranges::count(view->dimensions, widened.id) == 0) continue;
      const auto is_read = std::bind_front(is_in_plan, std::cref(*view), widened.id);
      if (std::ranges::none_of(std::views::iota(first_new, uint32_t(widened.schema.size())), is_read))
        continue;
      const Result<catalog::ViewDef> meant = defined_again(environment, after, *view);
      if (meant && computes_alike(*view, *meant)) continue;
      throw Error(sqlstate::kHasDependents,
                  "view \"{}\" is invalid, and would take the new column for one that it lacks; add just the "
                  "columns that it lacks, or replace or drop it first",
                  name);
    }
  };
  co_await offload(engine.runtime(), Priority::kIntake, check);
}

bool text_disowns_column(const catalog::State& state, const catalog::ViewDef& view,
                         partition::TableId dimension, uint32_t column) {
  const std::vector<VirtualTable> none;
  Environment environment{.catalog = without_rights(state), .virtual_tables = &none};
  environment.parameters.emplace();
  const Result<catalog::ViewDef> meant = defined_again(environment, environment.catalog, view);
  return meant ? !is_in_plan(*meant, dimension, column) : meant.error().is(code::kUndefinedColumn);
}

Task<std::vector<std::string>> views_that_read(Engine& engine, CatalogPtr state, uint32_t table,
                                               uint32_t column) {
  const auto search = [environment = environment_for(engine, std::move(state)), table, column] {
    return Search(environment, table, column).readers();
  };
  co_return co_await offload(engine.runtime(), Priority::kIntake, search);
}

}  // namespace millrace::query
