#include "window/panes/filler.h"

#include <bit>
#include "base/exertion.h"
#include "window/definition/allowance.h"

#include "column/flags.h"
#include "expr/columns.h"
#include "expr/rewrite.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr size_t kRecentPanes = 1024;
constexpr size_t kPaneOverheadBytes = 2048;

}  // namespace

CompiledPaneSet::CompiledPaneSet(PaneSetDef def_in, Shard only_in)
    : def(std::move(def_in)),
      only(only_in),
      selector(def.filter, def.classes),
      keys(def.keys.begin(), def.keys.end()),
      key_types(def.key_types()),
      empty_states(def.states) {
  const auto note = [&](const Expr& input) { expr::add_columns_used(input, columns); };
  for (const Expr& key : def.keys) note(key);
  for (const Expr& term : def.filter) note(term);
  for (const Dimension& dimension : def.classes.dimensions) note(dimension.operand);
  for (const expr::State& state : def.states) {
    is_light &= window::is_light(state) && state.type().layout() != Layout::kString;
    if (state.filter) note(*state.filter);
    for (const Expr& input : state.inputs) note(input);
  }
}

Filler::Filler(SharedCompiledPaneSet compiled_set, TimeRange range, Cuts cuts)
    : compiled_set_(std::move(compiled_set)), range_(range), cuts_(std::move(cuts)) {}

void Filler::add(expr::Worksheet& records, TimeRange extent, uint32_t event_time, bool is_limited) {
  records_seen_ += records.batch().rows;
  work_ += records.batch().rows * (1 + compiled_set_->def.classes.dimensions.size());
  if (is_slow_ || !extent.overlaps(range_)) return;
  // What earlier records have left unused is no licence for one to take that long.
  const uint64_t earned = kUnitsGranted + kUnitsPerRecord * records_seen_;
  const uint64_t units_left = is_limited
                                  ? std::min(earned - std::min(units_, earned),
                                             64 * kUnitsGranted + kUnitsPerRecord * records.batch().rows)
                                  : INT64_MAX;
  const WorkLimit limit(units_left);
  try {
    select_and_add(records, extent, event_time);
  } catch (const Interrupted& interrupted) {
    if (!interrupted.is_by(limit)) throw;
    is_slow_ = true;
  }
  units_ += units_left - limit.units_left();
}

void Filler::select_and_add(expr::Worksheet& records, TimeRange extent, uint32_t event_time) {
  const Batch& batch = records.batch();
  Selector::Selected selected;
  try {
    selected = compiled_set_->selector.select(records);
  } catch (const Error&) {
    // The error must stay with its record's own windows. Views that can fail share only with those that have
    // the same filter, so with classes no one record is to blame.
    has_failed_ = !compiled_set_->def.classes.dimensions.empty();
    if (has_failed_) return;
    return for_each_pane(batch, extent, event_time, {},
                         [&](Filling& pane, expr::Selection rows, const Column& classes) {
                           add_to(pane, records, compiled_set_->selector.filter(batch, rows), classes);
                         });
  }
  for_each_pane(batch, extent, event_time, selected,
                [&](Filling& pane, expr::Selection rows, const Column& classes) {
                  add_to(pane, records, rows, classes);
                });
}

// Calls `visit(pane, rows, classes)` for the selected records of each pane, which keeps the error if that
// throws.
template <class Visit>
void Filler::for_each_pane(const Batch& batch, TimeRange extent, uint32_t event_time,
                           const Selector::Selected& selected, Visit visit) {
  const auto visit_pane = [&](Filling& pane, expr::Selection rows, const Column& classes) {
    if (!range_.contains(pane.range.begin)) return;
    try {
      visit(pane, rows, classes);
    } catch (const Error& error) {
      ++pane.records;
      if (!pane.error) pane.error = error;
    }
  };
  const auto& [rows, classes] = selected;
  if (rows && rows->empty()) return;
  Filling& first = pane_at(extent.begin);
  if (extent.end <= first.range.end) return visit_pane(first, rows, classes);
  const Column times = rows ? batch.columns[event_time].take(*rows) : batch.columns[event_time];
  std::vector<Filling*> touched;
  distribute(times.as<int64_t>(), touched);
  for (Filling* pane : touched) {
    const Rows some = std::exchange(pane->rows, {});
    if (touched.size() == 1) return visit_pane(*pane, rows, classes);
    visit_pane(*pane, rows ? expr::gather(*rows, some) : some,
               compiled_set_->def.has_class_key() ? classes.take(some) : Column());
  }
}

void Filler::distribute(std::span<const int64_t> times, std::vector<Filling*>& touched) {
  // Records that are still in the order of their arrival are mostly in one pane.
  Filling* usual = &pane_at(timestamp(times[times.size() / 2]));
  const auto is_usual = [times = times.data(), begin = micros(usual->range.begin),
                         end = micros(usual->range.end)](size_t row) {
    return (times[row] >= begin) && (times[row] < end);
  };
  usual->rows = rows_where(times.size(), is_usual);
  touched.push_back(usual);
  if (recent_.empty()) {
    recent_shift_ =
        std::bit_width(static_cast<uint64_t>((usual->range.end - usual->range.begin).count()) / 32);
    recent_.assign(kRecentPanes, usual);
  }
  for (const uint32_t row : rows_where(times.size(), [is_usual](size_t row) { return !is_usual(row); })) {
    Filling*& pane = recent_[static_cast<uint64_t>(times[row] >> recent_shift_) % kRecentPanes];
    if (!pane->range.contains(timestamp(times[row]))) pane = &pane_at(timestamp(times[row]));
    if (pane->rows.empty()) touched.push_back(pane);
    pane->rows.push_back(row);
  }
}

void Filler::add_to(Filling& pane, expr::Worksheet& records, expr::Selection rows, const Column& classes) {
  const size_t count = rows ? rows->size() : records.batch().rows;
  pane.records += count;
  if (pane.error || count == 0) return;
  Batch keys = records.evaluate(compiled_set_->keys, rows);
  if (compiled_set_->def.has_class_key()) keys.columns.push_back(classes);
  work_ += count * (2 * keys.columns.size() + compiled_set_->def.states.size());
  Rows own;
  if (const Shard only = compiled_set_->only; only.count > 1) {
    own = std::move(by_shard(compiled_set_->def, keys, only.count)[only.index]);
    if (own.empty()) return;
    keys = keys.take(own);
    if (rows) own = expr::gather(*rows, own);
    rows = own;
  }
  const size_t groups_before = pane.groups.size();
  const std::optional<Runs> runs = pane.groups.assign_by_runs(keys, cells_);
  pane.states.grow(pane.groups.size());
  runs ? pane.states.update_runs(records, *runs, rows) : pane.states.update(records, cells_, rows);
  if (pane.groups.size() != groups_before || !compiled_set_->is_light) weigh(pane);
}

void Filler::weigh(Filling& pane) {
  const size_t bytes = kPaneOverheadBytes + pane.groups.memory_bytes() + pane.states.memory_bytes();
  memory_bytes_ += bytes - std::exchange(pane.memory_bytes, bytes);
}

Filler::Filling& Filler::pane_at(Timestamp time) {
  if (last_ != nullptr && last_->range.contains(time)) return *last_;
  const auto next = panes_.upper_bound(time);
  if (next != panes_.end() && next->second.range.contains(time)) return *(last_ = &next->second);
  const TimeRange range = cuts_(time);
  Filling& pane = panes_
                      .emplace_hint(next, range.end,
                                    Filling{range, expr::GroupTable(compiled_set_->key_types),
                                            compiled_set_->empty_states})
                      ->second;
  weigh(pane);
  return pane;
}

std::vector<SplitPane> Filler::take_panes(uint32_t shard_count, Timestamp through) {
  std::vector<SplitPane> taken;
  recent_.clear();
  last_ = nullptr;
  for (; !panes_.empty() && panes_.begin()->first <= through; panes_.erase(panes_.begin())) {
    Filling& pane = panes_.begin()->second;
    memory_bytes_ -= pane.memory_bytes;
    if (pane.error) {
      taken.emplace_back(shard_count, PackedPane{pane.range, pane.records, pane.error});
    } else if (pane.records > 0) {
      taken.push_back(split(compiled_set_->def, pane.range, pane.records, pane.groups.keys(),
                            pane.states.settle(), shard_count));
    }
  }
  return taken;
}

}  // namespace millrace::window
