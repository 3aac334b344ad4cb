#include "query/plan/fragment.h"

#include <algorithm>

#include "query/parse/overloaded.h"
#include "query/plan/column_origins.h"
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

bool works_row_by_row(const Op& op) {
  if (const auto* join = std::get_if<Join>(&op)) {
    return join->timing != Join::Timing::kOnDemand && !join->keeps_unmatched_right() &&
           join->right_pages.pages.empty();
  }
  if (const auto* lookup = std::get_if<Lookup>(&op)) return reads_dimension_first(*lookup);
  return std::holds_alternative<Filter>(op) || std::holds_alternative<Project>(op) ||
         std::holds_alternative<Hop>(op) || std::holds_alternative<Unnest>(op);
}

bool has_partner(const Op& op) {
  const auto* join = std::get_if<Join>(&op);
  return join && !join->partner.empty();
}

bool stays_in_partition(const Op& op, const Lineage& lineage) {
  if (const auto* lookup = std::get_if<Lookup>(&op); lookup && lineage.finds_in_partition(*lookup))
    return true;
  const std::optional<std::vector<Expr>> keys = gathering_keys(op);
  return keys ? lineage.colocates(*keys) : works_row_by_row(op);
}

// Whether the first operator keeps a row for each key inside the partitions, and a later one undoes its
// order.
bool picks_in_partition(std::span<const Op> ops, const Lineage& lineage) {
  const auto* sort = std::get_if<Sort>(&ops.front());
  if (!sort || sort->distinct_keys == 0 || sort->limit || !lineage.colocates(distinct_keys(*sort)))
    return false;
  const auto next = std::ranges::find_if_not(ops.subspan(1), works_row_by_row);
  if (next == ops.end()) return false;
  const auto* window = std::get_if<Window>(&*next);
  if (window) return window->partition == distinct_keys(*sort);
  const auto* aggregate = std::get_if<Aggregate>(&*next);
  return aggregate != nullptr && aggregate->keys.empty();
}

// What can be done to each share of the input of `op`, which needs all of it, to make that smaller. Changes
// `op` to take the result.
std::optional<Op> reducer_for(Op& op) {
  using Reducer = std::optional<Op>;
  return std::visit(
      Overloaded{
          [](Aggregate& aggregate) -> Reducer {
            aggregate.phase = Aggregate::Phase::kMerge;
            return Aggregate{aggregate.keys, aggregate.states, Aggregate::Phase::kPartial};
          },
          [](Sort& sort) { return sort.limit || sort.distinct_keys > 0 ? Reducer(sort) : std::nullopt; },
          [](Limit& limit) -> Reducer {
            const std::optional<uint64_t> count = row_count(limit);
            if (!count || !limit.offset.is_constant()) return std::nullopt;
            const auto rows = static_cast<int64_t>(std::min<uint64_t>(*count + row_offset(limit), INT64_MAX));
            return Limit{.count = expr::constant(expr::kBigint, rows)};
          },
          [](Distinct& distinct) -> Reducer { return Distinct{distinct.keys, true}; },
          [](auto&) { return Reducer(); },
      },
      op);
}

// `ops` are the first that need rows of several partitions.
bool may_shuffle(std::span<const Op> ops) {
  if (gathering_keys(ops.front()).value_or(std::vector<Expr>()).empty()) return false;
  // DISTINCT with a LIMIT ends as soon as it has enough, and a shuffle would read everything first.
  const auto next = std::ranges::find_if_not(
      ops.subspan(1), [](const Op& op) { return std::holds_alternative<Project>(op); });
  return !std::holds_alternative<Distinct>(ops.front()) || next == ops.end() ||
         !std::holds_alternative<Limit>(*next);
}

// Adds to the fragment what it can do ahead of those operators.
void reduce_ahead(std::span<Op> ops, const Lineage& lineage, Fragment& fragment) {
  if (std::optional<Op> reducer = reducer_for(ops.front())) fragment.ops.push_back(std::move(*reducer));
  if (may_shuffle(ops)) fragment.shuffle = {ops.front()};
  if (const auto* sort = std::get_if<Sort>(&ops.front())) {
    if (sort->limit) fragment.race = lineage.race_on(sort->keys.front());
    fragment.per_partition |= sort->distinct_keys > 0 && lineage.colocates(distinct_keys(*sort));
  }
}

// Of the input of a plan's operator, if all before that run inside the partitions of a table.
std::optional<Lineage> lineage_at(const Plan& plan, size_t op_count) {
  const auto* scan = std::get_if<TableScan>(&plan.source);
  if (!scan) return std::nullopt;
  Lineage lineage(*scan);
  for (const Op& op : std::span(plan.ops).first(op_count)) {
    if (!stays_in_partition(op, lineage)) return std::nullopt;
    lineage.follow(op);
  }
  return lineage;
}

}  // namespace

std::vector<Type> Fragment::output_types() const {
  std::vector<Type> types = scan_types;
  for (const Op& op : ops) types = types_after(op, std::move(types));
  return types;
}

bool Fragment::has_partners() const { return std::ranges::any_of(ops, has_partner); }

bool Fragment::joins_colocated() const {
  return std::ranges::any_of(ops, [](const Op& op) {
    const auto* lookup = std::get_if<Lookup>(&op);
    return lookup && !lookup->held;
  });
}

Fragment split_off_fragment(Plan& plan) {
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
    const bool picks = picks_in_partition({op, plan.ops.end()}, lineage);
    if (!picks && !stays_in_partition(*op, lineage)) break;
    fragment.per_partition |= picks || gathering_keys(*op).has_value() || has_partner(*op);
    lineage.follow(*op);
    fragment.ops.push_back(std::move(*op));
  }
  if (op != plan.ops.end()) reduce_ahead({op, plan.ops.end()}, lineage, fragment);
  plan.ops.erase(plan.ops.begin(), op);

  std::ranges::transform(lineage.bounds(), std::back_inserter(fragment.scan.bounds), window::storage_bound);
  fragment.sought = lineage.sought();
  if (!lineage.drops_all()) fragment.partitions = partitions_with(*scan.table, lineage.bounds());
  return fragment;
}

std::optional<size_t> op_that_keeps_latest(const Fragment& fragment, const partition::TablePtr& table) {
  // A lookup that has been sent no longer has its dimension's plan.
  const auto op = std::ranges::find_if(fragment.ops, [](const Op& each) {
    return std::holds_alternative<Lookup>(each) || !works_row_by_row(each);
  });
  const auto* sort = op == fragment.ops.end() ? nullptr : std::get_if<Sort>(&*op);
  if (!sort || sort->distinct_keys != 1 || sort->keys.size() < 2 || !sort->keys[1].descending ||
      !fragment.per_partition || !fragment.sought || fragment.sought->columns.size() != 1)
    return std::nullopt;
  Lineage lineage(TableScan{table, fragment.scan.columns});
  std::for_each(fragment.ops.begin(), op, [&](const Op& earlier) { lineage.follow(earlier); });
  const bool is_by_key_and_time = lineage.origin(sort->keys[0].value) == fragment.sought->columns[0] &&
                                  lineage.origin(sort->keys[1].value) == table->event_time;
  return is_by_key_and_time ? std::optional<size_t>(op - fragment.ops.begin()) : std::nullopt;
}

std::vector<Op> split_off_shard_ops(Plan& plan) {
  const auto end = std::find_if_not(plan.ops.begin() + 1, plan.ops.end(), works_row_by_row);
  std::vector<Op> ops(std::move_iterator(plan.ops.begin()), std::move_iterator(end));
  plan.ops.erase(plan.ops.begin(), end);
  if (std::optional<Op> reducer = plan.ops.empty() ? std::nullopt : reducer_for(plan.ops.front()))
    ops.push_back(std::move(*reducer));
  return ops;
}

std::optional<Fragment> partner_for(const Plan& plan, size_t join_at, const Plan& right) {
  const auto& join = std::get<Join>(plan.ops[join_at]);
  const std::optional<Lineage> theirs = lineage_at(right, right.ops.size());
  const std::optional<Lineage> ours = theirs ? lineage_at(plan, join_at) : std::nullopt;
  if (!ours || !theirs || !works_row_by_row(plan.ops[join_at])) return std::nullopt;

  std::vector<Type> input = types_of(plan.source_columns);
  for (const Op& op : std::span(plan.ops).first(join_at)) input = types_after(op, std::move(input));
  std::vector<Expr> right_keys;
  right_keys.reserve(join.right_keys.size());
  for (const Expr& key : join.right_keys) right_keys.push_back(shift_columns(key, -std::ssize(input)));
  if (!ours->pairs_partitions(join.left_keys, *theirs, right_keys)) return std::nullopt;
  Plan whole = right;
  return split_off_fragment(whole);
}

}  // namespace millrace::query
