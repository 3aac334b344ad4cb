#include "query/exec/remote/portion_reader.h"

#include "column/flags.h"
#include "column/kernels.h"
#include "expr/group_table.h"
#include "expr/rewrite.h"
#include "lsm/summary.h"

namespace millrace::query {
namespace {

// Of one of the table's columns, among those that are scanned.
uint32_t place_of(const Fragment& fragment, uint32_t column) {
  const std::vector<uint32_t>& columns = fragment.scan.columns;
  return static_cast<uint32_t>(std::ranges::find(columns, column) - columns.begin());
}

}  // namespace

PortionReader::PortionReader(const Fragment& fragment, const partition::TableDef& table, Portion portion,
                             const MemoryPtr& memory, size_t readers, lsm::Sieve sieve)
    : fragment_(fragment),
      table_(table),
      pages_(std::move(portion.pages)),
      parts_(std::move(portion.parts)),
      scan_(fragment.scan),
      sieve_(std::move(sieve)),
      holding_(memory) {
  if (fragment.aside) {
    auto aside = std::make_unique<partition::AsideReader>(table, *portion.aside.value,
                                                          memory->limit_bytes() / 2 / readers);
    aside_ = aside.get();
    cursor_ = std::move(aside);
    return;
  }
  for (const Bytes& page : pages_) holding_.set(holding_.bytes() + page.size());
  std::ranges::reverse(parts_);
  if (portion.keys) scan_.bounds.push_back(keys_ = keep_to(*portion.keys));
  if (!fragment.sought) return;
  sought_ = fragment.sought->in_partition(table, portion.partition);
  Batch& keys = sought_->values;
  if (const Column* divided = has_key_ ? sought_->find(keys_.column) : nullptr; divided && keys.rows > 0)
    keys = keys.take(has_key_->filter({{*divided}, keys.rows}));
  if (keys.columns.size() == 1) return;
  std::vector<uint64_t> hashes(keys.rows);
  for (const Column& column : keys.columns) mix_hashes(column, hashes);
  sought_hashes_.insert(hashes.begin(), hashes.end());
}

void PortionReader::open_next_part() {
  for (; !cursor_ && !parts_.empty(); parts_.pop_back()) {
    const lsm::Part& part = parts_.back();
    if (narrowed_ && narrowed_->column == table_.event_time &&
        ((narrowed_->low && narrowed_->low->as<int64_t>()[0] >= micros(part.extent.end)) ||
         (narrowed_->high && narrowed_->high->as<int64_t>()[0] < micros(part.extent.begin))))
      continue;
    lsm::ScanSpec scan = scan_;
    if (sought_) {
      // Each part is searched for the keys of its time.
      const bool has_times = sought_->find(table_.event_time) != nullptr;
      const KeyList keys = sought_->within(table_, part.extent);
      if (keys.values.rows == 0) continue;
      if (has_times || sought_bounds_.empty()) sought_bounds_ = keys.bounds();
      scan.bounds.insert(scan.bounds.begin(), sought_bounds_.begin(), sought_bounds_.end());
    }
    cursor_ = std::move(lsm::scan_parts(std::move(scan), {&part, 1}, sieve_).front());
    if (narrowed_) cursor_->narrow(*narrowed_);
    is_sorted_ = !part.in_memory;
  }
}

// A condition with a long list of pairs takes as long for each row, so it should get few.
Batch PortionReader::with_sought_keys(const Batch& batch) const {
  std::vector<uint64_t> hashes(batch.rows);
  for (const uint32_t column : fragment_.sought->columns)
    mix_hashes(batch.columns[place_of(fragment_, column)], hashes);
  Rows kept;
  for (uint32_t row = 0; row < batch.rows; ++row) {
    if (sought_hashes_.contains(hashes[row])) kept.push_back(row);
  }
  return batch.take(kept);
}

// Returns the hint that lets storage skip most of the other keys.
lsm::Bound PortionReader::keep_to(const Portion::Keys& keys) {
  key_place_ = place_of(fragment_, keys.column);
  const Expr key = expr::column(0, fragment_.scan_types.at(key_place_));
  lsm::Bound hint{.column = keys.column};
  std::vector<Expr> terms;
  if (keys.low) {
    terms.push_back(expr::call(">=", {key, *keys.low}));
    hint.low = expr::repeat(*keys.low);
  }
  if (keys.high) {
    terms.push_back(expr::call("<", {key, *keys.high}));
    hint.high = expr::repeat(*keys.high);
  }
  has_key_.emplace(expr::conjunction(std::move(terms)));
  return hint;
}

std::optional<Batch> PortionReader::next() {
  if (!pages_.empty()) {
    Batch batch = from_bytes<Batch>(pages_.back());
    pages_.pop_back();
    return batch;
  }
  if (!cursor_) {
    open_next_part();
    return cursor_ ? std::optional(Batch()) : std::nullopt;
  }
  std::optional<Batch> batch = cursor_->next();
  if (aside_ != nullptr) holding_.set(aside_->memory_bytes());
  if (!batch) {
    aside_ = nullptr;
    cursor_.reset();
  }
  if (!batch || batch->rows == 0) return Batch();
  if (fragment_.aside) return wanted_aside(*batch);
  if (!sought_hashes_.empty()) batch = with_sought_keys(*batch);
  return has_key_ && batch->rows > 0 ? with_own_keys(std::move(*batch), key_place_) : std::move(batch);
}

std::optional<Batch> PortionReader::next_summaries(const lsm::SummarySpec& spec) {
  std::optional<Batch> rows = cursor_->next_summaries(spec);
  if (!has_key_ || !rows || rows->rows == 0) return rows;
  // Portions go by a key only if rows are gathered by it.
  const auto key = std::ranges::find(spec.columns, lsm::SummaryColumn{keys_.column, lsm::Statistic::kCommon});
  return with_own_keys(std::move(*rows), key - spec.columns.begin());
}

Batch PortionReader::with_own_keys(Batch batch, size_t key_place) {
  const Column& keys = batch.columns.at(key_place);
  if (is_sorted_ && (!keys_.low || compare_values(keys, 0, *keys_.low, 0) >= 0) &&
      (!keys_.high || compare_values(keys, batch.rows - 1, *keys_.high, 0) < 0))
    return batch;
  return batch.take(has_key_->filter({{keys}, batch.rows}));
}

void PortionReader::narrow(lsm::Bound bound) {
  if (cursor_) cursor_->narrow(bound);
  narrowed_ = std::move(bound);
}

void PortionReader::stop_seeking(const Batch& found) {
  if (parts_.empty()) return;
  const Rows settled =
      rows_where(found.rows, [times = found.columns[1].as<int64_t>(), end = micros(parts_.back().extent.end)](
                                 size_t row) { return times[row] >= end; });
  if (settled.empty()) return;
  expr::GroupTable keys({found.columns[0].type});
  Rows groups;
  keys.assign({{found.columns[0].take(settled)}, settled.size()}, groups);
  keys.find(sought_->values, groups);
  const Rows open = rows_where(
      groups.size(), [at = groups.data()](size_t row) { return at[row] == expr::GroupTable::kNoGroup; });
  if (open.size() < groups.size()) sought_bounds_.clear();
  sought_->values = sought_->values.take(open);
}

lsm::Sieve sieve_for(const Fragment& fragment) {
  const auto* filter = fragment.ops.empty() ? nullptr : std::get_if<Filter>(&fragment.ops.front());
  if (!filter || fragment.sought) return {};
  std::vector<Expr> terms = expr::conjuncts(filter->condition);
  std::erase_if(terms, [&](const Expr& term) {
    const auto is_field = [&](uint32_t place) { return fragment.scan.fields.contains(place); };
    return expr::can_fail(term) || std::ranges::any_of(expr::columns_used(term), is_field);
  });
  // Storage tries the bounds anyway.
  if (std::ranges::all_of(terms, [](const Expr& term) { return expr::as_bound(term).has_value(); }))
    return {};
  const Expr condition = expr::conjunction(std::move(terms));
  const std::set<uint32_t> used = expr::columns_used(condition);
  if (used.size() == fragment.scan.columns.size()) return {};
  return {{used.begin(), used.end()},
          [test = expr::Evaluator(condition)](const Batch& rows) { return test.filter(rows); }};
}

// The table may have gained columns since the query was planned, and they come before aside_reason.
Batch PortionReader::wanted_aside(const Batch& all) const {
  const size_t planned = fragment_.table_width;
  Batch wanted{.rows = all.rows};
  for (const uint32_t column : fragment_.scan.columns)
    wanted.columns.push_back(
        all.columns[column < planned ? column : column + table_.schema.size() - planned]);
  return wanted;
}

}  // namespace millrace::query
