#include "window/panes/scan.h"

#include <numeric>

#include "base/exertion.h"
#include "window/definition/storage_bounds.h"

namespace millrace::window {
namespace {

// Some 15 ms. The next step may run on another core, which must fetch all the tables into its cache again.
constexpr uint64_t kStepWork = 12 << 20;
constexpr size_t kStepBatches = 512;
// Nothing can be decided during a batch, so one that would be many steps' work is added in parts.
constexpr uint64_t kBatchWorkMax = 8 * kStepWork;
constexpr size_t kFewRows = 256;
// Sets that have finer panes than this split the pool's batches for themselves.
constexpr Duration kPoolStepMin = 1s;

// Puts each of the scanned columns at its place in the table.
Batch placed(Batch scanned, std::span<const uint32_t> columns) {
  Batch batch{std::vector<Column>(columns.empty() ? 0 : columns.back() + 1), scanned.rows};
  for (size_t i = 0; i < columns.size(); ++i) batch.columns[columns[i]] = std::move(scanned.columns[i]);
  return batch;
}

// A stretch of time that the fillers' windows seldom cut.
Duration common_step(std::span<const std::shared_ptr<Filler>> fillers) {
  Duration step = kLivePaneMax;
  for (const auto& filler : fillers) {
    for (const WindowSpec& spec : filler->compiled_set().def.windows) {
      const Duration finer(std::gcd(step.count(), spec.grain().count()));
      if (finer >= kPoolStepMin) step = finer;
    }
  }
  return step;
}

// The strings that the fillers compute for each record.
std::vector<expr::Expr> computed_strings(std::span<const std::shared_ptr<Filler>> fillers) {
  std::set<expr::Expr> strings;
  const auto note = [&](const expr::Expr& value) {
    if (!value.args.empty() && value.type.layout() == Layout::kString) strings.insert(value);
  };
  for (const auto& filler : fillers) {
    const PaneSetDef& def = filler->compiled_set().def;
    std::ranges::for_each(def.keys, note);
    for (const Dimension& dimension : def.classes.dimensions) note(dimension.operand);
    for (const expr::State& state : def.states) std::ranges::for_each(state.inputs, note);
  }
  return {strings.begin(), strings.end()};
}

}  // namespace

Scan::Scan(std::vector<std::shared_ptr<Filler>> fillers, TimeRange time, uint32_t event_time, bool is_limited)
    : fillers_(std::move(fillers)),
      event_time_(event_time),
      is_limited_(is_limited),
      spec_{time},
      cutter_(computed_strings(fillers_)) {
  std::set<uint32_t> columns;
  for (const auto& filler : fillers_)
    columns.insert(filler->compiled_set().columns.begin(), filler->compiled_set().columns.end());
  if (fillers_.size() > 1 || fillers_[0]->cuts()(time.begin).end < time.end) columns.insert(event_time);
  spec_.columns.assign(columns.begin(), columns.end());
  if (fillers_.size() > 1) {
    pool_.emplace(common_step(fillers_), std::distance(columns.begin(), columns.find(event_time)),
                  fillers_.size());
    return;
  }
  spec_.bounds = storage_bounds(fillers_[0]->compiled_set().selector.terms());
}

void Scan::read(const lsm::Snapshot& records, uint64_t position) {
  spec_.after = position > 0 ? std::optional(position) : std::nullopt;
  std::ranges::move(records.scan(spec_), std::back_inserter(cursors_));
}

bool Scan::step(size_t bytes) {
  const Duration began = processor_time();
  const bool has_more = take_step(bytes);
  processor_time_ += processor_time() - began;
  return has_more;
}

bool Scan::take_step(size_t bytes) {
  const uint64_t enough = work() + kStepWork;
  const size_t full = filled_bytes() + bytes;
  for (size_t left = kStepBatches; left > 0 && work() < enough && filled_bytes() < full; --left) {
    if (fillers_.empty() || !add_batch()) return false;
    // A part of a batch that had to be cut is a step's worth.
    if ((!waiting_.empty() && waiting_.front().is_cut) || (timing_ && timing_->is_done())) break;
  }
  return true;
}

void Scan::leave_out(const Filler& filler) {
  std::erase_if(fillers_, [&](const auto& other) { return other.get() == &filler; });
}

bool Scan::Timing::is_done() const { return std::ranges::min(rows) >= kFewRows; }

void Scan::begin_timing() {
  if (!timing_) timing_.emplace();
}

std::optional<Scan::Costs> Scan::end_timing() {
  if (!timing_ || !timing_->is_done()) return {};
  const auto [rows, all] = *std::exchange(timing_, {});
  Costs costs;
  for (const auto& [filler, spent] : all) {
    const auto each = [&](size_t way) {
      return std::chrono::nanoseconds(spent.time[way]) / static_cast<int64_t>(rows[way]);
    };
    costs[filler] = {std::min(each(0), each(1)), std::max(each(0), each(1)),
                     spent.work / (rows[0] + rows[1])};
  }
  return costs;
}

void Scan::add_timed(TimeRange extent) {
  const size_t way = timing_->rows[1] < timing_->rows[0] ? 1 : 0;
  timing_->rows[way] += sheet_.batch().rows;
  Duration now = processor_time();
  for (size_t i = 0; i < fillers_.size(); ++i) {
    Filler& filler = *fillers_[way == 0 ? i : fillers_.size() - 1 - i];
    const uint64_t work_before = filler.work();
    filler.add(sheet_, extent, event_time_, is_limited_);
    const Duration began = std::exchange(now, processor_time());
    Timing::Spent& spent = timing_->spent[&filler];
    spent.time[way] += now - began;
    elapsed_[way == 0 ? i : fillers_.size() - 1 - i] += now - began;
    spent.work += filler.work() - work_before;
  }
}

size_t Scan::rows_worth_a_step() const {
  uint64_t work_per_record = 1;
  for (const auto& filler : fillers_) {
    if (filler->records_seen() == 0) return kFewRows;
    work_per_record += filler->work() / filler->records_seen();
  }
  return timing_ ? kFewRows : std::max(kBatchWorkMax / work_per_record, kFewRows);
}

uint64_t Scan::work() const {
  uint64_t work = records_read_ * spec_.columns.size();
  for (const auto& filler : fillers_) work += filler->work();
  return work;
}

size_t Scan::filled_bytes() const {
  size_t bytes = 0;
  for (const auto& filler : fillers_) bytes += filler->memory_bytes();
  return bytes;
}

void Scan::add_some_waiting() {
  Waiting& first = waiting_.front();
  const TimeRange extent = first.extent;
  const size_t rows = std::min(first.rows_at_once, rows_worth_a_step());
  if (first.batch.rows <= rows) {
    sheet_.turn_to(placed(std::move(first.batch), spec_.columns));
    waiting_.pop_front();
  } else {
    sheet_.turn_to(placed(first.batch.slice(0, rows), spec_.columns));
    first.batch = first.batch.slice(rows, first.batch.rows);
  }
  records_added_ += sheet_.batch().rows;
  elapsed_.resize(fillers_.size());
  if (timing_) return add_timed(extent);
  auto now = std::chrono::steady_clock::now();
  for (size_t i = 0; i < fillers_.size(); ++i) {
    fillers_[i]->add(sheet_, extent, event_time_, is_limited_);
    const auto began = std::exchange(now, std::chrono::steady_clock::now());
    elapsed_[i] += now - began;
  }
}

std::vector<Duration> Scan::take_processor_times() {
  elapsed_.resize(fillers_.size());
  double all = 0;
  for (auto& elapsed : elapsed_) all += static_cast<double>((++elapsed).count());
  std::vector<Duration> times;
  for (const auto elapsed : std::exchange(elapsed_, {}))
    times.push_back(
        std::chrono::round<Duration>(processor_time_ * (static_cast<double>(elapsed.count()) / all)));
  processor_time_ = {};
  return times;
}

bool Scan::add_batch() {
  if (!waiting_.empty()) {
    add_some_waiting();
    return true;
  }
  const auto add = [this](Batch batch, TimeRange extent) {
    const size_t rows_at_once =
        cutter_.may_cut(batch.rows) ? cutter_.rows_that_fit(placed(batch, spec_.columns)) : batch.rows;
    waiting_.push_back({std::move(batch), intersection(extent, spec_.time), rows_at_once});
    add_some_waiting();
  };
  if (cursors_.empty()) return pool_ && pool_->drain_one(add);
  std::optional<Batch> batch = cursors_.back()->next();
  if (!batch) {
    cursors_.pop_back();
  } else if (batch->rows > 0) {
    records_read_ += batch->rows;
    const TimeRange extent = intersection(cursors_.back()->extent(), spec_.time);
    pool_ ? pool_->add(std::move(*batch), extent, add) : add(std::move(*batch), extent);
  }
  return true;
}

}  // namespace millrace::window
