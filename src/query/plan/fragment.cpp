#include "query/plan/fragment.h"

#include <algorithm>

#include "column/builder.h"
#include "column/kernels.h"
#include "expr/rewrite.h"
#include "query/overloaded.h"

namespace millrace::query {
namespace {

using Relation = expr::Bound::Relation;

// Past this many combinations of key values, every partition is asked.
constexpr size_t kKeysMax = 4096;

bool limits_below(Relation relation) {
  return relation != Relation::kLess && relation != Relation::kLessOrEqual;
}
bool limits_above(Relation relation) {
  return relation != Relation::kGreater && relation != Relation::kGreaterOrEqual;
}

Column column_of(std::span<const Expr> constants) {
  ColumnBuilder values(constants.front().type);
  for (const Expr& constant : constants) values.append(expr::repeat(constant), 0, 1);
  return values.view();
}

lsm::Bound storage_bound(const expr::Bound& bound, uint32_t table_column) {
  const Batch values{{column_of(bound.values)}, bound.values.size()};
  const Rows order = sorted_rows(values, std::array{SortKey{0}});
  lsm::Bound hint{.column = table_column};
  if (limits_below(bound.relation)) hint.low = values.columns[0].take(std::span(order).first(1));
  if (limits_above(bound.relation)) hint.high = values.columns[0].take(std::span(order).last(1));
  return hint;
}

// Every combination of the values that `bounds` allow the hash key, if they are few.
std::optional<Batch> possible_keys(const TableScan& scan, std::span<const expr::Bound> bounds) {
  Batch keys{.rows = 1};
  for (const uint32_t key_column : scan.table->hash_key) {
    const auto bound = std::ranges::find_if(bounds, [&](const expr::Bound& candidate) {
      return candidate.relation == Relation::kEqual && scan.columns[candidate.column] == key_column;
    });
    if (bound == bounds.end() || keys.rows * bound->values.size() > kKeysMax) return std::nullopt;
    Rows earlier;
    Rows added;
    for (uint32_t i = 0; i < keys.rows * bound->values.size(); ++i) {
      earlier.push_back(i % keys.rows);
      added.push_back(i / keys.rows);
    }
    keys = keys.take(earlier);
    keys.columns.push_back(column_of(bound->values).take(added));
  }
  return keys;
}

std::vector<partition::PartitionId> partitions_with(const TableScan& scan,
                                                    std::span<const expr::Bound> bounds) {
  const std::optional<Batch> keys = possible_keys(scan, bounds);
  if (!keys || keys->columns.empty()) return scan.table->partition_ids();
  std::vector<uint64_t> hashes(keys->rows);
  for (const Column& column : keys->columns) mix_hashes(column, hashes);
  std::set<partition::PartitionId> found;
  for (const uint64_t hash : hashes) found.insert(scan.table->partition_of(hash));
  return {found.begin(), found.end()};
}

// Narrows the scan by the plan's first filter, and drops the terms that the scan then applies itself.
void narrow_scan(Plan& plan, const TableScan& scan, Fragment& fragment) {
  auto* filter = plan.ops.empty() ? nullptr : std::get_if<Filter>(&plan.ops.front());
  if (!filter) return;
  std::vector<Expr> terms = expr::conjuncts(filter->condition);
  const auto time = std::ranges::find(scan.columns, scan.table->event_time);
  if (time != scan.columns.end()) fragment.scan.time = take_time_range(terms, time - scan.columns.begin());

  std::vector<expr::Bound> bounds;
  for (const Expr& term : terms) {
    std::optional<expr::Bound> bound = expr::as_bound(term);
    if (!bound || bound->values.empty()) continue;
    fragment.scan.bounds.push_back(storage_bound(*bound, scan.columns[bound->column]));
    bounds.push_back(std::move(*bound));
  }
  fragment.partitions = partitions_with(scan, bounds);
  if (std::ranges::any_of(terms, &Expr::is_constant)) fragment.partitions.clear();  // FALSE or NULL.

  filter->condition = expr::conjunction(terms);
  if (terms.empty()) plan.ops.erase(plan.ops.begin());
}

// Follows the table's columns through the operators, to see which of them keep to one partition.
class Lineage {
 public:
  explicit Lineage(const TableScan& scan)
      : hash_key_(scan.aside ? std::vector<uint32_t>() : scan.table->hash_key), origins_(scan.columns) {
    if (!scan.aside) never_null_.insert(scan.table->key.begin(), scan.table->key.end());
  }

  // Whether rows that agree in `keys` are always in the same partition.
  bool colocates(std::span<const Expr> keys) const {
    return !hash_key_.empty() && std::ranges::all_of(hash_key_, [&](uint32_t column) {
      return std::ranges::any_of(keys, [&](const Expr& key) { return origin(key) == column; });
    });
  }

  void follow(const Op& op) {
    if (const auto* filter = std::get_if<Filter>(&op)) note_condition(filter->condition);
    if (const auto* project = std::get_if<Project>(&op)) redefine(project->values);
    if (const auto* aggregate = std::get_if<Aggregate>(&op)) redefine(aggregate->keys);
  }

  // Whether rows that are worse in `key` than some others may be left unread.
  std::optional<Fragment::Race> race_on(const Order& key) const {
    const uint32_t column = origin(key.value);
    if (column == kComputed || (key.nulls_first && !never_null_.contains(column))) return std::nullopt;
    return Fragment::Race{column, key.descending};
  }

 private:
  static constexpr uint32_t kComputed = UINT32_MAX;

  uint32_t origin(const Expr& value) const {
    return value.is_column() && value.index < origins_.size() ? origins_[value.index] : kComputed;
  }

  void note_condition(const Expr& condition) {
    for (const Expr& term : expr::conjuncts(condition)) {
      if (term.is_call("not") && term.args[0].is_call("is null")) {
        never_null_.insert(origin(term.args[0].args[0]));
      } else if (const std::optional<expr::Bound> bound = expr::as_bound(term)) {
        never_null_.insert(origin(expr::column(bound->column, {})));
      }
    }
  }

  void redefine(std::span<const Expr> values) {
    std::vector<uint32_t> origins;
    for (const Expr& value : values) origins.push_back(origin(value));
    origins_ = std::move(origins);
  }

  std::vector<uint32_t> hash_key_;
  std::vector<uint32_t> origins_;
  std::set<uint32_t> never_null_;
};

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
                   if (sort.limit && !fragment.per_partition && !fragment.aside)
                     fragment.race = lineage.race_on(sort.keys.front());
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

TimeRange take_time_range(std::vector<Expr>& terms, uint32_t column) {
  TimeRange range;
  std::erase_if(terms, [&](const Expr& term) {
    const std::optional<expr::Bound> bound = expr::as_bound(term);
    if (!bound || bound->column != column || bound->values.empty()) return false;
    const auto [low, high] = std::ranges::minmax(bound->values, {}, &Expr::as<int64_t>);
    const auto edge = [](const Expr& value, bool just_after) {
      return std::clamp(timestamp(value.as<int64_t>()), kBeginningOfTime, kEndOfTime) + Duration(just_after);
    };
    if (limits_below(bound->relation)) {
      range.begin = std::max(range.begin, edge(low, bound->relation == Relation::kGreater));
    }
    if (limits_above(bound->relation)) {
      range.end = std::min(range.end, edge(high, bound->relation != Relation::kLess));
    }
    return bound->values.size() == 1;
  });
  range.end = std::max(range.begin, range.end);
  return range;
}

Fragment split_off_fragment(Plan& plan, const std::function<bool(const Join&)>& can_send) {
  const auto& scan = std::get<TableScan>(plan.source);
  Fragment fragment{.table = scan.table->id,
                    .table_width = static_cast<uint32_t>(scan.table->schema.size()),
                    .aside = scan.aside,
                    .partitions = scan.table->partition_ids()};
  if (!scan.aside) narrow_scan(plan, scan, fragment);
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
  return fragment;
}

}  // namespace millrace::query
