#include "window/panes/scan.h"

#include <numeric>

#include "expr/rewrite.h"

namespace millrace::window {
namespace {

// Some 15 ms. The next step may run on another core, which must fetch all the tables into its cache again.
constexpr uint64_t kStepWork = 12 << 20;
constexpr size_t kStepBatches = 512;
// Sets that have finer panes than this split the pool's batches for themselves.
constexpr Duration kPoolStepMin = 1s;

std::optional<lsm::Bound> as_hint(const expr::Expr& term) {
  using enum expr::Bound::Relation;
  const std::optional<expr::Bound> bound = expr::as_bound(term);
  if (!bound || bound->values.size() != 1 || bound->values[0].is_null() ||
      bound->values[0].type != term.args[0].type)
    return {};
  lsm::Bound hint{bound->column};
  if (bound->relation != kLess && bound->relation != kLessOrEqual) hint.low = expr::repeat(bound->values[0]);
  if (bound->relation != kGreater && bound->relation != kGreaterOrEqual)
    hint.high = expr::repeat(bound->values[0]);
  return hint;
}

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
    for (const WindowSpec& spec : filler->recipe().def.windows) {
      const Duration finer(std::gcd(step.count(), spec.grain().count()));
      if (finer >= kPoolStepMin) step = finer;
    }
  }
  return step;
}

}  // namespace

Scan::Scan(std::vector<std::shared_ptr<Filler>> fillers, TimeRange time, uint32_t event_time)
    : fillers_(std::move(fillers)), event_time_(event_time), spec_{time} {
  std::set<uint32_t> columns;
  for (const auto& filler : fillers_)
    columns.insert(filler->recipe().columns.begin(), filler->recipe().columns.end());
  if (fillers_.size() > 1 || fillers_[0]->cuts()(time.begin).end < time.end) columns.insert(event_time);
  spec_.columns.assign(columns.begin(), columns.end());
  if (fillers_.size() > 1) {
    pool_.emplace(common_step(fillers_), std::distance(columns.begin(), columns.find(event_time)),
                  fillers_.size());
    return;
  }
  for (const expr::Expr& term : fillers_[0]->recipe().selector.terms()) {
    if (std::optional<lsm::Bound> hint = as_hint(term)) spec_.bounds.push_back(std::move(*hint));
  }
}

void Scan::read(const lsm::Snapshot& records, uint64_t position) {
  spec_.after = position > 0 ? std::optional(position) : std::nullopt;
  std::ranges::move(records.scan(spec_), std::back_inserter(cursors_));
}

bool Scan::step() {
  const uint64_t enough = work() + kStepWork;
  for (size_t left = kStepBatches; left > 0 && work() < enough; --left) {
    if (fillers_.empty() || !add_batch()) return false;
  }
  return true;
}

void Scan::leave_out(const Filler& filler) {
  std::erase_if(fillers_, [&](const auto& other) { return other.get() == &filler; });
}

uint64_t Scan::work() const {
  uint64_t work = records_read_ * spec_.columns.size();
  for (const auto& filler : fillers_) work += filler->work();
  return work;
}

bool Scan::add_batch() {
  const auto add = [this](Batch batch, TimeRange extent) {
    sheet_.turn_to(placed(std::move(batch), spec_.columns));
    for (const auto& filler : fillers_) filler->add(sheet_, intersection(extent, spec_.time), event_time_);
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
