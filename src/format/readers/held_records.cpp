#include "format/readers/held_records.h"

#include <algorithm>
#include <set>

#include "column/builder.h"
#include "format/readers/invalid_key.h"

namespace millrace::format {
namespace {

struct Held {
  Records records;
  std::vector<Doubt> doubts;
  std::vector<Doubt> other_doubts;
};

}  // namespace

Records HeldRecords::pass(Records records, std::vector<Doubt> other_doubts) {
  std::vector<Doubt> doubts = times_.take_doubts();
  if (records.size() == 0 || (doubts.empty() && empty())) {
    place_others(records, other_doubts);
    return records;
  }
  stretches_needed_.push_back(doubts.empty() ? 0 : doubts.back().stretch + 1);
  spool_.push(to_bytes(Held{std::move(records), std::move(doubts), std::move(other_doubts)}).view());
  return {};
}

std::optional<Records> HeldRecords::release() {
  if (empty() || stretches_needed_.front() > times_.settled_stretches()) return std::nullopt;
  stretches_needed_.pop_front();
  Held held = from_bytes<Held>(spool_.pop());
  if (!held.doubts.empty()) {
    place(held.records, *options_.event_time, held.doubts,
          [&](const Doubt& doubt, int64_t micros, uint32_t /*row*/) { return times_.place(doubt, micros); });
  }
  place_others(held.records, held.other_doubts);
  if (empty()) times_.forget_before(times_.settled_stretches());
  return std::move(held.records);
}

void HeldRecords::place_others(Records& records, const std::vector<Doubt>& doubts) {
  std::set<size_t> columns;
  for (const Doubt& doubt : doubts) columns.insert(doubt.column);
  for (const size_t column : columns) {
    const Column event_times = records.batch.columns[*options_.event_time];
    place(records, column, doubts, [&](const Doubt& /*doubt*/, int64_t micros, uint32_t row) {
      return others_.place(column, micros, event_times.as<int64_t>()[row]);
    });
  }
}

// Doubts of other columns, and of rows that have been refused, are passed over.
void HeldRecords::place(
    Records& records, size_t column, const std::vector<Doubt>& doubts,
    absl::FunctionRef<Result<int64_t>(const Doubt&, int64_t micros, uint32_t row)> place_one) const {
  Column& times = records.batch.columns[column];
  ColumnBuilder placed(times.type);
  Rows valid;
  std::vector<InvalidRecord> refused;
  auto doubt = doubts.begin();
  for (uint32_t row = 0; row < records.batch.rows; ++row) {
    const uint64_t number = records.row_number(row);
    while (doubt != doubts.end() && (doubt->row < number || doubt->column != column)) ++doubt;
    if (doubt == doubts.end() || doubt->row != number) {
      placed.append(times, row, row + 1);
      valid.push_back(row);
      continue;
    }
    const Result<int64_t> time = place_one(*doubt, times.as<int64_t>()[row], row);
    placed.add(time.value_or(0));
    if (time) {
      valid.push_back(row);
    } else {
      Error cause(time.error().code(), "{} {}, column \"{}\": {}", unit_of(options_.syntax), doubt->line,
                  options_.schema[column].name, time.error().message());
      if (!options_.keep_invalid) throw Error(cause);
      refused.push_back({doubt->row, doubt->raw, std::move(cause),
                         packed_key(options_.schema, options_.key, options_.event_time, records.batch, row)});
    }
  }
  times = placed.view();
  records.rest_on_others = true;
  if (refused.empty()) return;
  records.batch = records.batch.take(valid);
  records.spellings = records.spellings.take(valid);
  std::ranges::move(refused, std::back_inserter(records.invalid));
  std::ranges::sort(records.invalid, {}, &InvalidRecord::row);
}

}  // namespace millrace::format
