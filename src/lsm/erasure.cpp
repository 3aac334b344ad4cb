#include "lsm/erasure.h"

#include "lsm/read/snapshot_state.h"
#include "lsm/rows/receipts.h"

namespace millrace::lsm {

const ErasureRules& rules_of(const Snapshot& snapshot) { return *snapshot.state().tombstones.recent->rules; }

Batch receipts_of(const Snapshot& snapshot) {
  const Shape shape = receipt_shape();
  BatchBuilder all(shape.types);
  const Snapshot stored(std::make_shared<Snapshot::State>(
      Snapshot::State{.shape = shape, .components = snapshot.state().receipts}));
  for (const std::unique_ptr<Cursor>& cursor : stored.scan({.columns = consecutive(shape.types.size())})) {
    while (const std::optional<Batch> some = cursor->next()) all.append(*some);
  }
  if (rules_of(snapshot).shape().secret) all.append(receipts_for(rules_of(snapshot)));

  Batch receipts = all.view();
  const Position earlier = snapshot.state().tombstones.recent->earlier_positions;
  ColumnBuilder positions({TypeId::kBigint});
  for (const Position position : receipts.columns.back().as<Position>())
    positions.add(position - std::min(position, earlier));
  receipts.columns.back() = positions.view();
  return receipts;
}

Snapshot with_expired(const Snapshot& snapshot) {
  auto state = std::make_shared<Snapshot::State>(snapshot.state());
  state->cutoff = kBeginningOfTime;
  return Snapshot(std::move(state));
}

void for_each_covered(const Snapshot& snapshot, const ErasureRules& rules, size_t columns,
                      const std::function<void(const Batch&)>& visit) {
  if (rules.empty()) return;
  const Column& values = rules.keys().columns.front();
  const size_t count = values.size();
  ScanSpec spec{kNoTime,
                consecutive(columns),
                {{rules.shape().key.front(), values.slice(0, 1), values.slice(count - 1, count), values}}};
  for (size_t rule = 0; rule < count; ++rule)
    spec.time = hull(spec.time, RuleTerms::of(rules.rows(), rule).times);
  for (const std::unique_ptr<Cursor>& cursor : with_expired(snapshot).scan(spec)) {
    while (const std::optional<Batch> rows = cursor->next()) {
      if (rows->rows == 0) continue;
      const Rows covered = rules.among([&](uint32_t column) { return rows->columns[column]; });
      if (!covered.empty()) visit(rows->take(covered));
    }
  }
}

}  // namespace millrace::lsm
