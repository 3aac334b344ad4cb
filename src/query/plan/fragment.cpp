#include "query/plan/fragment.h"

#include <algorithm>

#include "query/overloaded.h"
#include "query/plan/lineage.h"
#include "query/plan/scan_bounds.h"

namespace millrace::query {
namespace {

// Gives the time range of the plan's first filter to the scan, which applies it exactly.
TimeRange take_scan_time(Plan& plan, const TableScan& scan) {
  auto* filter = plan.ops.empty() ? nullptr : std::get_if<Filter>(&plan.ops.front());
  const auto time = std::ranges::find(scan.columns, scan.table->event_time);
  if (!filter || time == scan.columns.end() || scan.aside) return {};
  std::vector<Expr> terms = expr::conjuncts(filter->condition);
  const TimeRange range = take_time_range(terms, time - scan.columns.begin());
  filter->condition = expr::conjunction(terms);
  if (terms.empty()) plan.ops.erase(plan.ops.begin());
  return range;
}

// The keys by which an operator gathers rows, if it does.
std::optional<std::vector<Expr>> gathering_keys(const Op& op) {
  if (const auto* aggregate = std::get_if<Aggregate>(&op)) return aggregate->keys;
  if (const auto* distinct = std::get_if<Distinct>(&op)) return distinct->keys;
  if (const auto* window = std::get_if<Window>(&op)) return window->partition;
  return std::nullopt;
}

bool works_row_by_row(const Op& op, const std::function<bool(const Join&)>& can_send) {
  if (const auto* join = std::get_if<Join>(&op)) {
    return join->correlations.empty() && !join->keeps_unmatched_right() && can_send(*join);
  }
  return std::holds_alternative<Filter>(op) || std::holds_alternative<Project>(op) ||
         std::holds_alternative<Hop>(op);
}

// If all states take the distinct values of the hash key, each partition can drop its own repeats.
void drop_repeats_ahead(Aggregate& aggregate, const Lineage& lineage, Fragment& fragment) {
  const bool by_partition =
      !aggregate.states.empty() && std::ranges::all_of(aggregate.states, [&](const expr::State& state) {
        return state.distinct && !state.filter && state.inputs == aggregate.states.front().inputs &&
               lineage.colocates(state.inputs);
      });
  if (!by_partition) return;
  Distinct distinct{aggregate.keys};
  distinct.keys.push_back(aggregate.states.front().inputs.front());
  fragment.ops.emplace_back(std::move(distinct));
  fragment.per_partition = true;
  for (expr::State& state : aggregate.states) state.distinct = false;
}

// Adds to the fragment what it can do ahead of `op`, the first operator that needs all partitions' rows.
void reduce_ahead(Op& op, const Lineage& lineage, Fragment& fragment) {
  std::visit(Overloaded{
                 [&](Aggregate& aggregate) {
                   drop_repeats_ahead(aggregate, lineage, fragment);
                   fragment.ops.emplace_back(
                       Aggregate{aggregate.keys, aggregate.states, Aggregate::Phase::kPartial});
                   aggregate.phase = Aggregate::Phase::kMerge;
                 },
                 [&](const Sort& sort) {
                   if (sort.limit || sort.distinct_keys > 0) fragment.ops.emplace_back(sort);
                   if (sort.limit) fragment.race = lineage.race_on(sort.keys.front());
                   fragment.per_partition |= sort.distinct_keys > 0 && lineage.colocates(distinct_keys(sort));
                 },
                 [&](const Limit& limit) {
                   const std::optional<uint64_t> count = row_count(limit);
                   if (!count || !limit.offset.is_constant()) return;
                   const auto rows =
                       static_cast<int64_t>(std::min<uint64_t>(*count + row_offset(limit), INT64_MAX));
                   fragment.ops.emplace_back(Limit{.count = expr::constant(expr::kBigint, rows)});
                 },
                 [&](const Distinct& distinct) { fragment.ops.emplace_back(distinct); },
                 [](const auto&) {},
             },
             op);
}

}  // namespace

std::vector<Type> Fragment::output_types() const {
  std::vector<Type> types = scan_types;
  for (const Op& op : ops) types = types_after(op, std::move(types));
  return types;
}

Fragment split_off_fragment(Plan& plan, const std::function<bool(const Join&)>& can_send) {
  const auto& scan = std::get<TableScan>(plan.source);
  Fragment fragment{
      .table = scan.table->id,
      .table_width = static_cast<uint32_t>(scan.table->schema.size()),
      .aside = scan.aside,
  };
  fragment.scan.time = take_scan_time(plan, scan);
  fragment.scan.columns = scan.columns;
  fragment.scan.fields = scan.fields;
  fragment.scan_types = types_of(plan.source_columns);

  Lineage lineage(scan);
  auto op = plan.ops.begin();
  for (; op != plan.ops.end(); ++op) {
    const std::optional<std::vector<Expr>> keys = gathering_keys(*op);
    if (keys ? !lineage.colocates(*keys) : !works_row_by_row(*op, can_send)) break;
    fragment.per_partition |= keys.has_value();
    lineage.follow(*op);
    fragment.ops.push_back(std::move(*op));
  }
  if (op != plan.ops.end()) reduce_ahead(*op, lineage, fragment);
  plan.ops.erase(plan.ops.begin(), op);

  std::ranges::transform(lineage.bounds(), std::back_inserter(fragment.scan.bounds), storage_bound);
  if (!lineage.drops_all()) fragment.partitions = partitions_with(*scan.table, lineage.bounds());
  return fragment;
}

}  // namespace millrace::query
