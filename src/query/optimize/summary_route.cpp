#include "query/optimize/summary_route.h"

#include <fmt/ranges.h>

#include "column/builder.h"
#include "expr/rewrite.h"
#include "query/parse/overloaded.h"
#include "window/definition/summary_plan.h"

namespace millrace::query {
namespace {

using lsm::Statistic, window::SummaryPlan;

// Each lookup of a chain repeats the expressions of those that its keys come from.
constexpr size_t kAttributeNodesMax = 256;

bool passes_summaries(const Op& op) {
  // A join that spills would write its other side to disk twice.
  if (const auto* join = std::get_if<Join>(&op)) return join->right_pages.pages.empty();
  return std::holds_alternative<Filter>(op) || std::holds_alternative<Project>(op) ||
         std::holds_alternative<Hop>(op) || std::holds_alternative<Lookup>(op);
}

bool takes_summaries(const Op& op) {
  if (const auto* sort = std::get_if<Sort>(&op)) return sort->distinct_keys > 0;
  return std::holds_alternative<Aggregate>(op) || std::holds_alternative<Distinct>(op);
}

class Router {
 public:
  Router(const Fragment& fragment, SummaryPlan plan) : plan_(std::move(plan)) {
    for (const uint32_t column : fragment.scan.columns)
      origins_.push_back(expr::column(column, fragment.scan_types[origins_.size()]));
  }

  bool pass(Op op) {
    const uint32_t place = passed_++;
    if (const auto* lookup = std::get_if<Lookup>(&op)) return add_attributes(*lookup, place);
    const std::vector<Type> types = types_after(op, types_of_values(origins_));
    if (auto* project = std::get_if<Project>(&op)) {
      keep_computed(*project);
    } else if (auto* hop = std::get_if<Hop>(&op); hop && plan_.is_time(on_table(hop->time))) {
      plan_.keep_within(std::bind_front(&window::Windows::between_edges, window::Windows(hop->spec)));
      hop->time = plan_.of_record(Statistic::kCommon, on_table(hop->time));
    } else {
      for_each_expr(op, [this](Expr& value) { value = plan_.common(on_table(value)); });
    }
    while (origins_.size() < types.size())
      origins_.push_back(expr::column(next_added_++, types[origins_.size()]));
    ops_.push_back(std::move(op));
    return plan_.is_possible();
  }

  std::optional<SummaryRoute> meet(const Op& op) && {
    using Values = std::optional<std::vector<Expr>>;
    Values values = std::visit(
        Overloaded{
            [&](const Aggregate& aggregate) -> Values { return summaries_for(aggregate); },
            [&](const Distinct& distinct) -> Values { return record_of(distinct.keys, Statistic::kFirst); },
            [&](const Sort& sort) { return best_record_for(sort); }, [](const auto&) { return Values(); }},
        op);
    if (!values || !plan_.is_possible()) return std::nullopt;
    SummaryRoute route{plan_.spec(), plan_.types(), std::move(ops_), passed_};
    // Only now is it known how many columns the summary rows have. They stay in front of the added ones.
    std::vector<Expr> own;
    own.reserve(route.types.size());
    for (const Type type : route.types) own.push_back(expr::column(own.size(), type));
    for (Op& passed : route.ops) {
      if (auto* project = std::get_if<Project>(&passed))
        project->values.insert(project->values.begin(), own.begin(), own.end());
    }
    route.ops.emplace_back(Project{std::move(*values)});
    const auto place_of = [&](uint32_t column) -> uint32_t {
      return column < SummaryPlan::kFirstAdded ? column : column - SummaryPlan::kFirstAdded + own.size();
    };
    for (Op& each : route.ops)
      for_each_expr(each, [&](Expr& value) { value = expr::remap_columns(value, place_of); });
    return route;
  }

 private:
  // A join's expressions also use the columns that it is about to add.
  Expr on_table(const Expr& value) const {
    return expr::rewrite(value, [this](const Expr& node) -> std::optional<Expr> {
      if (!node.is_column()) return std::nullopt;
      return node.index < origins_.size()
                 ? origins_[node.index]
                 : expr::column(next_added_ + node.index - origins_.size(), node.type);
    });
  }

  // The plan joins them before any operator runs, since it must know which summary rows a change divides.
  bool add_attributes(const Lookup& lookup, uint32_t place) {
    window::DimensionJoin join{place, on_table(lookup.time)};
    for (const Expr& key : lookup.keys) join.keys.push_back(on_table(key));
    for (uint32_t i = 0; i < lookup.types.size(); ++i) {
      const uint32_t column = lookup.held ? lookup.keys.size() + 1 + i : lookup.columns[i];
      origins_.push_back(window::Attribute{join, column, lookup.types[i]}.expr());
    }
    return origins_.empty() || node_count(origins_.back()) <= kAttributeNodesMax;
  }

  // A stored column that is only handed on may yet be summed, so it need not be common.
  void keep_computed(Project& project) {
    std::vector<Expr> origins;
    for (const Expr& written : std::exchange(project.values, {})) {
      const Expr value = on_table(written);
      const bool is_stored =
          value.is_column() ? value.index < SummaryPlan::kFirstAdded : window::is_attribute(value);
      origins.push_back(
          is_stored ? value : expr::column(SummaryPlan::kFirstAdded + project.values.size(), value.type));
      if (!is_stored) project.values.push_back(plan_.common(value));
    }
    origins_ = std::move(origins);
    next_added_ = SummaryPlan::kFirstAdded + project.values.size();
  }

  std::vector<Expr> summaries_for(const Aggregate& aggregate) {
    std::vector<Expr> values = aggregate.keys;
    for (Expr& key : values) key = plan_.common(on_table(key));
    for (expr::State state : aggregate.states) {
      for_each_expr(state, [this](Expr& value) { value = on_table(value); });
      std::ranges::move(plan_.inputs_of(state), std::back_inserter(values));
    }
    return values;
  }

  std::vector<Expr> record_of(std::span<const Expr> keys, Statistic which) {
    for (const Expr& key : keys) plan_.common(on_table(key));
    std::vector<Expr> values = origins_;
    for (Expr& value : values) value = plan_.of_record(which, value);
    return values;
  }

  std::optional<std::vector<Expr>> best_record_for(const Sort& sort) {
    if (sort.keys.size() == sort.distinct_keys) return record_of(distinct_keys(sort), Statistic::kFirst);
    const Order& decider = sort.keys[sort.distinct_keys];
    if (!plan_.is_time(on_table(decider.value))) return std::nullopt;
    return record_of(distinct_keys(sort), decider.descending ? Statistic::kLast : Statistic::kFirst);
  }

  SummaryPlan plan_;
  std::vector<Expr> origins_;  // Each column of the records at this point, in the plan's terms.
  uint32_t passed_ = 0;
  uint32_t next_added_ = SummaryPlan::kFirstAdded;
  std::vector<Op> ops_;
};

bool splits_every_hour(const lsm::SummarySpec& spec) {
  constexpr Timestamp kSomeDay = std::chrono::sys_days(std::chrono::year(2026) / 1 / 15);
  ColumnBuilder firsts(expr::kTimestamp);
  ColumnBuilder lasts(expr::kTimestamp);
  for (Timestamp hour = kSomeDay; hour < kSomeDay + 24h; hour += lsm::kSummaryPeriod) {
    firsts.add(micros(hour));
    lasts.add(micros(hour + lsm::kSummaryPeriod) - 1);
  }
  return spec.splits && spec.splits(firsts.view(), lasts.view()).size() == firsts.size();
}

}  // namespace

std::optional<SummaryRoute> route_summaries(const Fragment& fragment, std::span<const Op> ops,
                                            uint32_t event_time, const JoinedDimensions& dimensions) {
  const auto meeting = std::ranges::find_if_not(ops, passes_summaries);
  if (fragment.aside || !fragment.scan.fields.empty() || meeting == ops.end() || !takes_summaries(*meeting))
    return std::nullopt;
  // A long list of pairs is tried one by one, so it must meet only the rows that a seek has found.
  if (fragment.sought && fragment.sought->columns.size() > 1) return std::nullopt;
  const auto valid_from_column = [&](uint32_t place) -> std::optional<uint32_t> {
    const auto& lookup = std::get<Lookup>(ops[place]);
    if (lookup.held || !dimensions.table) return lookup.keys.size();
    const partition::TablePtr table = dimensions.table(lookup.dimension);
    return table ? table->valid_from : std::nullopt;
  };
  const auto state = [ops, of = dimensions.state](uint32_t place) -> const partition::Dimension& {
    return of(std::get<Lookup>(ops[place]));
  };
  Router router(fragment, {event_time, {valid_from_column, state}});
  if (!std::all_of(ops.begin(), meeting, [&](const Op& op) { return router.pass(op); })) return std::nullopt;
  return std::move(router).meet(*meeting);
}

std::optional<std::string> describe_summaries(const Fragment& fragment, const partition::TableDef& table) {
  const std::optional<SummaryRoute> route = route_summaries(fragment, fragment.ops, table.event_time, {});
  if (!route || splits_every_hour(route->spec)) return std::nullopt;
  std::vector<std::string_view> names;
  for (const auto [column, statistic] : route->spec.columns) {
    if (statistic == Statistic::kCommon && std::ranges::count(table.key, column) == 0)
      names.push_back(table.schema[column].name);
  }
  if (names.empty()) return "Use summaries";
  return fmt::format("Use summaries where a key's hour has one value of: {}", fmt::join(names, ", "));
}

}  // namespace millrace::query
