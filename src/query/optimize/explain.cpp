#include "query/optimize/explain.h"

#include <fmt/ranges.h>

#include "expr/rewrite.h"
#include "format/print.h"
#include "query/optimize/optimize.h"
#include "query/optimize/summary_route.h"
#include "query/optimize/view_read.h"
#include "query/parse/overloaded.h"
#include "query/plan/fragment.h"
#include "query/plan/previous.h"
#include "query/plan/view_start.h"
#include "window/definition/attribute.h"

namespace millrace::query {
namespace {

using Names = std::vector<std::string>;

std::string listed(const Names& items) { return fmt::format("{}", fmt::join(items, ", ")); }

std::string describe(TimeRange range, std::string_view what) {
  std::string text;
  if (range.begin > kBeginningOfTime) text += " from " + format::to_rfc3339(micros(range.begin));
  if (range.end < kEndOfTime) text += " before " + format::to_rfc3339(micros(range.end));
  return text.empty() ? text : fmt::format(", {}{}", what, text);
}

// Whether a join that can run inside the partitions does so depends on the size of its right side.
void mark_partners(Plan& plan) {
  for (size_t i = 0; i < plan.ops.size(); ++i) {
    auto* join = std::get_if<Join>(&plan.ops[i]);
    if (!join) continue;
    Plan right = *join->right;
    optimize(right);
    if (const std::optional<Fragment> partner = partner_for(plan, i, right))
      join->partner = to_bytes(*partner);
  }
}

// What stands in for the start of a view, which is known only when the plan runs.
Expr earliest_start() { return expr::constant(expr::kTimestamp, micros(kBeginningOfTime)); }

class Explainer {
 public:
  Explainer(std::vector<std::string>& lines, std::set<uint32_t>& explained, size_t depth)
      : lines_(lines), explained_(explained), depth_(depth) {}

  // Returns the names of the plan's columns.
  Names plan(Plan plan) {
    for (const Plan::Scalar& scalar : std::vector(plan.scalars)) {
      // It only ever narrows the scan's time, and as a parameter it would hide how the scan runs.
      if (const auto* source = std::get_if<Opaque>(&scalar.plan->source);
          source && (source->label == kViewStart || source->label == kCheckedViewStart)) {
        substitute(plan, scalar.parameter, earliest_start());
        continue;
      }
      line("First, for {}:", expr::to_sql(expr::parameter(scalar.parameter, scalar.plan->types.front())));
      nested(*scalar.plan);
    }
    optimize(plan);
    mark_partners(plan);
    for (const Field& field : plan.source_columns) names_.push_back(field.name);
    std::visit(
        Overloaded{
            [&](const TableScan& scan) { table(plan, scan); },
            [&](const ViewScan&) {
              const window::ReadRequest read = plan_view_read(plan);
              line("Read view {}{}{}", read.view->name, describe(read.ends, "windows ending"),
                   read.descending ? ", newest first" : "");
            },
            [&](const Values& values) { line("Values: {} rows", values.rows.size()); },
            [&](const Series& series) { line("Series: {}", sql({series.start, series.stop, series.step})); },
            [&](const Append& append) {
              for (const Subplan& input : append.inputs) {
                line("Append:");
                nested(*input);
              }
            },
            [&](const Shared& shared) {
              line("Read {}, which runs once{}", shared.name, explained_.contains(shared.number) ? "" : ":");
              if (explained_.insert(shared.number).second) nested(*shared.plan);
            },
            [&](const Recursion& recursion) {
              line("Start {} with:", recursion.name);
              nested(*recursion.start);
              line("Repeat while it gives {}rows:", recursion.drops_repeats ? "new " : "");
              nested(*recursion.step);
            },
            [&](const LatestRows& latest) { line("Read the latest rows of {}", latest.name); },
            [&](const Opaque& opaque) { line("Read {}", opaque.label); },
        },
        plan.source);
    steps(plan.ops);
    return names_;
  }

 private:
  template <class... Args>
  void line(fmt::format_string<Args...> format, Args&&... args) {
    lines_.push_back(std::string(2 * depth_, ' ') + fmt::format(format, std::forward<Args>(args)...));
  }

  Names nested(const Plan& inner) { return Explainer(lines_, explained_, depth_ + 1).plan(inner); }

  Names each_sql(const std::vector<Expr>& values) const {
    Names texts;
    for (const Expr& value : values) texts.push_back(expr::to_sql(value, names_));
    return texts;
  }

  std::string sql(const std::vector<Expr>& values) const { return listed(each_sql(values)); }

  std::string sql_of_order(const std::vector<Order>& keys) const {
    Names texts;
    for (const Order& key : keys) texts.push_back(sql({key.value}) + (key.descending ? " DESC" : ""));
    return listed(texts);
  }

  void table(Plan& plan, const TableScan& scan) {
    const Fragment fragment = split_off_fragment(plan);
    line("On the leaders of {} of {} partitions{}:", fragment.partitions.size(),
         scan.table->partitions.size(), fragment.per_partition ? ", each partition by itself" : "");
    ++depth_;
    line("Scan {}{} ({}){}", scan.table->name, scan.aside ? "_aside" : "", listed(names_),
         describe(fragment.scan.time, "event time"));
    is_in_partitions_ = true;
    if (const auto summaries = describe_summaries(fragment, *scan.table)) line("{}", *summaries);
    steps(fragment.ops);
    is_in_partitions_ = false;
    --depth_;
    if (fragment.shuffle) line("Shuffle among the nodes, if large");
  }

  void steps(const std::vector<Op>& ops) {
    for (const Op& op : ops) std::visit([this](const auto& held) { step(held); }, op);
  }

  void step(const Filter& filter) {
    std::vector<Expr> terms = expr::conjuncts(filter.condition);
    const auto is_stand_in = [](const Expr& term) {
      return term.is_call(">=") && term.args[1] == earliest_start();
    };
    if (std::erase_if(terms, is_stand_in) == 0) return line("Filter: {}", sql({filter.condition}));
    if (!terms.empty()) line("Filter: {}", sql({expr::conjunction(std::move(terms))}));
  }

  void step(const Distinct& distinct) { line("Distinct: {}", sql(distinct.keys)); }
  void step(const Limit& limit) { line("Limit: {}, offset {}", sql({limit.count}), row_offset(limit)); }

  void step(const Project& project) {
    if (!std::ranges::all_of(project.values, &Expr::is_column)) line("Project: {}", sql(project.values));
    names_ = each_sql(project.values);
  }

  void step(const Aggregate& aggregate) {
    constexpr std::array kPhases{"Aggregate", "Partial aggregate", "Merge aggregates"};
    Names states;
    for (const expr::State& state : aggregate.states) states.push_back(expr::to_sql(state, names_));
    line("{}: {}{}{}", kPhases[static_cast<size_t>(aggregate.phase)], listed(states),
         aggregate.keys.empty() ? "" : " by ", sql(aggregate.keys));
    if (aggregate.phase == Aggregate::Phase::kPartial) return;
    names_ = each_sql(aggregate.keys);
    names_.insert(names_.end(), states.begin(), states.end());
  }

  void step(const Sort& sort) {
    line("Sort: {}{}{}", sql_of_order(sort.keys),
         sort.distinct_keys > 0 ? "; one row for each " + sql(distinct_keys(sort)) : "",
         sort.limit ? fmt::format("; first {}", *sort.limit) : "");
  }

  void step(const Unnest& unnest) {
    line("Unnest: {}", unnest.of_object ? "the members of an object" : "the elements of an array");
    if (unnest.of_object) names_.emplace_back("key");
    names_.insert(names_.end(), {"value", "ordinality"});
  }

  void step(const Lookup& lookup) {
    const partition::TableDef& table = *std::get<TableScan>(lookup.table->source).table;
    Names columns;
    for (const uint32_t column : lookup.columns) columns.push_back(table.schema[column].name);
    line("Look up {} ({}) by ({}) as of {}{}, {}", table.name, listed(columns), sql(lookup.keys),
         sql({window::as_written(lookup.time)}),
         window::is_just_before(lookup.time) ? ", closed on the right" : "",
         reads_dimension_first(lookup) ? "in a copy of its rows"
         : is_in_partitions_           ? "inside each partition"
                                       : "by seeking its rows");
    for (const std::string& column : columns) names_.push_back(table.name + "." + column);
  }

  void step(const Hop& hop) {
    const window::WindowSpec& spec = hop.spec;
    const auto length = [&](Duration length) {
      return spec.first_month ? fmt::format("{} months", length / std::chrono::months(1))
                              : fmt::format("{} s", length / 1.0s);
    };
    line("Windows: {} long, every {}{}{}{}{}", length(spec.size), length(spec.slide),
         spec.first_month > 0 ? fmt::format(", from month {}", *spec.first_month + 1) : "",
         spec.offset == 0us ? "" : fmt::format(", offset by {} s", spec.offset / 1.0s),
         spec.zone.empty() ? "" : ", in " + spec.zone, spec.is_closed_right ? ", closed on the right" : "");
    names_.insert(names_.end(), {"window_start", "window_end"});
  }

  void step(const Window& window) {
    Names calls;
    if (const std::optional<Duration> reach = reach_of(window)) {
      for (const WindowCall& call : window.calls) calls.push_back(sql({call.args[0]}));
      line("Previous record ({}) by ({}), within {} s", listed(calls), sql(window.partition), *reach / 1.0s);
      for (const std::string& column : calls) names_.push_back("previous." + column);
      return;
    }
    for (const WindowCall& call : window.calls) calls.push_back(call.name);
    line("Window functions: {}; partition ({}), order ({})", listed(calls), sql(window.partition),
         sql_of_order(window.order));
    names_.insert(names_.end(), calls.begin(), calls.end());
  }

  Plan outer_values_of(const Join& join) const {
    Schema columns;
    for (const auto& [parameter, value] : join.correlations)
      columns.push_back({"outer " + sql({value}), value.type});
    columns.push_back({"outer row", expr::kInteger});
    return {Opaque{"the outer values"}, std::move(columns)};
  }

  void step(const Join& join) {
    constexpr std::array kKinds{"Join",     "Left join", "Right join", "Full join",
                                "Subquery", "Exists",    "Any",        "In"};
    const size_t width = names_.size();
    const bool on_demand = join.timing == Join::Timing::kOnDemand;
    std::optional<Plan> joined;
    if (on_demand) joined = for_many_values(join, outer_values_of(join), {});
    line("{}{}{}:", kKinds[static_cast<size_t>(join.kind)],
         join.partner.empty() ? "" : ", inside each partition unless the other side is small",
         joined      ? ", run for many outer values at once"
         : on_demand ? ", run for each outer value"
                     : "");
    Names right = nested(joined ? *joined : on_demand ? *join.right : uncorrelated_right(join));
    right.resize(join.right_types.size());
    names_.insert(names_.end(), right.begin(), right.end());
    if (!join.left_keys.empty()) line("  Keys: ({}) = ({})", sql(join.left_keys), sql(join.right_keys));
    if (join.condition != expr::boolean(true)) line("  Condition: {}", sql({join.condition}));
    if (!join.adds_mark()) return;
    names_.resize(width);
    names_.emplace_back("matched");
  }

  std::vector<std::string>& lines_;
  std::set<uint32_t>& explained_;  // The shared queries, by number.
  size_t depth_;
  Names names_;
  bool is_in_partitions_ = false;
};

}  // namespace

std::vector<std::string> explain(Plan plan) {
  std::vector<std::string> lines;
  std::set<uint32_t> explained;
  Explainer(lines, explained, 0).plan(std::move(plan));
  return lines;
}

}  // namespace millrace::query
