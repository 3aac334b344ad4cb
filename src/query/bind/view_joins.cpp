#include "query/bind/view_joins.h"

#include <fmt/ranges.h>

#include "query/bind/as_of.h"
#include "query/bind/row_views.h"
#include "query/bind/view_advice.h"
#include "query/parse/errors.h"
#include "query/plan/previous.h"
#include "window/definition/attribute.h"

namespace millrace::query {
namespace {

using partition::TableDef;
using window::Attribute;

bool is_lookup(const Op& op) { return std::holds_alternative<Lookup>(op) || reach_of(op); }

std::string names_of(const TableDef& table, std::span<const uint32_t> columns) {
  std::vector<std::string> names;
  for (const uint32_t column : columns)
    names.push_back(table.schema[column].name + " " + table.schema[column].type.name());
  return fmt::format("{}", fmt::join(names, ", "));
}

void advise_on_side(const Relation& side, bool is_right, Join::Kind kind) {
  if (const auto* opaque = std::get_if<Opaque>(&side.plan.source); opaque && opaque->reference_table) {
    throw Error(
        sqlstate::kUnsupported,
        "a materialized view cannot join \"{}\", because it keeps no history and so a window could not be "
        "computed again; create it WITH (valid_from = ...) and join it with AS_OF, or join it when you read "
        "the view",
        opaque->reference_table->name);
  }
  const auto* scan = std::get_if<TableScan>(&side.plan.source);
  if (side.previous) {
    const TableDef& table = *scan->table;
    Rows series = table.key;
    std::erase(series, table.event_time);
    std::vector<std::string> names;
    for (const uint32_t column : series) names.push_back(table.schema[column].name);
    throw Error(
        sqlstate::kUnsupported,
        "a materialized view can join PREVIOUS only to the same table's records, by their own time and "
        "their whole key; write FROM TUMBLE({0}, ...) r, and then JOIN or LEFT JOIN PREVIOUS({0}, r.{1}, "
        "within => ...) p {2}",
        table.name, table.schema[table.event_time].name,
        names.empty() ? "ON true" : fmt::format("USING ({})", fmt::join(names, ", ")));
  }
  if (!scan || !scan->table->valid_from) return;
  const TableDef& table = *scan->table;
  if (!side.lookup) {
    throw Error(sqlstate::kUnsupported,
                "a record could match several rows of \"{0}\"; a materialized view must JOIN AS_OF({0}, "
                "<event time>)",
                table.name);
  }
  if (!is_right || (kind != Join::Kind::kInner && kind != Join::Kind::kLeft)) {
    throw Error(sqlstate::kUnsupported,
                "a materialized view must start from its records; write FROM TUMBLE(...) or HOP(...), and "
                "then JOIN or LEFT JOIN AS_OF({}, ...)",
                table.name);
  }
  throw Error(sqlstate::kUnsupported,
              "a record could match several rows of \"{}\"; in a materialized view, JOIN ... ON must set "
              "each of ({}) equal to a value of its type",
              table.name, names_of(table, std::span(table.key).first(table.key.size() - 1)));
}

// Follows the operators before a view's aggregate, and keeps each column as an expression over a record and
// its window.
class Folder {
 public:
  Folder(Binder& binder, const Plan& plan)
      : binder_(binder),
        table_(*std::get<TableScan>(plan.source).table),
        folded_(plan.source, plan.source_columns),
        values_(folded_.columns()) {}

  void operator()(const Lookup& lookup) {
    window::DimensionJoin join{.time = folded(lookup.time)};
    for (const Expr& key : lookup.keys) join.keys.push_back(folded(key));
    check(lookup, join);
    auto& [dimensions, sides] = joins_;
    const bool is_right = window::is_just_before(join.time);
    const partition::JoinSides side{.left = !is_right, .right = is_right};
    join.dimension = std::ranges::find(dimensions, lookup.dimension) - dimensions.begin();
    if (join.dimension == dimensions.size()) {
      dimensions.push_back(lookup.dimension);
      sides.push_back(side);
    }
    sides[join.dimension].add(side);
    binder_.note_copy(node_count(Attribute{join}.expr()) * lookup.columns.size());
    for (size_t i = 0; i < lookup.columns.size(); ++i)
      values_.push_back(Attribute{join, lookup.columns[i], lookup.types[i]}.expr());
  }

  void operator()(const Window& window) {
    const std::optional<Duration> reach = reach_of(window);
    refuse_if(!reach, "a window function over records in a materialized view");
    check_previous(*reach);
    reach_ = *reach;
    window::DimensionJoin join{.time = event_time(), .reach = *reach};
    for (const Expr& key : window.partition) join.keys.push_back(folded(key));
    binder_.note_copy(node_count(Attribute{join}.expr()) * window.calls.size());
    for (const WindowCall& call : window.calls)
      values_.push_back(Attribute{join, folded(call.args[0]).index, call.type}.expr());
  }

  // As in a query, a condition on the record alone goes before the joins, and so guards their keys.
  void operator()(const Filter& filter) {
    bool is_guarded = false;
    for (Expr& term : expr::conjuncts(folded(filter.condition))) {
      const bool goes_first = !window::has_attributes(term) && !(is_guarded && expr::can_fail(term));
      is_guarded |= !goes_first;
      (goes_first ? first_terms_ : later_terms_).push_back(std::move(term));
    }
  }

  void operator()(Project project) {
    for (Expr& value : project.values) value = folded(value);
    values_ = std::move(project.values);
  }

  void operator()(Hop hop) {
    refuse_if(!folded_.ops.empty(), "windows over windows in one materialized view");
    hop.time = folded(hop.time);
    refuse_if(hop.time != event_time(), "a materialized view over a time other than the event time");
    folded_.add(std::move(hop));
    values_.insert(values_.end(), {folded_.column(folded_.width() - 2), folded_.column(folded_.width() - 1)});
  }

  void operator()(const auto& /*other*/) {
    unsupported("a subquery, or a join without AS_OF, in a materialized view");
  }

  ViewJoins joins() const {
    return std::ranges::any_of(joins_.sides, &partition::JoinSides::right) ? joins_
                                                                           : ViewJoins{joins_.dimensions};
  }

  // `rest` starts with the aggregate.
  Plan finish(std::span<Op> rest) {
    std::ranges::move(later_terms_, std::back_inserter(first_terms_));
    if (!first_terms_.empty()) folded_.add(Filter{expr::conjunction(std::move(first_terms_))});
    for_each_expr(rest.front(), [this](Expr& value) { value = folded(value); });
    for (Op& op : rest) folded_.add(std::move(op));
    return std::move(folded_);
  }

 private:
  Expr event_time() const { return folded_.column(table_.event_time); }

  Expr folded(const Expr& value) {
    return expr::rewrite(value, [this](const Expr& node) -> std::optional<Expr> {
      if (!node.is_column()) return {};
      binder_.note_copy(node_count(values_[node.index]) - 1);
      return values_[node.index];
    });
  }

  void check_previous(Duration reach) const {
    if (reach_ > 0us && reach_ != reach) {
      throw Error(sqlstate::kUnsupported,
                  "all the PREVIOUS of a materialized view must have the same within; join once with the "
                  "longest, and compare the two records' times for the others");
    }
    if (table_.partitions.size() > 1 && std::ranges::count(table_.hash_key, table_.event_time) > 0) {
      throw Error(sqlstate::kUnsupported,
                  "a materialized view cannot join PREVIOUS on \"{}\", since its records are spread over the "
                  "partitions by their time; create the table with a hash key that lacks the time, or WITH "
                  "(partitions = 1)",
                  table_.name);
    }
  }

  void check(const Lookup& lookup, const window::DimensionJoin& join) const {
    const TableDef& dimension = *std::get<TableScan>(lookup.table->source).table;
    if (window::as_written(join.time) != event_time()) {
      throw Error(sqlstate::kUnsupported,
                  "in a materialized view, the time of AS_OF must be the event time; write AS_OF({}, {})",
                  dimension.name, table_.schema[table_.event_time].name);
    }
    const partition::TableId host = dimension.colocate_with;
    if (host != 0 && host != table_.id) {
      throw Error(
          sqlstate::kUnsupported,
          "a materialized view of \"{0}\" cannot join \"{1}\", which is colocated with another table; "
          "use a dimension WITH (colocate_with = '{0}'), or one without colocate_with",
          table_.name, dimension.name);
    }
    const auto is_column = [](const Expr& key, uint32_t column) {
      return key.is_column() && key.index == column;
    };
    if (host != 0 && !std::ranges::equal(join.keys, table_.hash_key, is_column)) {
      throw Error(sqlstate::kUnsupported,
                  "a materialized view must join \"{}\" on the hash key of \"{}\", ({}); only a dimension "
                  "without colocate_with joins on other values",
                  dimension.name, table_.name, names_of(table_, table_.hash_key));
    }
  }

  Binder& binder_;
  const TableDef& table_;
  Plan folded_;
  std::vector<Expr> values_;
  std::vector<Expr> first_terms_;
  std::vector<Expr> later_terms_;
  ViewJoins joins_;
  Duration reach_{};
};

}  // namespace

void advise_on_join(const catalog::State& state, const Relation& left, const Relation& right,
                    Join::Kind kind) {
  advise_on_side(right, true, kind);
  advise_on_side(left, false, kind);
  const auto stream_under = [&](const Relation& side) -> partition::TablePtr {
    if (const auto* scan = std::get_if<TableScan>(&side.plan.source)) return scan->table;
    const auto* view = std::get_if<ViewScan>(&side.plan.source);
    return view ? catalog::find(state.tables, view->view->table) : nullptr;
  };
  if (stream_under(left) && stream_under(right))
    throw two_streams(state, *stream_under(left), *stream_under(right));
}

ViewJoins lookups_to_attributes(Binder& binder, Plan& plan) {
  const bool folds_rows = !has_aggregate(plan) && std::holds_alternative<TableScan>(plan.source);
  if (!folds_rows && std::ranges::none_of(plan.ops, is_lookup)) return {};
  // In a view of rows, the select list stands for it.
  const auto aggregate = std::find_if(plan.ops.begin(), plan.ops.end() - 1,
                                      [](const Op& op) { return std::holds_alternative<Aggregate>(op); });
  if (!std::holds_alternative<TableScan>(plan.source) || std::any_of(aggregate, plan.ops.end(), is_lookup)) {
    throw Error(sqlstate::kUnsupported,
                "a materialized view can join only records with AS_OF or PREVIOUS, and not groups or another "
                "view's rows; "
                "join in the query that reads the table, or when you read the view");
  }
  Folder folder(binder, plan);
  for (const Op& op : std::span(plan.ops.begin(), aggregate)) std::visit(folder, op);
  plan = folder.finish({aggregate, plan.ops.end()});
  return folder.joins();
}

void attributes_to_lookups(const catalog::State& state, std::span<const uint32_t> dimensions,
                           window::ViewPlan& view, Plan& records) {
  std::map<Expr, uint32_t> first_columns;  // Of each lookup, by its join.
  const std::function<Expr(const Expr&)> unfolded = [&](const Expr& value) {
    return expr::rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
      if (!window::is_attribute(node)) return {};
      const auto [join, column, type] = Attribute::of(node);
      const auto [first, is_new] = first_columns.try_emplace(Attribute{join}.expr());
      if (is_new && join.reach > 0us) {
        first->second = records.width();
        add_previous(records, join.reach);
      } else if (is_new) {
        Lookup lookup = lookup_in(catalog::find(state.tables, dimensions[join.dimension]), join.time);
        std::ranges::transform(join.keys, lookup.keys.begin(), unfolded);
        first->second = records.width();
        records.add(std::move(lookup));
      }
      return records.column(first->second + column);
    });
  };
  window::for_each_input(view, [&](Expr& input) { input = unfolded(input); });
}

}  // namespace millrace::query
