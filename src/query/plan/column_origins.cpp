#include "query/plan/column_origins.h"

#include "base/stoppable.h"
#include "expr/evaluator.h"
#include "query/parse/errors.h"
#include "query/parse/overloaded.h"
#include "query/plan/scan_bounds.h"

namespace millrace::query {
namespace {

// A join narrows the scan by its keys if its right side has no more rows than this.
constexpr size_t kJoinKeysMax = 1024;
// Or than this, for those of its keys that are in the primary key.
constexpr size_t kSoughtKeysMax = size_t{1} << 16;

// A plan is made on the loop, and can do without them. An error is the join's to raise, if it matters.
std::optional<Column> values_if_able(const Expr& value, const Batch& rows) {
  try {
    return within_units(kLoopUnitsMax, [&] { return expr::Evaluator(value).evaluate(rows); });
  } catch (const Error& error) {
    if (!is_data_error(error)) throw;
    return std::nullopt;
  }
}

}  // namespace

Lineage::Lineage(const TableScan& scan)
    : table_(scan.table->id), partition_count_(scan.table->partitions.size()), origins_(scan.columns) {
  if (scan.aside) {
    std::ranges::fill(origins_, kComputed);
  } else {
    if (keeps_equal_keys_together(*scan.table)) hash_key_ = scan.table->hash_key;
    key_ = lsm::Shape{.key = scan.table->key, .time = scan.table->event_time}.order();
    never_null_.insert(scan.table->key.begin(), scan.table->key.end());
  }
}

bool Lineage::colocates(std::span<const Expr> keys) const {
  return !hash_key_.empty() && std::ranges::all_of(hash_key_, [&](uint32_t column) {
    return std::ranges::any_of(keys, [&](const Expr& key) { return origin(key) == column; });
  });
}

bool Lineage::pairs_partitions(std::span<const Expr> keys, const Lineage& other,
                               std::span<const Expr> other_keys) const {
  const auto is_paired = [&](uint32_t column, uint32_t other_column) {
    for (size_t i = 0; i < keys.size(); ++i) {
      if (origin(keys[i]) == column && other.origin(other_keys[i]) == other_column) return true;
    }
    return false;
  };
  return !hash_key_.empty() && partition_count_ == other.partition_count_ &&
         std::ranges::equal(hash_key_, other.hash_key_, is_paired);
}

bool Lineage::finds_in_partition(const Lookup& lookup) const {
  return !hash_key_.empty() && colocated_with(lookup) == table_ &&
         std::ranges::equal(lookup.keys, hash_key_, {}, std::bind_front(&Lineage::origin, this));
}

std::optional<Fragment::Race> Lineage::race_on(const Order& key) const {
  const uint32_t column = origin(key.value);
  if (gathered_ || column == kComputed || (key.nulls_first && !never_null_.contains(column)))
    return std::nullopt;
  return Fragment::Race{column, key.descending};
}

void Lineage::follow(const Op& op) {
  std::visit(
      Overloaded{
          [&](const Filter& filter) {
            for (const Expr& term : expr::conjuncts(filter.condition)) note_term(term);
          },
          [&](const Project& project) { redefine(project.values); },
          [&](const Unnest&) { origins_.insert(origins_.end(), types_after(op, {}).size(), kComputed); },
          [&](const Lookup&) { origins_.insert(origins_.end(), types_after(op, {}).size(), kComputed); },
          [&](const Hop&) { origins_.insert(origins_.end(), 2, kComputed); },
          [&](const Join& join) { follow_join(join); },
          [&](const Aggregate& aggregate) {
            redefine(aggregate.keys);
            gathered_ = true;
          },
          [&](const auto&) { gathered_ = true; },
      },
      op);
}

uint32_t Lineage::origin(const Expr& value) const {
  return value.is_column() && value.index < origins_.size() ? origins_[value.index] : kComputed;
}

void Lineage::redefine(std::span<const Expr> values) {
  std::vector<uint32_t> origins;
  for (const Expr& value : values) origins.push_back(origin(value));
  origins_ = std::move(origins);
  if_marked_.clear();
  sought_if_marked_.clear();
}

void Lineage::note_term(const Expr& term) {
  if (gathered_) return;
  drops_all_ |= term.is_constant() && term != expr::boolean(true);
  if (term.is_call("not") && term.args[0].is_call("is null")) {
    never_null_.insert(origin(term.args[0].args[0]));
  } else if (term.is_column()) {
    for (const expr::Bound& bound : if_marked_[term.index]) note_bound(bound);
    note_keys(sought_if_marked_[term.index]);
  } else if (term.is_call("or")) {
    note_keys(keys_of_alternatives(term.args));
  } else if (const std::optional<expr::Bound> bound = expr::as_bound(term)) {
    note_bound(*bound);
    if (bound->values.size() > 1 && can_seek_by(term.args[0]))
      note_keys({{origins_[bound->column]}, {{window::column_of(bound->values)}, bound->values.size()}});
  }
}

bool Lineage::can_seek_by(const Expr& value) const {
  return std::ranges::count(key_, origin(value)) > 0 && !has_spellings(value);
}

// The columns to which every alternative gives one value, as those of (a, b) IN ((1, 2), (3, 4)) do.
KeyList Lineage::keys_of_alternatives(std::span<const Expr> alternatives) const {
  std::map<uint32_t, std::vector<Expr>> listed;
  for (size_t i = 0; i < alternatives.size(); ++i) {
    for (const Expr& term : expr::conjuncts(alternatives[i])) {
      if (!term.is_call("=") || !expr::as_bound(term) || !can_seek_by(term.args[0])) continue;
      std::vector<Expr>& values = listed[origin(term.args[0])];
      if (values.size() == i) values.push_back(term.args[1]);
    }
  }
  KeyList keys{.values = {.rows = alternatives.size()}};
  for (const auto& [column, values] : listed) {
    if (values.size() < alternatives.size()) continue;
    keys.columns.push_back(column);
    keys.values.columns.push_back(window::column_of(values));
  }
  return keys;
}

// Of several lists, the one with most columns is likely to leave fewest records.
void Lineage::note_keys(KeyList keys) {
  if (keys.columns.empty() || !keys.find(key_.front())) return;
  if (sought_ && sought_->columns.size() >= keys.columns.size()) return;
  Rows whole;
  for (uint32_t row = 0; row < keys.values.rows; ++row) {
    if (std::ranges::none_of(keys.values.columns, [&](const Column& key) { return key.is_null(row); }))
      whole.push_back(row);
  }
  sought_ = {std::move(keys.columns), keys.values.take(whole)};
}

void Lineage::note_bound(expr::Bound bound) {
  bound.column = origins_[bound.column];
  if (bound.column == kComputed || bound.values.empty()) return;
  never_null_.insert(bound.column);
  bounds_.push_back(std::move(bound));
}

void Lineage::follow_join(const Join& join) {
  if (gathered_) return;
  const bool has_its_rows = join.partner.empty() && join.right_pages.pages.empty();
  const auto width = static_cast<uint32_t>(origins_.size());
  KeyList sought{.values = {.rows = join.right_rows.rows}};
  for (size_t i = 0; i < join.left_keys.size() && join.right_rows.rows <= kSoughtKeysMax; ++i) {
    if (origin(join.left_keys[i]) == kComputed) continue;
    const std::optional<Column> keys =
        values_if_able(shift_columns(join.right_keys[i], -int64_t{width}), join.right_rows);
    if (!keys) continue;
    if (has_its_rows && can_seek_by(join.left_keys[i]) && keys->type == join.left_keys[i].type) {
      sought.columns.push_back(origin(join.left_keys[i]));
      sought.values.columns.push_back(*keys);
    }
    if (join.right_rows.rows > kJoinKeysMax) continue;
    expr::Bound bound{join.left_keys[i].index, expr::Bound::Relation::kEqual};
    for (size_t row = 0; row < join.right_rows.rows; ++row) {
      if (!keys->is_null(row)) bound.values.push_back(expr::constant(*keys, row));
    }
    if (join.adds_mark()) if_marked_[width].push_back(bound);
    if (!join.keeps_unmatched_left()) note_bound(std::move(bound));
  }
  if (join.adds_mark()) sought_if_marked_[width] = sought;
  if (!join.keeps_unmatched_left()) note_keys(std::move(sought));
  origins_.insert(origins_.end(), join.adds_mark() ? 1 : join.right_types.size(), kComputed);
}

}  // namespace millrace::query
