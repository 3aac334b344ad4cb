#include "window/panes/scan.h"

#include <bit>

#include "column/flags.h"
#include "expr/rewrite.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr size_t kStepRows = 256 * 1024;
constexpr size_t kStepBatches = 512;
constexpr size_t kRecentPanes = 1024;

std::set<uint32_t> columns_aggregated(const PaneSetDef& def) {
  std::set<uint32_t> columns;
  for (const Expr& key : def.keys) expr::add_columns_used(key, columns);
  for (const expr::State& state : def.states) {
    if (state.filter) expr::add_columns_used(*state.filter, columns);
    for (const Expr& input : state.inputs) expr::add_columns_used(input, columns);
  }
  return columns;
}

std::optional<lsm::Bound> as_hint(const Expr& term) {
  using Relation = expr::Bound::Relation;
  const std::optional<expr::Bound> bound = expr::as_bound(term);
  if (!bound || bound->values.size() != 1) return {};
  const Relation relation = bound->relation;
  lsm::Bound hint{bound->column};
  if (relation != Relation::kLess && relation != Relation::kLessOrEqual) hint.low = expr::repeat(bound->values[0]);
  if (relation != Relation::kGreater && relation != Relation::kGreaterOrEqual) {
    hint.high = expr::repeat(bound->values[0]);
  }
  return hint;
}

}  // namespace

ScanPlan::ScanPlan(SharedPaneSet set, uint32_t event_time, TimeRange range, TimeRange live)
    : set_(std::move(set)), event_time_(event_time), live_(live), spec_{.time = range}, keys_(set_->def.keys) {
  const PaneSetDef& def = set_->def;
  std::set<uint32_t> columns = columns_aggregated(def);
  aggregated_columns_.assign(columns.begin(), columns.end());
  for (const Expr& term : def.filter) expr::add_columns_used(term, columns);
  for (const Dimension& dimension : def.classes.dimensions) expr::add_columns_used(dimension.operand, columns);
  if (pane_at(range.begin) != range) columns.insert(event_time);
  spec_.columns.assign(columns.begin(), columns.end());
  class_column_ = columns.empty() ? 0 : *columns.rbegin() + 1;
  if (def.has_class_key()) keys_.push_back(expr::column(class_column_, expr::kInteger));

  Terms terms = def.filter;
  if (!def.classes.dimensions.empty()) {
    classifier_.emplace(def.classes);
    terms.insert(terms.end(), classifier_->screen().begin(), classifier_->screen().end());
  }
  for (const Expr& term : terms) {
    if (std::optional<lsm::Bound> hint = as_hint(term)) spec_.bounds.push_back(std::move(*hint));
  }
  filter_can_fail_ = std::ranges::any_of(terms, expr::can_fail);
  if (!terms.empty()) filter_.emplace(expr::conjunction(std::move(terms)));
}

TimeRange ScanPlan::pane_at(Timestamp time) const {
  const TimeRange pane = intersection(set_->between_edges(time), spec_.time);
  if (!live_.contains(time)) return time < live_.begin ? intersection(pane, {.end = live_.begin}) : intersection(pane, {.begin = live_.end});
  const Timestamp start = floor_to(time, kLivePaneMax);
  return intersection(intersection(pane, live_), {start, start + kLivePaneMax});
}

Scan::Scan(std::shared_ptr<const ScanPlan> plan, std::vector<std::unique_ptr<lsm::Cursor>> cursors)
    : plan_(std::move(plan)), cursors_(std::move(cursors)) {}

bool Scan::step() {
  const uint64_t enough = records_read_ + kStepRows;
  for (size_t batches = 0; batches < kStepBatches && records_read_ < enough && !cursors_.empty(); ++batches) {
    std::optional<Batch> batch = cursors_.back()->next();
    if (!batch) {
      cursors_.pop_back();
    } else if (batch->rows > 0) {
      records_read_ += batch->rows;
      add(std::move(*batch), intersection(cursors_.back()->extent(), plan_->spec_.time));
    }
  }
  return !cursors_.empty();
}

void Scan::add(Batch scanned, TimeRange extent) {
  const ScanPlan& plan = *plan_;
  Batch batch{std::vector<Column>(plan.class_column_ + 1), scanned.rows};
  for (size_t i = 0; i < scanned.columns.size(); ++i) batch.columns[plan.spec_.columns[i]] = std::move(scanned.columns[i]);

  std::optional<Rows> rows;
  // A filter that can fail is left to each pane, so that the error stays with the record's own windows.
  if (plan.filter_ && !plan.filter_can_fail_) rows = plan.filter_->filter(batch);
  if (rows && rows->empty()) return;
  const Column classes = plan.classifier_ ? plan.classifier_->classify(batch, rows) : Column();
  if (rows && rows->empty()) return;
  if (rows && rows->size() == batch.rows) rows.reset();

  Filling& first = pane_at(extent.begin);
  if (extent.end <= first.range.end) return add_to(first, batch, rows, classes);
  const Column times = rows ? batch.columns[plan.event_time_].take(*rows) : batch.columns[plan.event_time_];
  std::vector<Filling*> touched;
  distribute(times.as<int64_t>(), touched);
  for (Filling* pane : touched) {
    Rows some = std::exchange(pane->rows, {});
    if (touched.size() == 1) return add_to(*pane, batch, rows, classes);
    const Column their_classes = plan.classifier_ ? classes.take(some) : Column();
    if (rows) {
      for (uint32_t& row : some) row = (*rows)[row];
    }
    add_to(*pane, batch, some, their_classes);
  }
}

void Scan::distribute(std::span<const int64_t> times, std::vector<Filling*>& touched) {
  // Records that are still in the order of their arrival are mostly in one pane.
  Filling* usual = &pane_at(timestamp(times[times.size() / 2]));
  const auto is_usual = [times = times.data(), begin = micros(usual->range.begin), end = micros(usual->range.end)](size_t row) {
    return (times[row] >= begin) && (times[row] < end);
  };
  usual->rows = rows_where(times.size(), is_usual);
  touched.push_back(usual);
  if (recent_.empty()) {
    recent_shift_ = std::bit_width(static_cast<uint64_t>((usual->range.end - usual->range.begin).count()) / 32);
    recent_.assign(kRecentPanes, usual);
  }
  for (const uint32_t row : rows_where(times.size(), [is_usual](size_t row) { return !is_usual(row); })) {
    Filling*& pane = recent_[static_cast<uint64_t>(times[row] >> recent_shift_) % kRecentPanes];
    if (!pane->range.contains(timestamp(times[row]))) pane = &pane_at(timestamp(times[row]));
    if (pane->rows.empty()) touched.push_back(pane);
    pane->rows.push_back(row);
  }
}

void Scan::add_to(Filling& pane, const Batch& batch, expr::Selection rows, Column classes) const {
  try {
    Rows passed;
    if (plan_->filter_can_fail_) rows = passed = plan_->filter_->filter(batch, rows);
    // Several states tend to read the same column, so it is gathered once for all.
    Batch selected{std::vector<Column>(batch.columns.size()), rows ? rows->size() : batch.rows};
    for (const uint32_t column : plan_->aggregated_columns_) {
      selected.columns[column] = rows ? batch.columns[column].take(*rows) : batch.columns[column];
    }
    selected.columns.back() = std::move(classes);
    pane.records += selected.rows;
    if (!pane.error) pane.cells.add(selected);
  } catch (const Error& error) {
    ++pane.records;
    // The least message wins, so that it seldom matters in which order the records are met.
    if (!pane.error || error.message() < pane.error->message()) pane.error = error;
  }
}

Scan::Filling& Scan::pane_at(Timestamp time) {
  const auto next = panes_.upper_bound(time);
  if (next != panes_.end() && next->second.range.contains(time)) return next->second;
  const TimeRange range = plan_->pane_at(time);
  return panes_.emplace_hint(next, range.end, Filling{range, {plan_->keys_, plan_->set_->def.states}})->second;
}

std::vector<PackedPane> Scan::packed() const {
  std::vector<PackedPane> packed;
  for (const auto& [end, pane] : panes_) {
    if (pane.error) {
      packed.push_back({pane.range, pane.records, pane.error});
    } else if (pane.records > 0) {
      packed.push_back(pack(pane.range, pane.records, pane.cells.groups().keys(), pane.cells.accumulators()));
    }
  }
  return packed;
}

size_t Scan::memory_bytes() const {
  constexpr size_t kPaneOverheadBytes = 2048;
  size_t bytes = 0;
  for (const auto& [end, pane] : panes_) {
    bytes += kPaneOverheadBytes + pane.cells.memory_bytes();
  }
  return bytes;
}

}  // namespace millrace::window
