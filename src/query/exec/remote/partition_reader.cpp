#include "query/exec/remote/partition_reader.h"

namespace millrace::query {

PartitionReader::PartitionReader(const Fragment& fragment, const partition::TableDef& table,
                                 const partition::Snapshot& view, Timestamp before, const MemoryPtr& memory,
                                 size_t readers)
    : fragment_(fragment), table_(table), holding_(memory) {
  if (before == kBeginningOfTime) return;
  if (fragment.aside) {
    auto aside = std::make_unique<partition::AsideReader>(table, view, memory->limit_bytes() / 2 / readers);
    aside_ = aside.get();
    cursors_.push_back(std::move(aside));
  } else {
    lsm::ScanSpec scan = fragment.scan;
    scan.time.end = std::min(scan.time.end, before);
    scan.time.begin = std::min(scan.time.end, std::max(scan.time.begin, view.header.cutoff));
    cursors_ = view.records.scan(scan);
  }
  for (const auto& cursor : cursors_)
    ends_.push_back(std::max(cursor->extent().end, ends_.empty() ? kBeginningOfTime : ends_.back()));
}

std::optional<Batch> PartitionReader::next() {
  boundary_.reset();
  if (cursors_.empty()) return std::nullopt;
  std::optional<Batch> batch = cursors_.back()->next();
  if (aside_ != nullptr) holding_.set(aside_->memory_bytes());
  if (!batch) end_cursor();
  if (!batch || batch->rows == 0) return Batch();
  return fragment_.aside ? wanted_aside(*batch) : std::move(batch);
}

void PartitionReader::narrow(lsm::Bound bound) {
  if (!cursors_.empty()) cursors_.back()->narrow(std::move(bound));
}

void PartitionReader::end_cursor() {
  const Timestamp begin = cursors_.back()->extent().begin;
  cursors_.pop_back();
  ends_.pop_back();
  if (!ends_.empty() && ends_.back() <= begin) boundary_ = begin;
}

// The table may have gained columns since the query was planned, and they come before aside_reason.
Batch PartitionReader::wanted_aside(const Batch& all) const {
  const size_t planned = fragment_.table_width;
  Batch wanted{.rows = all.rows};
  for (const uint32_t column : fragment_.scan.columns)
    wanted.columns.push_back(
        all.columns[column < planned ? column : column + table_.schema.size() - planned]);
  return wanted;
}

}  // namespace millrace::query
