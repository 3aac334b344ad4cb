#include "query/exec/front_runners.h"

#include "column/flags.h"

namespace millrace::query {

template <class T>
void FrontRunners::rank(const Column& values) {
  ranks_.resize(values.size());
  vectorized([from = values.as<T>(), to = ranks_.data(), flip = order_.descending ? int64_t{-1} : 0] {
    for (size_t i = 0; i < from.size(); ++i) to[i] = from[i] ^ flip;
  });
  for (const uint32_t row : flagged_rows(values.nulls))
    ranks_[row] = order_.nulls_first ? INT64_MIN : INT64_MAX;
}

Rows FrontRunners::choose(const Chunk& input) {
  groups_.assign(keys_.evaluate(input.batch, input.selection()), assigned_);
  best_.resize(groups_.size(), INT64_MAX);
  const Column values = value_.evaluate(input.batch, input.selection());
  values.type.layout() == Layout::kInt32 ? rank<int32_t>(values) : rank<int64_t>(values);

  // Stored rows are in order of time, so the latest are met first from the back.
  const size_t count = ranks_.size();
  Rows chosen;
  for (size_t step = 0; step < count; ++step) {
    const size_t i = order_.descending ? count - 1 - step : step;
    int64_t& best = best_[assigned_[i]];
    if (ranks_[i] > best) continue;
    best = ranks_[i];
    chosen.push_back(input.rows ? (*input.rows)[i] : i);
  }
  if (order_.descending) std::ranges::reverse(chosen);
  return chosen;
}

}  // namespace millrace::query
