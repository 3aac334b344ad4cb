#include "window/definition/ranking.h"

#include <numeric>

#include "column/builder.h"
#include "expr/columns.h"
#include "expr/group_table.h"
#include "lsm/rows/keys.h"

namespace millrace::window {
namespace {

bool comes_before(const Batch& values, std::span<const SortKey> keys, uint32_t a, uint32_t b) {
  for (const SortKey& key : keys) {
    const Column& column = values.columns[key.column];
    const int order = compare_values(column, a, column, b);
    if (order == 0) continue;
    if (column.is_null(a) || column.is_null(b)) return column.is_null(a) == key.nulls_first;
    return (order < 0) != key.descending;
  }
  return false;
}

Batch some_columns(const Batch& batch, size_t first, size_t count) {
  const auto columns = std::span(batch.columns).subspan(first, count);
  return {{columns.begin(), columns.end()}, batch.rows};
}

// A copy, so it keeps no text alive but its own. The last has its columns.
Batch joined(const std::vector<Batch>& batches) {
  BatchBuilder all(types_of(batches.back()));
  for (const Batch& batch : batches) {
    if (batch.rows > 0) all.append(batch);
  }
  return all.view();
}

}  // namespace

Ranking::Ranking(const ViewPlan& plan)
    : count_(plan.top->count),
      key_count_(plan.keys.size()),
      columns_(plan.rank_column()),
      partition_count_(plan.top->partition.size()),
      filter_(plan.top->filter),
      outputs_(plan.outputs) {
  std::iota(columns_.begin(), columns_.end(), 0);
  std::vector<expr::Expr> values;
  const auto sort_by = [&](const Top::Order& order) {
    by_all_.push_back({static_cast<uint32_t>(values.size()), order.descending, order.nulls_first});
    values.push_back(order.value);
  };
  for (const expr::Expr& value : plan.top->partition) sort_by({value});
  std::ranges::for_each(plan.top->order, sort_by);
  for (uint32_t key = 0; key < key_count_; ++key)
    sort_by({expr::column(ViewPlan::kFirstKey + key, plan.keys[key].type)});
  deciding_count_ = values.size() - (plan.top->ties == Top::Ties::kShareRank ? key_count_ : 0);
  values_ = expr::Projection(values);
}

// The rows that fewer than `count_` of their partition come before. Most take one comparison, with the last
// of the best so far.
Rows Ranking::contenders(const Batch& values) const {
  const Batch partition_keys = some_columns(values, 0, partition_count_);
  expr::GroupTable partitions(types_of(partition_keys));
  Rows partition_of;
  partitions.assign(partition_keys, partition_of);

  const auto order = std::span(by_all_).first(deciding_count_).subspan(partition_count_);
  const auto is_better = [&](uint32_t a, uint32_t b) { return comes_before(values, order, a, b); };
  std::vector<Rows> heaps(partitions.size());
  Rows seen;
  for (uint32_t row = 0; row < values.rows; ++row) {
    Rows& best = heaps[partition_of[row]];
    if (best.size() == count_) {
      if (is_better(best.front(), row)) continue;
      std::ranges::pop_heap(best, is_better);
      best.pop_back();
    }
    seen.push_back(row);
    best.push_back(row);
    std::ranges::push_heap(best, is_better);
  }
  std::erase_if(seen, [&](uint32_t row) { return is_better(heaps[partition_of[row]].front(), row); });
  return seen;
}

// The groups at `rows`, which are in order, with their ranks as one more column. The first is left out if it
// is the last of `progress`.
Batch Ranking::ranked(const Batch& groups, const Batch& values, RowSpan rows, Progress& progress) const {
  const auto differs = [&](size_t place, size_t value_count) {
    return place == 0 ||
           comes_before(values, std::span(by_all_).first(value_count), rows[place - 1], rows[place]);
  };
  ColumnBuilder ranks(expr::kBigint);
  for (size_t place = progress.last.rows; place < rows.size(); ++place) {
    progress.in_partition = differs(place, partition_count_) ? 1 : progress.in_partition + 1;
    if (differs(place, deciding_count_)) progress.rank = progress.in_partition;
    ranks.add(progress.rank);
  }
  Batch top = groups.take(rows.subspan(progress.last.rows));
  top.columns.push_back(ranks.view());
  return top;
}

Batch Ranking::keys_of(const Batch& groups) const {
  return some_columns(groups, ViewPlan::kFirstKey, key_count_);
}

void Ranking::nominate(const Batch& groups, WindowResult& result) const {
  if (count_ == 0) return;
  const Batch best = groups.take(contenders(values_.evaluate(groups)));
  result.rows = best.take(order_of(keys_of(best)));
  result.keys = keys_of(result.rows);
}

WindowResult Ranking::decide(WindowResult nominees) const {
  if (nominees.rows.rows == 0) return nominees;
  const Batch groups = std::exchange(nominees.rows, {});
  return with_rows(std::move(nominees), [&] {
    const Batch values = values_.evaluate(groups);
    const Rows some = contenders(values);
    Progress progress;
    return ranked(groups, values, expr::gather(some, sorted_rows(values.take(some), by_all_)), progress);
  });
}

Batch Ranking::next_of(const Batch& some, const Batch& more, const Progress& progress,
                       size_t rows_max) const {
  const Batch groups = joined({progress.last, some, more});
  const Batch values = values_.evaluate(groups);
  Rows rows = sorted_rows(values, by_all_);
  if (progress.last.rows > 0)
    std::erase_if(rows, [&](uint32_t row) { return !comes_before(values, by_all_, 0, row); });
  rows.resize(std::min(rows.size(), rows_max));
  return joined({groups.take(rows)});
}

WindowResult Ranking::decide_next(WindowResult nominees, Progress& progress) const {
  if (nominees.rows.rows == 0) return nominees;
  const Batch groups = joined({progress.last, std::exchange(nominees.rows, {})});
  return with_rows(std::move(nominees), [&] {
    Batch top = ranked(groups, values_.evaluate(groups), lsm::consecutive(groups.rows), progress);
    progress.last = joined({groups.slice(groups.rows - 1, groups.rows)});
    return top;
  });
}

WindowResult Ranking::with_rows(WindowResult window, const std::function<Batch()>& rank) const {
  window.keys = {};
  try {
    Batch top = rank();
    top = top.take(filter_.filter(top));
    window.rows = outputs_.evaluate(top);
    window.keys = keys_of(top);
  } catch (const Error& error) {
    window.error = error;
    if (is_closed(window.status)) window.status = Status::kFailed;
  }
  return window;
}

}  // namespace millrace::window
