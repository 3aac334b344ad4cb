#include "query/command/open_fields.h"

#include <fmt/ranges.h>

#include "catalog/model/rollups.h"
#include "expr/types.h"
#include "format/array.h"
#include "format/readers/field_names.h"
#include "query/bind/stored_query.h"
#include "query/plan/previous.h"
#include "window/definition/attribute.h"

namespace millrace::query {
namespace {

// The key that `value` picks from its first argument, or the first of a path, if that is all that it uses.
std::optional<std::string> picked_key(const Expr& value) {
  const bool by_path = value.function.contains("#>");  // Also #>>, and both by their first rules.
  if (!by_path && !value.is_call("->") && !value.is_call("->>") && !value.is_call("?")) return std::nullopt;
  const Expr& key = value.args[1];
  if (key.type != expr::kText || !key.value) return std::nullopt;
  if (!by_path) return key.value;
  const auto path = format::parse_array(*key.value);
  return path.empty() ? std::nullopt : path.front();
}

// The fields that no longer go to a table's open column.
class Loss {
 public:
  // Without new columns, all of them.
  Loss(const partition::TableDef& table, std::optional<Schema> new_columns)
      : table_(table.id),
        open_column_(*table.options.column_of_fields()),
        new_columns_(std::move(new_columns)) {}

  // The table is the view's own, or one of its dimensions.
  bool is_read_by(const catalog::ViewDef& def, window::ViewPlan view) const {
    constexpr uint32_t kJoined = UINT32_MAX;
    Places places{kJoined};
    if (def.table == table_ && open_column_ < view.table_columns) places.insert(open_column_);
    const auto as_column = [&](const Expr& node) -> std::optional<Expr> {
      if (!window::is_attribute(node)) return {};
      const auto [join, column, type] = window::Attribute::of(node);
      if ((join.reach > 0us ? def.table : def.dimensions.at(join.dimension)) != table_ ||
          column != open_column_)
        return {};
      return expr::column(kJoined, type);
    };
    bool reads = false;
    window::for_each_input(
        view, [&](const Expr& input) { reads |= is_read_by(expr::rewrite(input, as_column), places); });
    return reads;
  }

  bool is_read_by(Plan plan) const {
    Trace trace;
    return !follow(plan, trace).empty() || trace.reads;
  }

 private:
  // The columns of some rows that hold the open column as it is.
  using Places = std::set<uint32_t>;

  struct Trace {
    bool reads = false;
    std::map<uint32_t, Places> shared;
  };

  bool is_read_by(const Expr& value, const Places& places) const {
    const auto is_open_column = [&](const Expr& other) {
      return other.is_column() && places.contains(other.index);
    };
    if (is_open_column(value)) return true;
    const std::optional<std::string> key = picked_key(value);
    if (key && is_open_column(value.args[0]))
      return !new_columns_ || format::FieldNames(*new_columns_).column_of(*key);
    return std::ranges::any_of(value.args, [&](const Expr& arg) { return is_read_by(arg, places); });
  }

  Places follow_source(Source& source, Trace& trace) const {
    Places places;
    if (const auto* scan = std::get_if<TableScan>(&source); scan && scan->table->id == table_) {
      const Schema columns = scan->aside ? partition::aside_schema(*scan->table) : scan->table->schema;
      for (uint32_t place = 0; place < scan->columns.size() && open_column_ < scan->table->schema.size();
           ++place) {
        if (columns[scan->columns[place]].name == scan->table->schema[open_column_].name)
          places.insert(place);
      }
    } else if (auto* append = std::get_if<Append>(&source)) {
      for (const Subplan& input : append->inputs) places.merge(follow(*input, trace));
    } else if (const auto* recursion = std::get_if<Recursion>(&source)) {
      // A step may hand the column on to other places.
      for (Places found = follow(*recursion->start, trace);
           std::exchange(places, found) != found || !trace.shared.contains(recursion->number);) {
        trace.shared[recursion->number] = places;
        found.merge(follow(*recursion->step, trace));
      }
    } else if (const auto* latest = std::get_if<LatestRows>(&source)) {
      places = trace.shared.at(latest->number);
    } else if (const auto* shared = std::get_if<Shared>(&source)) {
      if (!trace.shared.contains(shared->number)) {
        Plan copy = *shared->plan;
        trace.shared.emplace(shared->number, follow(copy, trace));
      }
      places = trace.shared.at(shared->number);
    }
    return places;
  }

  Places follow(Plan& plan, Trace& trace) const {
    for (const Plan::Scalar& scalar : plan.scalars) trace.reads |= !follow(*scalar.plan, trace).empty();
    Places places = follow_source(plan.source, trace);
    std::vector<Type> types = types_of(plan.source_columns);
    const auto look_at = [&](const Expr& value) { trace.reads |= is_read_by(value, places); };
    for (Op& op : plan.ops) {
      Places made;
      if (const auto* project = std::get_if<Project>(&op)) {
        for (uint32_t place = 0; place < project->values.size(); ++place) {
          const Expr& value = project->values[place];
          if (!value.is_column()) look_at(value);
          if (value.is_column() && places.contains(value.index)) made.insert(place);
        }
      } else if (const auto* join = std::get_if<Join>(&op)) {
        const Places right = follow(*join->right, trace);
        for (const Expr& key : std::exchange(std::get<Join>(op).right_keys, {}))
          trace.reads |= is_read_by(key, right);
        const Places left = places;
        for (const uint32_t place : right) places.insert(types.size() + place);
        for_each_expr(op, look_at);
        if (join->adds_mark()) places = left;
      } else if (reach_of(op)) {
        // PREVIOUS adds a copy of each column, whether or not anything reads that.
        for (uint32_t place = types.size(); const auto& call : std::get<Window>(op).calls) {
          if (places.contains(call.args[0].index)) places.insert(place);
          ++place;
        }
      } else {
        for_each_expr(op, look_at);
      }
      if (makes_new_columns(op)) places = std::move(made);
      types = types_after(op, std::move(types));
    }
    return places;
  }

  partition::TableId table_;
  uint32_t open_column_;
  std::optional<Schema> new_columns_;
};

std::set<std::string> check_views(const Environment& environment, const partition::TableDef& table,
                                  const Loss& loss, std::string_view lost) {
  const catalog::State& state = *environment.catalog;
  std::set<std::string> checked;
  std::vector<std::string_view> readers;
  std::vector<std::string_view> rollups;
  for (const auto& [name, view] : state.views) {
    if (view->table != table.id && std::ranges::count(view->dimensions, table.id) == 0) continue;
    // Both at first, since the upgrade may be finalized before the commit.
    if (state.layout < 9) checked.insert(catalog::fingerprint(*view));
    checked.insert(catalog::fingerprint(*view, table.id));
    if (const auto plan = window::try_parse_plan(view->plan);
        plan && view->source == 0 && loss.is_read_by(*view, *plan))
      (catalog::saved_windows_of(state, view->id) ? rollups : readers).push_back(name);
  }
  // A view on another can read no more than that one shows.
  for (const auto& [name, view] : state.plain_views) {
    if (std::ranges::count(view->sources, table.id, &catalog::PlainView::Source::id) == 0) continue;
    checked.insert(catalog::fingerprint(*view));
    try {
      Binder binder{environment};
      if (loss.is_read_by(bind_plain_view(binder, *view).plan)) readers.push_back(name);
    } catch (const Error&) {
      continue;  // One that cannot run reads nothing.
    }
  }
  if (readers.empty() && rollups.empty()) return checked;
  const std::string cause =
      fmt::format("new records would no longer put {} in column \"{}\", which is read by", lost,
                  table.schema[*table.options.column_of_fields()].name);
  if (!rollups.empty()) {
    throw Error(
        sqlstate::kHasDependents,
        "{} roll-up {}; leave what it reads in that column, since its query cannot change and DROP would "
        "delete its saved windows",
        cause, fmt::join(rollups, ", "));
  }
  const bool are_materialized = state.views.contains(readers.back());
  throw Error(sqlstate::kHasDependents,
              "{} {}view {}; drop the view, alter the table and create the view again, in one transaction",
              cause, are_materialized ? "materialized " : "", fmt::join(readers, ", "));
}

// No other transaction can alter a table that is not yet committed.
bool can_lose_fields(const partition::TablePtr& table) {
  return table && table->options.column_of_fields() && !catalog::is_draft_id(table->id);
}

}  // namespace

Task<std::optional<std::set<std::string>>> check_open_fields(Engine& engine, CatalogPtr state,
                                                             partition::TablePtr before,
                                                             partition::TablePtr after) {
  if (!before->options.column_of_fields() ||
      catalog::ExpectOpenFields::of(*before) == catalog::ExpectOpenFields::of(*after))
    co_return std::nullopt;
  std::optional<Schema> new_columns;
  // Even from a closed column, a restatement moves the fields of records that were set aside.
  if (after->options.open_column || !before->options.open_column)
    new_columns.emplace(after->schema.begin() + std::min(before->schema.size(), after->schema.size()),
                        after->schema.end());
  Environment environment{.catalog = std::move(state), .virtual_tables = &engine.virtual_tables};
  environment.context.now = engine.runtime().wall_time();
  environment.parameters.emplace();
  const auto check = [environment, before, new_columns] {
    return check_views(environment, *before, Loss(*before, new_columns),
                       new_columns ? "that field" : "their fields");
  };
  co_return co_await offload(engine.runtime(), Priority::kIntake, check);
}

void expect_open_fields(const catalog::State& state, const catalog::ViewDef& view,
                        std::vector<catalog::Step>& steps) {
  if (view.source != 0) return;
  std::vector<uint32_t> tables = view.dimensions;
  tables.push_back(view.table);
  for (const uint32_t id : tables) {
    const partition::TablePtr table = catalog::find(state.tables, id);
    if (can_lose_fields(table) && Loss(*table, std::nullopt).is_read_by(view, window::parse_plan(view.plan)))
      steps.emplace_back(catalog::ExpectOpenFields::of(*table));
  }
}

void expect_open_fields(const catalog::State& state, const catalog::PlainView& view,
                        std::vector<catalog::Step>& steps) {
  for (const catalog::PlainView::Source& source : view.sources) {
    const partition::TablePtr table = catalog::find(state.tables, source.id);
    if (can_lose_fields(table)) steps.emplace_back(catalog::ExpectOpenFields::of(*table));
  }
}

}  // namespace millrace::query
