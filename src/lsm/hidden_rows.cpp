#include "lsm/hidden_rows.h"

#include "column/flags.h"
#include "lsm/read/snapshot_state.h"

namespace millrace::lsm {

bool is_in_memory_after(const Snapshot& snapshot, Position position, TimeRange time) {
  const Snapshot::State& state = snapshot.state();
  return position >= state.positions_known_after &&
         std::ranges::none_of(*state.components, [&](const ComponentPtr& component) {
           return component->info.last_position > position && component->info.extent.overlaps(time);
         });
}

std::optional<std::vector<Batch>> keys_hidden_after(const Snapshot& snapshot, Position position,
                                                    TimeRange time, std::span<const uint32_t> columns) {
  const TombstoneView& recent = *snapshot.state().tombstones.recent;
  const ErasureRules& rules = *recent.rules;
  if (rules.blanks()) return std::nullopt;
  const Position after = recent.earlier_positions + position;

  std::vector<Batch> found;
  const auto add = [&](std::span<const Column> keys, std::span<const uint32_t> numbers, const Rows& rows) {
    if (rows.empty()) return;
    Batch some{.rows = rows.size()};
    for (const uint32_t column : columns) {
      const auto place = std::ranges::find(numbers, column);
      if (place == numbers.end()) return;
      some.columns.push_back(keys[place - numbers.begin()].take(rows));
    }
    found.push_back(std::move(some));
  };
  for (const TombstoneRun& run : recent.runs) {
    Rows rows = rows_within(run.times(), time);
    std::erase_if(rows, [&](uint32_t row) { return run.positions()[row] <= after; });
    add(run.keys(), snapshot.state().shape.order(), rows);
  }
  add(rules.keys().columns, rules.shape().key, rows_where(rules.rows().rows, [&](size_t rule) {
        return RuleTerms::of(rules.rows(), rule).position > after;
      }));
  return found;
}

}  // namespace millrace::lsm
