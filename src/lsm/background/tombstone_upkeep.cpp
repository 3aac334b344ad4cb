#include "lsm/background/tombstone_upkeep.h"

#include "column/flags.h"
#include "lsm/rows/arrival.h"

namespace millrace::lsm {
namespace {

// So a correction causes the rewriting of at most about this many rows, for each component of its time.
constexpr double kRowsPerTombstone = 4;
constexpr size_t kFewBytesMax = 256 << 10;

double length_of(TimeRange time) { return 1.0 * micros(time.end) - 1.0 * micros(time.begin); }

// Unlike Batch::take, it holds on to no other rows' strings.
Batch copy_of(const Batch& batch, RowSpan rows) {
  BatchBuilder copy(types_of(batch));
  copy.append(batch, rows);
  return copy.view();
}

// Their rows are hidden by a rule or gone, and they would keep its key.
Rows erased_among(const TombstoneRun& run, const ErasureRules& rules, Position swept, const Shape& records) {
  if (rules.blanks() || rules.empty()) return {};
  const std::vector<uint32_t> order = records.order();
  const auto read = [&](uint32_t column) {
    return run.keys()[std::ranges::find(order, column) - order.begin()];
  };
  if (swept == 0) return rules.among(read);
  const std::vector<Position> erased_at = rules.whole_erasures_of(read);
  return union_of(rules.among(read), rows_where(run.size(), [&](size_t row) {
                    return run.positions()[row] < std::min(erased_at[row], swept);
                  }));
}

}  // namespace

bool can_stay_unsaved(const Slice& slice, const Components& records, const TombstoneView& tombstones) {
  return !tombstones.extent.overlaps(slice.time()) ||
         tombstones.last_within(slice.time()) < tombstones.position_of_row(slice.first_position()) ||
         std::ranges::none_of(
             records, [&](const ComponentPtr& c) { return c->info.extent.overlaps(slice.time()); });
}

size_t drop_hidden(SliceView& slice, const std::shared_ptr<const TombstoneView>& tombstones,
                   const Shape& shape) {
  slice.dropped = HiddenInSlice(tombstones, shape, slice, slice.time).among(slice, 0, slice.size());
  return slice.dropped.size();
}

TombstoneSplit split_tombstones(const TombstoneView& tombstones, std::span<const UnsavedSlice> unsaved,
                                const SliceView& strays, RowSpan carried_strays, const Shape& shape,
                                const NeededTombstones& needed, Position swept, size_t few) {
  boost::unordered_flat_set<uint32_t> of_strays;
  if (!carried_strays.empty()) {
    const Bytes hashes = identity_hashes(strays.rows.take(carried_strays), shape.key, shape.time);
    for (const uint32_t hash : hashes.as<uint32_t>()) of_strays.insert(hash);
  }
  const TombstoneRun all = TombstoneRun::merged(tombstones.runs);
  const Bytes hashes = all.hashes();
  const Rows unneeded = needed.others_among(all);
  const Rows erased = erased_among(all, *tombstones.rules, swept, shape);
  Rows carried;
  Rows replaced;
  Rows deleted;
  size_t other_bytes = 0;
  for (uint32_t row = 0; row < all.size(); ++row) {
    if (std::ranges::binary_search(erased, row)) continue;
    const auto has_its_time = [time = timestamp(all.times().as<int64_t>()[row])](const UnsavedSlice& slice) {
      return slice.time.contains(time);
    };
    if (of_strays.contains(hashes.as<uint32_t>()[row]) || std::ranges::any_of(unsaved, has_its_time)) {
      carried.push_back(row);
    } else if (!std::ranges::binary_search(unneeded, row)) {
      (all[row].deleted_version ? deleted : replaced).push_back(row);
      other_bytes += bytes_of_row(all.rows(), row);
    }
  }
  if (replaced.size() + deleted.size() <= few && other_bytes <= kFewBytesMax) {
    for (Rows* others : {&replaced, &deleted})
      std::ranges::copy(std::exchange(*others, {}), std::back_inserter(carried));
    std::ranges::sort(carried);
  }
  return {copy_of(all.rows(), carried), all.rows().take(replaced), all.rows().take(deleted)};
}

NeededTombstones::NeededTombstones(const Components& records, Timestamp cutoff) : cutoff_(cutoff) {
  for (const ComponentPtr& c : records) applied_.emplace_back(c->info.extent, c->info.tombstones_applied);
}

Position NeededTombstones::applied_within(TimeRange time) const {
  Position least = UINT64_MAX;
  for (const auto& [extent, applied] : applied_) {
    if (extent.overlaps(time)) least = std::min(least, applied);
  }
  return least;
}

bool NeededTombstones::any_of(const ComponentInfo& tombstones) const {
  return (tombstones.kind == ComponentKind::kDeletedKeys && tombstones.extent.end > cutoff_) ||
         tombstones.last_position > applied_within(tombstones.extent);
}

Rows NeededTombstones::others_among(const TombstoneRun& run, TimeRange extent) const {
  Rows others;
  Position applied = 0;
  for (uint32_t row = 0; row < run.size(); ++row) {
    if (row == 0 || run.period_of(row) != run.period_of(row - 1))
      applied = applied_within(intersection(run.period_of(row), extent));
    const bool remembers = run[row].deleted_version && run.times().as<int64_t>()[row] >= micros(cutoff_);
    if (!remembers && run[row].position <= applied) others.push_back(row);
  }
  return others;
}

Merge::Dropped unneeded_tombstones(NeededTombstones needed, Position swept, const Checkpoint& checkpoint,
                                   Shape records) {
  return [needed = std::move(needed), swept, rules = TombstoneView::of(checkpoint).rules,
          records = std::move(records)](const ComponentInfo& input, std::span<const EncodedColumn> columns,
                                        const Batch& keys) {
    Batch rows{.rows = keys.rows};
    for (const EncodedColumn& column : columns) rows.columns.push_back(column.slice(0, keys.rows));
    const TombstoneRun run(std::move(rows));
    return union_of(needed.others_among(run, input.extent), erased_among(run, *rules, swept, records));
  };
}

Merge::Dropped hidden_rows(const Checkpoint& checkpoint, std::shared_ptr<const Components> stored) {
  return [tombstones =
              Tombstones{std::make_shared<TombstoneView>(TombstoneView::of(checkpoint)), std::move(stored)}](
             const ComponentInfo& input, std::span<EncodedColumn> columns, const Batch& keys) {
    if (!tombstones.may_hide(input)) return Rows();
    const ErasureRules& rules = *tombstones.recent->rules;
    const auto read = [&](uint32_t column) { return columns[column].slice(0, keys.rows); };
    const Rows blank = rules.blanks() ? rules.among(read) : Rows();
    for (uint32_t i = rules.shape().blanked_from.value_or(0); i < columns.size() && !blank.empty(); ++i)
      columns[i] = EncodedColumn(with_nulls_at(read(i), blank));
    return HiddenInComponent(tombstones, input).among(keys, read);
  };
}

// Tombstones are taken to be spread evenly over their component's time.
bool has_many_tombstones(const ComponentInfo& records, const Components& tombstones) {
  double count = 0;
  for (const ComponentPtr& file : tombstones) {
    const ComponentInfo& info = file->info;
    if (info.may_hide(records))
      count += info.rows * length_of(intersection(info.extent, records.extent)) / length_of(info.extent);
  }
  return count * kRowsPerTombstone >= static_cast<double>(records.rows);
}

}  // namespace millrace::lsm
