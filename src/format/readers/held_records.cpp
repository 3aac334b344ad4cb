#include "format/readers/held_records.h"

#include <algorithm>

#include "column/builder.h"

namespace millrace::format {

Records HeldRecords::pass(Records records) {
  std::vector<Doubt> doubts = times_.take_doubts();
  if (records.size() == 0 || (doubts.empty() && empty())) return records;
  stretches_needed_.push_back(doubts.empty() ? 0 : doubts.back().stretch + 1);
  spool_.push(to_bytes(std::pair(std::move(records), std::move(doubts))).view());
  return {};
}

std::optional<Records> HeldRecords::release() {
  if (empty() || stretches_needed_.front() > times_.settled_stretches()) return std::nullopt;
  stretches_needed_.pop_front();
  auto [records, doubts] = from_bytes<std::pair<Records, std::vector<Doubt>>>(spool_.pop());
  if (!doubts.empty()) place(records, std::move(doubts));
  if (empty()) times_.forget_before(times_.settled_stretches());
  return std::move(records);
}

void HeldRecords::place(Records& records, std::vector<Doubt> doubts) {
  Column& column = records.batch.columns[*options_.event_time];
  ColumnBuilder placed(column.type);
  Rows valid;
  std::vector<InvalidRecord> refused;
  auto doubt = doubts.begin();
  for (uint32_t row = 0; row < records.batch.rows; ++row) {
    if (doubt == doubts.end() || doubt->row != records.row_number(row)) {
      placed.append(column, row, row + 1);
      valid.push_back(row);
      continue;
    }
    const Result<int64_t> time = times_.place(*doubt, column.as<int64_t>()[row]);
    placed.add(time.value_or(0));
    if (time) {
      valid.push_back(row);
    } else {
      Error cause(time.error().code(), "line {}, column \"{}\": {}", doubt->line,
                  options_.schema[*options_.event_time].name, time.error().message());
      if (!options_.keep_invalid) throw Error(cause);
      refused.push_back({doubt->row, std::move(doubt->raw), std::move(cause)});
    }
    ++doubt;
  }
  column = placed.view();
  records.rest_on_others = true;
  if (refused.empty()) return;
  records.batch = records.batch.take(valid);
  std::ranges::move(refused, std::back_inserter(records.invalid));
  std::ranges::sort(records.invalid, {}, &InvalidRecord::row);
}

}  // namespace millrace::format
