#include "window/panes/pool.h"

#include <ranges>

#include "column/flags.h"

namespace millrace::window {
namespace {

// The rows of a full batch. A few sets gain from a batch that stays in a core's cache. Many push each other
// out of it, and each then pays for fetching its plan and tables at every batch.
constexpr size_t kFullRowsMin = 6144;
constexpr size_t kFullRowsPerSet = 128;
constexpr size_t kFullRowsMax = 24576;
// Of all batches that are not full.
constexpr size_t kRowsMax = 4 * kFullRowsMax;
// Steps that are this small at the end go together, so that each set tests them all at once.
constexpr size_t kSmallStepsPerBatch = 8;
constexpr int64_t kStepsMax = 1024;

}  // namespace

Pool::Pool(Duration step, size_t time_at, size_t set_count)
    : step_(step),
      time_at_(time_at),
      full_rows_(std::clamp(kFullRowsPerSet * set_count, kFullRowsMin, kFullRowsMax)) {}

void Pool::add(Batch batch, TimeRange extent, const Sink& sink) {
  const Timestamp first = floor_to(extent.begin, step_);
  const bool is_one_step = extent.end <= first + step_;
  // A large batch is not worth copying, unless it has to be split.
  if (is_one_step ? batch.rows >= full_rows_ / 3 : extent.end > first + kStepsMax * step_)
    return sink(std::move(batch), extent);

  if (is_one_step) return append(first, batch, {}, sink);

  // Records that are still in the order of their arrival are mostly in one step.
  const int64_t* const times = batch.columns[time_at_].as<int64_t>().data();
  const Timestamp usual = floor_to(timestamp(times[batch.rows / 2]), step_);
  const auto is_usual = [times, begin = micros(usual), step = step_.count()](size_t row) {
    return static_cast<uint64_t>(times[row] - begin) < static_cast<uint64_t>(step);
  };
  std::vector<Rows> by_step((extent.end - 1us - first) / step_ + 1);
  by_step[(usual - first) / step_] = rows_where(batch.rows, is_usual);
  for (const uint32_t row : rows_where(batch.rows, [is_usual](size_t row) { return !is_usual(row); }))
    by_step[(timestamp(times[row]) - first) / step_].push_back(row);
  for (int64_t step = 0; step < std::ssize(by_step); ++step) {
    if (!by_step[step].empty()) append(first + step * step_, batch, by_step[step], sink);
  }
}

void Pool::append(Timestamp start, const Batch& batch, std::optional<RowSpan> rows, const Sink& sink) {
  auto builder = builders_.find(start);
  if (builder == builders_.end()) {
    std::vector<Type> types;
    types.reserve(batch.columns.size());
    for (const Column& column : batch.columns) types.push_back(column.type);
    builder = builders_.try_emplace(start, types).first;
  }
  const size_t count = rows ? rows->size() : batch.rows;
  // Growing step by step would copy each record once more.
  if (builder->second.size() == 0 && count >= full_rows_ / 64) builder->second.reserve(full_rows_ + count);
  rows ? builder->second.append(batch, *rows) : builder->second.append(batch);
  rows_ += count;
  if (builder->second.size() >= full_rows_) release(builder, sink);
  while (rows_ > kRowsMax) drain_one(sink);
}

bool Pool::drain_one(const Sink& sink) {
  if (builders_.empty()) return false;
  const auto large = std::ranges::find_if(
      builders_, [this](const auto& step) { return step.second.size() >= full_rows_ / kSmallStepsPerBatch; });
  if (large == builders_.end()) {
    release_all_as_one(sink);
  } else {
    release(large, sink);
  }
  return true;
}

void Pool::release_all_as_one(const Sink& sink) {
  Builders all = std::exchange(builders_, {});
  rows_ = 0;
  const TimeRange extent{all.begin()->first, all.rbegin()->first + step_};
  BatchBuilder& first = all.begin()->second;
  for (const auto& [start, builder] : all | std::views::drop(1)) first.append(builder.borrow());
  sink(first.view(), extent);
}

void Pool::release(Builders::iterator builder, const Sink& sink) {
  const auto taken = builders_.extract(builder);
  rows_ -= taken.mapped().size();
  sink(taken.mapped().view(), {taken.key(), taken.key() + step_});
}

size_t Pool::memory_bytes() const {
  size_t bytes = 0;
  for (const auto& [start, builder] : builders_) bytes += builder.memory_bytes();
  return bytes;
}

}  // namespace millrace::window
