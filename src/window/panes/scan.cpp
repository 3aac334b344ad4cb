#include "window/panes/scan.h"

#include <bit>

#include "expr/rewrite.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr size_t kStepRows = 256 * 1024;
constexpr size_t kStepBatches = 512;
constexpr size_t kRecentPanes = 4096;

std::set<uint32_t> columns_used(const PaneSetDef& def) {
  std::set<uint32_t> columns;
  for (const Expr& term : def.filter) expr::add_columns_used(term, columns);
  for (const Dimension& dimension : def.classes.dimensions) expr::add_columns_used(dimension.operand, columns);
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
  std::set<uint32_t> columns = columns_used(def);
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
  if (plan.classifier_) batch.columns.back() = plan.classifier_->classify(batch, rows);
  if (rows && rows->empty()) return;
  if (rows && rows->size() == batch.rows) rows.reset();

  Filling& first = pane_at(extent.begin);
  if (extent.end <= first.range.end) return add_to(first, batch, rows);
  distribute(batch, rows);
}

void Scan::distribute(const Batch& batch, const std::optional<Rows>& rows) {
  if (recent_.empty()) {
    Filling& any = panes_.begin()->second;
    const TimeRange usual = plan_->pane_at(any.range.end);
    const auto width = static_cast<uint64_t>(std::max(usual.end - usual.begin, any.range.end - any.range.begin).count());
    recent_shift_ = std::bit_width(width / 32);
    recent_.assign(kRecentPanes, &any);
  }
  const std::span<const int64_t> times = batch.columns[plan_->event_time_].as<int64_t>();
  std::vector<Filling*> touched;
  for (size_t i = 0, count = rows ? rows->size() : batch.rows; i < count; ++i) {
    const uint32_t row = rows ? (*rows)[i] : i;
    Filling*& pane = recent_[static_cast<uint64_t>(times[row] >> recent_shift_) % kRecentPanes];
    if (!pane->range.contains(timestamp(times[row]))) pane = &pane_at(timestamp(times[row]));
    if (pane->rows.empty()) touched.push_back(pane);
    pane->rows.push_back(row);
  }
  for (Filling* pane : touched) {
    add_to(*pane, batch, pane->rows.size() == batch.rows ? expr::Selection() : pane->rows);
    pane->rows.clear();
  }
}

void Scan::add_to(Filling& pane, const Batch& batch, expr::Selection rows) const {
  try {
    Rows passed;
    if (plan_->filter_can_fail_) rows = passed = plan_->filter_->filter(batch, rows);
    pane.records += rows ? rows->size() : batch.rows;
    if (!pane.error) pane.cells.add(batch, rows);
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
    bytes += kPaneOverheadBytes + pane.cells.memory_bytes() + pane.rows.capacity() * sizeof(uint32_t);
  }
  return bytes;
}

}  // namespace millrace::window
