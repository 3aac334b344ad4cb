#include "query/exec/spill/sorted_runs.h"

namespace millrace::query {
namespace {

constexpr size_t kPageBytesMax = 128 << 10;
// Of all runs together, in one step of a merge.
constexpr size_t kMergeRows = 4 * kStepRows;
constexpr size_t kRowsPerRunMin = 64;

// Negative if a's row comes first, and zero if the two tie.
int compare_rows(std::span<const SortKey> keys, const Batch& a, size_t a_row, const Batch& b, size_t b_row) {
  for (const SortKey& key : keys) {
    const Column& x = a.columns[key.column];
    const Column& y = b.columns[key.column];
    const int order = compare_values(x, a_row, y, b_row);
    if (order == 0) continue;
    const bool has_null = x.is_null(a_row) || y.is_null(b_row);
    return (has_null ? key.nulls_first : key.descending) ? -order : order;
  }
  return 0;
}

}  // namespace

SortLayout::SortLayout(const Sort& sort, std::span<const Type> input)
    : input_width(input.size()), distinct_keys(sort.distinct_keys) {
  for (const Type type : input) values.push_back(expr::column(values.size(), type));
  for (const Order& key : sort.keys) {
    const auto place = static_cast<uint32_t>(std::ranges::find(values, key.value) - values.begin());
    if (place == values.size()) values.push_back(key.value);
    keys.push_back({place, key.descending, key.nulls_first});
  }
  types = types_of_values(values);
}

Rows SortLayout::order(const Batch& rows) const {
  Rows order = sorted_rows(rows, keys);
  if (distinct_keys == 0) return order;
  const auto repeats = std::ranges::unique(order, [&](uint32_t a, uint32_t b) {
    return compare_rows(std::span(keys).first(distinct_keys), rows, a, rows, b) == 0;
  });
  order.erase(repeats.begin(), repeats.end());
  return order;
}

RunWriter::RunWriter(std::span<const Type> types, MemoryPtr memory)
    : types_(types.begin(), types.end()), memory_(std::move(memory)), page_(types_) {}

void RunWriter::add(const Batch& rows) {
  const size_t bytes_max = std::min(
      {kPageBytesMax, memory_->work_bytes() / 4 / Merge::kWidth, memory_->batch_bytes_max(types_.size())});
  const size_t at_once = std::clamp<size_t>(rows.rows * bytes_max / (rows.memory_bytes() + 1), 1, 256);
  for (size_t begin = 0; begin < rows.rows; begin += at_once) {
    page_.append(rows, begin, std::min(begin + at_once, rows.rows));
    if (page_.memory_bytes() >= bytes_max) end_page();
  }
}

SortedRun RunWriter::finish() {
  end_page();
  return std::move(run_);
}

void RunWriter::end_page() {
  if (page_.size() > 0)
    run_.pages.push_back(spill(memory_, std::exchange(page_, BatchBuilder(types_)).view()));
}

std::optional<Batch> Merge::next() {
  if (given_ == order_.size()) {
    for (SortedRun& run : runs_) {
      if (run.rows.rows > 0 || run.pages.empty()) continue;
      run.rows = run.pages.front()->rows();
      run.pages.pop_front();
      run.page_bytes = run.rows.memory_bytes();
    }
    std::erase_if(runs_, [](const SortedRun& run) { return run.rows.rows == 0; });
    if (runs_.empty()) return std::nullopt;
    sort_some();
  }
  const size_t begin = std::exchange(given_, std::min(given_ + kStepRows, order_.size()));
  return rows_.take(std::span(order_).subspan(begin, given_ - begin));
}

void Merge::sort_some() {
  if (!order_.empty()) previous_ = rows_.slice(order_.back(), order_.back() + 1);
  rows_ = take_safe_rows();
  order_ = layout_.order(rows_);
  const auto distinct_keys = std::span(layout_.keys).first(layout_.distinct_keys);
  const bool repeats = previous_ && !distinct_keys.empty() &&
                       compare_rows(distinct_keys, *previous_, 0, rows_, order_.front()) == 0;
  given_ = repeats ? 1 : 0;
}

Batch Merge::take_safe_rows() {
  const size_t reach = std::max(kMergeRows / runs_.size(), kRowsPerRunMin);
  const auto last_of = [reach](const SortedRun& run) { return std::min(reach, run.rows.rows) - 1; };
  const auto least = std::ranges::min_element(runs_, [&](const SortedRun& a, const SortedRun& b) {
    return compare_rows(layout_.keys, a.rows, last_of(a), b.rows, last_of(b)) < 0;
  });
  const Batch edge = least->rows.slice(last_of(*least), last_of(*least) + 1);

  BatchBuilder safe(layout_.types);
  for (SortedRun& run : runs_) {
    size_t count = 0;
    for (size_t end = last_of(run) + 1; count < end;) {
      const size_t middle = (count + end) / 2;
      compare_rows(layout_.keys, run.rows, middle, edge, 0) <= 0 ? count = middle + 1 : end = middle;
    }
    if (count == 0) continue;
    safe.append(run.rows, 0, count);
    run.rows = run.rows.slice(count, run.rows.rows);
  }
  return safe.view();
}

size_t Merge::memory_bytes() const {
  size_t bytes = rows_.memory_bytes();
  for (const SortedRun& run : runs_) bytes += run.page_bytes;
  return bytes;
}

}  // namespace millrace::query
