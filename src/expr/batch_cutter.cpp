#include "expr/batch_cutter.h"

#include "expr/nodes/node.h"
#include "expr/workspace.h"

namespace millrace::expr {
namespace {

constexpr size_t kSampleRows = 32;
// A sample of slow rows is given up, since it may have some that a condition would have spared.
constexpr size_t kSampleUnitsMax = 8 * kBatchBytesMax;

// Unevenly spread, so that rows which repeat with some period do not all look alike.
Rows sample_of(size_t count, Selection rows) {
  Rows sample(std::min(count, kSampleRows));
  const size_t stride = count / sample.size();
  for (size_t i = 0; i < sample.size(); ++i) sample[i] = i * stride + i * i / 3 % stride;
  return rows ? gather(*rows, sample) : sample;
}

}  // namespace

BatchCutter::BatchCutter(std::span<const Expr> values) {
  for (const Expr& value : values) {
    if (value.is_column()) continue;
    slot_bytes_ += value.type.width() + 1;
    if (value.type.layout() == Layout::kString && !columns_used(value).empty())
      strings_.push_back(compile(value));
  }
}

bool BatchCutter::may_cut(size_t rows, size_t bytes_max) const {
  return !strings_.empty() || rows * slot_bytes_ > std::min(bytes_max, kBatchBytesMax);
}

size_t BatchCutter::rows_that_fit(const Batch& batch, Selection rows, size_t bytes_max) const {
  const size_t count = rows ? rows->size() : batch.rows;
  if (count <= 1 || !may_cut(count, bytes_max)) return std::max<size_t>(count, 1);
  const Rows sample = sample_of(count, rows);
  Workspace workspace;
  workspace.expect_to_fit();
  size_t row_bytes = 0;
  for (const auto& value : strings_) {
    try {
      within_units(kSampleUnitsMax, [&] { return value->evaluate_rows(batch, sample); });
    } catch (const Workspace::TooManyRows&) {
      row_bytes = kBatchBytesMax;
      break;
    } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it comes again, if its row is wanted.
    }
    row_bytes = workspace.row_bytes() / sample.size();
  }
  workspace.keep(0);
  return std::clamp<size_t>(std::min(bytes_max, kBatchBytesMax) / (slot_bytes_ + row_bytes), 1, count);
}

}  // namespace millrace::expr
