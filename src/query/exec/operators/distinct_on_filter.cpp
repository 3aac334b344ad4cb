#include "query/exec/operators/distinct_on_filter.h"

#include "column/flags.h"
#include "expr/columns.h"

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

Batch FrontRunners::best() const {
  Batch best = groups_.keys();
  const auto value = [ranks = best_.data(), flip = order_.descending ? int64_t{-1} : 0](size_t group) {
    return ranks[group] ^ flip;
  };
  best.columns.push_back({expr::kBigint, expr::generate<int64_t>(best.rows, value)});
  return best;
}

Rows FrontRunners::choose(const Chunk& input) {
  const std::optional<Runs> runs =
      groups_.assign_by_runs(keys_.evaluate(input.batch, input.selection()), assigned_);
  best_.resize(groups_.size(), INT64_MAX);
  const Column values = value_.evaluate(input.batch, input.selection());
  values.type.layout() == Layout::kInt32 ? rank<int32_t>(values) : rank<int64_t>(values);

  Rows chosen;
  if (runs) {
    vectorized([&, ranks = ranks_.data()] {
      runs->for_each([&](uint32_t group, size_t begin, size_t end) {
        int64_t best_here = INT64_MAX;
        for (size_t i = begin; i < end; ++i) best_here = __builtin_elementwise_min(best_here, ranks[i]);
        if (best_here > best_[group]) return;
        best_[group] = best_here;
        for (size_t i = begin; i < end; ++i) {
          if (ranks[i] == best_here) chosen.push_back(i);
        }
      });
    });
  } else {
    for (size_t i = 0; i < ranks_.size(); ++i) best_[assigned_[i]] = std::min(best_[assigned_[i]], ranks_[i]);
    chosen =
        rows_where(ranks_.size(), [ranks = ranks_.data(), best = best_.data(), groups = assigned_.data()](
                                      size_t i) { return ranks[i] == best[groups[i]]; });
  }
  if (!input.rows) return chosen;
  for (uint32_t& row : chosen) row = (*input.rows)[row];
  return chosen;
}

}  // namespace millrace::query
