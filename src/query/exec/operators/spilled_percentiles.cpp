#include "query/exec/operators/spilled_percentiles.h"

#include "base/exertion.h"

namespace millrace::query {

SpilledPercentiles::SpilledPercentiles(const Aggregate& aggregate, const Room& room)
    : key_count_(aggregate.keys.size()) {
  for (size_t place = 0; place < aggregate.states.size(); ++place) {
    const expr::State& state = aggregate.states[place];
    if (!expr::is_percentile(state)) continue;
    const std::array types{expr::kInteger, state.inputs[0].type, expr::kBigint};
    const Sort sort{{{expr::column(0, types[0])}, {expr::column(1, types[1]), expr::is_descending(state)}}};
    percentiles_.push_back({place, make_stage(sort, types, room)});
  }
}

void SpilledPercentiles::take_values(expr::Aggregation& groups) {
  for (Percentile& percentile : percentiles_) {
    const Batch values = expr::take_counted_values(groups.states()[percentile.state]);
    percentile.counts.resize(groups.size());
    expr::add_counts(values, percentile.counts);
    for (size_t begin = 0; begin < values.rows; begin += kStepRows) {
      percentile.sort->push({values.slice(begin, std::min(begin + kStepRows, values.rows))});
      // It is writing a run.
      while (percentile.sort->pull()) note_work(64 * kStepRows);
    }
  }
}

void SpilledPercentiles::take_last_values(expr::Aggregation& groups) {
  take_values(groups);
  for (Percentile& percentile : percentiles_) {
    percentile.sort->finish();
    percentile.picker.emplace(groups.states()[percentile.state].state(), std::move(percentile.counts));
  }
}

bool SpilledPercentiles::work() {
  for (Percentile& percentile : percentiles_) {
    if (!percentile.sort) continue;
    std::optional<Chunk> sorted = percentile.sort->pull();
    if (!sorted) percentile.sort.reset();
    if (sorted && sorted->size() > 0) percentile.picker->add(std::move(*sorted).dense());
    return true;
  }
  return false;
}

void SpilledPercentiles::put_results(Batch& finished) {
  for (Percentile& percentile : percentiles_)
    finished.columns[key_count_ + percentile.state] = percentile.picker->finish();
}

size_t SpilledPercentiles::memory_bytes() const {
  size_t bytes = 0;
  for (const Percentile& percentile : percentiles_)
    bytes += percentile.sort ? percentile.sort->memory_bytes() : 0;
  return bytes;
}

}  // namespace millrace::query
