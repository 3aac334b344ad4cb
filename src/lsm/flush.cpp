#include "lsm/flush.h"

#include "lsm/keys.h"

namespace millrace::lsm {
namespace {

constexpr size_t kStepRows = 384 << 10;
constexpr size_t kCarriedBytesMax = 2 << 20;

}  // namespace

bool SliceFlush::step() {
  if (order_.empty()) {
    order_ = sorted_by(rows_, order_columns_);
  } else {
    const size_t count = std::min(kStepRows, order_.size() - written_);
    writer_.add(rows_, RowSpan(order_).subspan(written_, count));
    written_ += count;
  }
  return written_ < rows_.rows;
}

StraySplit split_strays(const SliceView& strays, const Shape& shape, Timestamp cutoff,
                        size_t carried_rows_max) {
  StraySplit split;
  const Batch all = strays.batch();
  if (all.rows == 0) return split;
  const Column& times = all.columns[shape.time];
  const size_t row_bytes = all.memory_bytes() / all.rows;
  carried_rows_max = std::min(carried_rows_max, kCarriedBytesMax / row_bytes);

  split.carried = rows_within(times, {cutoff});
  if (split.carried.size() > carried_rows_max) {
    std::vector<int64_t> latest(times.as<int64_t>().begin(), times.as<int64_t>().end());
    const auto last_written = latest.begin() + carried_rows_max / 2;
    std::ranges::nth_element(latest, last_written, std::greater());
    const Timestamp boundary = timestamp(*last_written + 1);
    const Rows written = rows_within(times, {cutoff, boundary});
    split.written = all.take(written);
    split.last_written = strays.position_of(written.back());
    split.carried = rows_within(times, {boundary});
  }
  split.carried_bytes = to_bytes(all.take(split.carried));
  return split;
}

}  // namespace millrace::lsm
