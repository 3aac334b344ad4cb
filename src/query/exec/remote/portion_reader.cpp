#include "query/exec/remote/portion_reader.h"

#include "column/kernels.h"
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
                             const MemoryPtr& memory, size_t readers)
    : fragment_(fragment), table_(table), pages_(std::move(portion.pages)), holding_(memory) {
  if (fragment.aside) {
    auto aside = std::make_unique<partition::AsideReader>(table, *portion.aside.value,
                                                          memory->limit_bytes() / 2 / readers);
    aside_ = aside.get();
    cursors_.push_back(std::move(aside));
    return;
  }
  for (const Bytes& page : pages_) holding_.set(holding_.bytes() + page.size());
  lsm::ScanSpec scan = fragment.scan;
  if (portion.keys) scan.bounds.push_back(keys_ = keep_to(*portion.keys));
  if (fragment.sought) {
    seek(fragment.sought->in_partition(table, portion.partition), scan, portion.parts);
  } else {
    cursors_ = lsm::scan_parts(std::move(scan), portion.parts);
  }
  std::ranges::reverse(cursors_);
  for (const lsm::Part& part : std::views::reverse(portion.parts)) is_sorted_.push_back(!part.in_memory);
}

// Each part is searched for the keys of its time. The leader has left out those that have none.
void PortionReader::seek(const KeyList& keys, const lsm::ScanSpec& scan, std::span<const lsm::Part> parts) {
  const size_t together = keys.find(table_.event_time) ? 1 : parts.size();
  for (; !parts.empty(); parts = parts.subspan(together)) {
    lsm::ScanSpec narrowed = scan;
    const std::vector<lsm::Bound> bounds = keys.within(table_, parts.front().extent).bounds();
    narrowed.bounds.insert(narrowed.bounds.begin(), bounds.begin(), bounds.end());
    std::ranges::move(lsm::scan_parts(std::move(narrowed), parts.first(together)),
                      std::back_inserter(cursors_));
  }
  if (keys.columns.size() == 1) return;
  std::vector<uint64_t> hashes(keys.values.rows);
  for (const Column& column : keys.values.columns) mix_hashes(column, hashes);
  sought_hashes_.insert(hashes.begin(), hashes.end());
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
  if (cursors_.empty()) return std::nullopt;
  std::optional<Batch> batch = cursors_.back()->next();
  if (aside_ != nullptr) holding_.set(aside_->memory_bytes());
  if (!batch) cursors_.pop_back();
  if (!batch || batch->rows == 0) return Batch();
  if (fragment_.aside) return wanted_aside(*batch);
  if (!sought_hashes_.empty()) batch = with_sought_keys(*batch);
  return has_key_ && batch->rows > 0 ? with_own_keys(std::move(*batch), key_place_) : std::move(batch);
}

std::optional<Batch> PortionReader::next_summaries(const lsm::SummarySpec& spec) {
  std::optional<Batch> rows = cursors_.back()->next_summaries(spec);
  if (!has_key_ || !rows || rows->rows == 0) return rows;
  // Portions go by a key only if rows are gathered by it.
  const auto key = std::ranges::find(spec.columns, lsm::SummaryColumn{keys_.column, lsm::Statistic::kCommon});
  return with_own_keys(std::move(*rows), key - spec.columns.begin());
}

Batch PortionReader::with_own_keys(Batch batch, size_t key_place) {
  const Column& keys = batch.columns.at(key_place);
  if (is_sorted_[cursors_.size() - 1] && (!keys_.low || compare_values(keys, 0, *keys_.low, 0) >= 0) &&
      (!keys_.high || compare_values(keys, batch.rows - 1, *keys_.high, 0) < 0))
    return batch;
  return batch.take(has_key_->filter({{keys}, batch.rows}));
}

void PortionReader::narrow(lsm::Bound bound) {
  if (!cursors_.empty()) cursors_.back()->narrow(std::move(bound));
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
