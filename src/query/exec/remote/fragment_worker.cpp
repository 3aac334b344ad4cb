#include "query/exec/remote/fragment_worker.h"

#include "column/kernels.h"

namespace millrace::query {
namespace {

constexpr size_t kPageBytesMax = size_t{1} << 20;
constexpr size_t kPageRowsMax = 4 * kStepRows;

}  // namespace

std::optional<partition::Snapshot> FragmentWork::take_partition() {
  const std::scoped_lock lock(mutex);
  if (partitions.empty()) return std::nullopt;
  partition::Snapshot view = std::move(partitions.back());
  partitions.pop_back();
  return view;
}

Column FragmentWork::tighten(const Column& offered) {
  const std::scoped_lock lock(mutex);
  if (!cutoff || (compare_values(offered, 0, *cutoff, 0) > 0) == fragment.race->descending) cutoff = offered;
  return *cutoff;
}

FragmentWorker::FragmentWorker(std::shared_ptr<FragmentWork> work)
    : work_(std::move(work)),
      fragment_(work_->fragment),
      types_(fragment_.output_types()),
      page_bytes_max_(std::min(kPageBytesMax, work_->memory->work_bytes() / 16)),
      page_(types_) {
  // Each piece indexes the joins' rows anew, which must not outweigh it.
  for (const Op& op : fragment_.ops) {
    if (const auto* join = std::get_if<Join>(&op)) piece_bytes_min_ += join->right_rows.memory_bytes();
  }
}

std::optional<partition::PartitionId> FragmentWorker::wants_partners() const {
  const bool wants = reader_ && !pipeline_ && !joined_ops_ && fragment_.has_partners();
  return wants ? std::optional(partition_) : std::nullopt;
}

std::optional<FragmentWorker::Output> FragmentWorker::advance(size_t steps) {
  for (size_t i = 0; i < steps && !ended_ && !piece_ended_ && !page_is_full() && !wants_partners(); ++i) {
    step();
    if (has_had_its_turn()) break;
  }
  if (std::exchange(piece_ended_, false) || (ended_ && piece_bytes_ > 0)) {
    piece_bytes_ = 0;
    return Output{take_page(), std::exchange(reached_, {})};
  }
  if (ended_ && page_.size() > 0) rest_ = take_page();
  if (!page_is_full()) return std::nullopt;
  Output output{take_page()};
  piece_bytes_ += output.page.size();
  return output;
}

void FragmentWorker::step() {
  if (!pipeline_) {
    start_pipeline();
  } else if (pipeline_->ended()) {
    end_pipeline();
  } else if (pipeline_->needs_input()) {
    read();
  } else if (const std::optional<Batch> output = pipeline_->step()) {
    page_.append(*output);
  }
}

void FragmentWorker::start_pipeline() {
  if (!reader_) {
    ended_ = !open_next_partition();
    return;
  }
  pipeline_.emplace(joined_ops_ ? *joined_ops_ : fragment_.ops, fragment_.scan_types, work_->memory);
  joined_ops_.reset();
  drained_ = false;
}

void FragmentWorker::end_pipeline() {
  pipeline_.reset();
  if (!drained_) {
    // The operators need no more rows: of this partition, or if they span partitions, of any.
    reader_.reset();
    reached_[partition_] = kBeginningOfTime;
    ended_ = !fragment_.per_partition;
  }
  // Rows that satisfy a LIMIT should not wait for the other lanes.
  piece_ended_ = wants_to_end_piece() || (!drained_ && page_.size() > 0);
}

void FragmentWorker::read() {
  if (const Column* cutoff = fragment_.race ? pipeline_->cutoff() : nullptr) {
    lsm::Bound bound{.column = fragment_.race->column};
    (fragment_.race->descending ? bound.low : bound.high) = work_->tighten(*cutoff);
    reader_->narrow(std::move(bound));
  }
  std::optional<Batch> batch = reader_->next();
  if (!batch) {
    reader_.reset();
    reached_[partition_] = kBeginningOfTime;
    drained_ = fragment_.per_partition || wants_to_end_piece() || !open_next_partition();
  } else if (batch->rows > 0) {
    work_->rows_scanned += batch->rows;
    pipeline_->feed(std::move(batch));
  } else if (reader_->boundary() && !fragment_.per_partition && wants_to_end_piece()) {
    reached_[partition_] = *reader_->boundary();
    drained_ = true;
  }
  if (drained_) pipeline_->feed(std::nullopt);
}

bool FragmentWorker::open_next_partition() {
  const std::optional<partition::Snapshot> view = work_->take_partition();
  if (!view) return false;
  partition_ = view->partition;
  reader_.emplace(fragment_, *work_->table, *view, work_->unread.at(partition_), work_->memory, work_->lanes);
  return true;
}

// A shuffle's input stays on this node, so it is lost or kept as a whole.
bool FragmentWorker::wants_to_end_piece() const {
  return !fragment_.shuffle && piece_bytes_ >= piece_bytes_min_;
}

bool FragmentWorker::page_is_full() const {
  return page_.size() >= kPageRowsMax || (page_.size() > 0 && page_.memory_bytes() >= page_bytes_max_);
}

Bytes FragmentWorker::take_page() { return to_bytes(std::exchange(page_, BatchBuilder(types_)).view()); }

}  // namespace millrace::query
