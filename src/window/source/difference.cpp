#include "window/source/difference.h"

#include "column/builder.h"
#include "lsm/hidden_rows.h"
#include "lsm/rows/keys.h"
#include "partition/replica/stored_dimension.h"
#include "partition/table/dimension_index.h"
#include "partition/table/small_dimension.h"

namespace millrace::window {
namespace {

using partition::DimensionIndex, partition::SmallDimension;

// Of one snapshot. No account has these.
constexpr size_t kPickedBytesMax = 1 << 20;

// Adds the series or the times in which two states of a dimension may differ. False if that is not known.
bool compare(const partition::Dimension* earlier, const partition::Dimension* later,
             std::vector<Batch>& series, TimeRanges& times) {
  if (earlier == later) return later != nullptr;
  const auto* old_index = dynamic_cast<const DimensionIndex*>(earlier);
  if (const auto* index = dynamic_cast<const DimensionIndex*>(later);
      index != nullptr && old_index != nullptr)
    return index->add_series_changed(*old_index, series);
  const auto* old_rows = dynamic_cast<const SmallDimension*>(earlier);
  const auto* rows = dynamic_cast<const SmallDimension*>(later);
  if (old_rows == nullptr || rows == nullptr) return false;
  constexpr partition::JoinSides kEitherWay{.left = true, .right = true};
  for (const TimeRange some : rows->differences(*old_rows, 1)) times.add(kEitherWay.times_joining(some));
  return true;
}

// Picks the records of some series out of snapshots.
class Picker {
 public:
  Picker(const Compared& compared, std::span<const Batch> series)
      : types_(types_of(compared.table->schema)),
        event_time_(compared.table->event_time),
        spec_{compared.time, {compared.columns.begin(), compared.columns.end()}} {
    std::vector<uint32_t> places;
    for (const uint32_t column : compared.table->hash_key)
      places.push_back(std::ranges::find(spec_.columns, column) - spec_.columns.begin());
    BatchBuilder all = builder_for(compared.table->hash_key);
    for (const Batch& some : series) all.append(some);
    if (all.size() > 0) filter_.emplace(all.view(), std::move(places));
  }

  // Of those that were logged after `position`, if that is not zero. Returns how many others there are, or
  // nothing if it has picked too many.
  std::optional<uint64_t> pick(const Contents& contents, uint64_t position,
                               std::vector<partition::LoggedChanges>& into) {
    spec_.after = position > 0 ? std::optional(position) : std::nullopt;
    BatchBuilder picked = builder_for(spec_.columns);
    uint64_t records = 0;
    for (const std::unique_ptr<lsm::Cursor>& cursor : contents.records.scan(spec_)) {
      while (const std::optional<Batch> batch = cursor->next()) {
        records += batch->rows;
        const Rows rows = filter_ ? filter_->pick(*batch) : Rows();
        if (rows.empty()) continue;
        picked.append(*batch, rows);
        if (picked.borrow().memory_bytes() > kPickedBytesMax) return std::nullopt;
      }
    }
    if (picked.size() == 0) return records;
    const Batch some = picked.view();
    Batch whole{.rows = some.rows};
    for (const Type type : types_) whole.columns.push_back(Column::all_null(type, some.rows));
    for (size_t place = 0; const uint32_t column : spec_.columns)
      whole.columns[column] = some.columns[place++];
    into.push_back({.extent = lsm::extent_of(whole.columns[event_time_]),
                    .rows = to_bytes(whole),
                    .dimensions = contents.dimensions});
    return records - some.rows;
  }

 private:
  BatchBuilder builder_for(std::span<const uint32_t> columns) const {
    BatchBuilder builder({});
    for (const uint32_t column : columns) builder.add_column(types_[column]);
    return builder;
  }

  std::vector<Type> types_;
  uint32_t event_time_;
  lsm::ScanSpec spec_;
  std::optional<partition::SeriesFilter> filter_;
};

}  // namespace

Difference difference_between(const Contents& earlier, const Contents& later, Compared compared) {
  const partition::TableDef& table = *compared.table;
  const auto unknown = [&] { return Difference{.unknown = {{compared.time}}}; };
  compared.columns.insert(table.hash_key.begin(), table.hash_key.end());
  compared.columns.insert(table.event_time);
  auto series = lsm::keys_hidden_after(later.records, earlier.position, compared.time, table.hash_key);
  if (!series || table.hash_key.empty() || *compared.columns.rbegin() >= table.schema.size())
    return unknown();

  Difference difference;
  for (const partition::TableId id : compared.dimensions) {
    if (!compare(earlier.dimensions.find(id).get(), later.dimensions.find(id).get(), *series,
                 difference.unknown))
      return unknown();
  }
  Picker picker(compared, *series);
  const auto old_others = picker.pick(earlier, 0, difference.removed);
  const auto new_others = picker.pick(later, earlier.position, difference.removed);
  const auto others = picker.pick(later, 0, difference.added);
  // The others can only have vanished, so their number proves that no hidden record was overlooked.
  if (!old_others || !new_others || others != *old_others + *new_others) return unknown();
  difference.unknown = difference.unknown.within(compared.time);
  return difference;
}

}  // namespace millrace::window
