#include "lsm/rows/tombstones.h"

#include "lsm/rows/arrival.h"

namespace millrace::lsm {
namespace {

// Part of the stored format.
constexpr Duration kPeriod = 10min;

Batch in_order(const Batch& tombstones) {
  return tombstones.take(sorted_by(tombstones, consecutive(tombstones.columns.size() - 2)));
}

}  // namespace

Shape tombstone_shape(const Shape& records) {
  Shape shape{{{TypeId::kTimestamp}}};
  for (const uint32_t column : records.order()) shape.types.push_back(records.types[column]);
  shape.key = consecutive(shape.types.size());
  shape.time = shape.key.back();
  shape.types.insert(shape.types.end(), 2, {TypeId::kBigint});
  return shape;
}

KeyRange KeyRange::of(KeyAt key) {
  const Timestamp time = timestamp(key.keys->columns.back().as<int64_t>()[key.row]);
  return {{time, time + 1us}, key, key};
}

TombstoneRun TombstoneRun::logged_at(Position position, const Batch& hidden) {
  ColumnBuilder periods({TypeId::kTimestamp});
  for (const int64_t time : hidden.columns.end()[-2].as<int64_t>())
    periods.add(micros(floor_to(timestamp(time), kPeriod)));
  ColumnBuilder positions({TypeId::kBigint});
  std::fill_n(positions.extend<Position>(hidden.rows), hidden.rows, position);
  Batch rows = hidden;
  rows.columns.insert(rows.columns.end() - 1, positions.view());
  rows.columns.insert(rows.columns.begin(), periods.view());
  return TombstoneRun(in_order(rows));
}

TombstoneRun TombstoneRun::merged(std::span<const TombstoneRun> runs) {
  BatchBuilder joined(types_of(runs.front().rows_));
  for (const TombstoneRun& run : runs) joined.append(run.rows_);
  const TombstoneRun all(in_order(joined.view()));
  Rows last;
  for (uint32_t row = 0; row < all.size(); ++row) {
    if (row + 1 == all.size() || compare_keys(all.keys(), row, all.keys(), row + 1) != 0) last.push_back(row);
  }
  return TombstoneRun(all.rows_.take(last));
}

TimeRange TombstoneRun::period_of(size_t row) const {
  const Timestamp begin = timestamp(rows_.columns[0].as<int64_t>()[row]);
  return {begin, begin + kPeriod};
}

Tombstone TombstoneRun::operator[](size_t row) const {
  const Column& versions = rows_.columns.back();
  return {positions()[row],
          versions.is_null(row) ? std::nullopt : std::optional(versions.as<int64_t>()[row])};
}

Bytes TombstoneRun::hashes() const {
  const Rows columns = consecutive(keys().size(), 1);
  return identity_hashes(rows_, columns, columns.back());
}

size_t TombstoneRun::visit(const KeyRange& range, const Visit& visit, size_t hint) const {
  const auto compare = [&](size_t row, KeyAt key) {
    return compare_keys(keys(), row, key.keys->columns, key.row);
  };
  const auto is_before = [&](size_t at) {
    const TimeRange period = period_of(at);
    return period.end <= range.time.begin ||
           (period.begin <= range.time.begin && compare(at, range.first) < 0);
  };
  size_t row = hint > 0 && hint <= size() && is_before(hint - 1) ? hint : 0;
  const auto skip_while = [&](auto holds) {
    row += gallop(size() - row, [&](size_t i) { return holds(row + i); });
  };
  skip_while(is_before);
  const size_t first = row;
  while (row < size() && period_of(row).begin < range.time.end) {
    const TimeRange period = period_of(row);
    const auto is_in_period = [&](size_t at) { return period_of(at) == period; };
    skip_while([&](size_t at) { return is_in_period(at) && compare(at, range.first) < 0; });
    for (; row < size() && is_in_period(row) && (!range.last || compare(row, *range.last) <= 0); ++row) {
      if (range.time.contains(timestamp(times().as<int64_t>()[row]))) visit(*this, row);
    }
    if (period.end >= range.time.end) break;
    skip_while(is_in_period);
  }
  return first;
}

}  // namespace millrace::lsm
