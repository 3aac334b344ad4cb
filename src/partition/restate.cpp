#include "partition/restate.h"

#include <algorithm>
#include <array>
#include <numeric>

#include "column/kernels.h"

namespace millrace::partition {
namespace {

constexpr size_t kChunkBytes = 4 << 20;

// Where aside_schema() has its own columns, counted from the end of the table's.
enum AsideColumn : uint32_t { kReason, kFeed, kAt };

// The period's late records in order of arrival, with the columns of aside_schema().
Batch late_records(const TableDef& table, const View& view, TimeRange period) {
  const auto width = static_cast<uint32_t>(table.schema.size());
  BatchBuilder late(types_of(aside_schema(table)));
  AsideReader reader(table, view);
  while (const std::optional<Batch> batch = reader.next()) {
    Rows rows;
    for (uint32_t row = 0; row < batch->rows; ++row) {
      if (batch->columns[width + kReason].string(row) != name_of(Outcome::kLate)) continue;
      if (period.contains(timestamp(batch->columns[table.event_time].as<int64_t>()[row])))
        rows.push_back(row);
    }
    late.append(*batch, rows);
  }
  const Batch unordered = late.view();
  return unordered.take(sorted_rows(unordered, std::array{SortKey{width + kAt}}));
}

std::vector<TimeRange> times_of(const Column& event_times) {
  std::vector<TimeRange> ranges;
  for (const int64_t time : event_times.as<int64_t>())
    ranges.push_back({timestamp(time), timestamp(time + 1)});
  coalesce(ranges);
  return ranges;
}

Task<> save(Runtime& runtime, Leader& leader, Batch records, std::string feed) {
  Rows rows(records.rows);
  std::iota(rows.begin(), rows.end(), 0);
  while (!rows.empty()) {
    const Future<Outcomes> answer(runtime);
    auto write =
        std::make_shared<Write>(records, kBeginningOfTime, records.memory_bytes(), FeedNames{{feed}}, answer);
    write->restated = true;
    leader.submit(std::move(write), rows);
    const std::vector<Outcome> outcomes = (co_await answer).of_rows;
    std::erase_if(rows, [&](uint32_t row) { return outcomes[row] != Outcome::kUnacknowledged; });
  }
}

size_t row_bytes(const Batch& batch, size_t row) {
  size_t bytes = 0;
  for (const Column& column : batch.columns) {
    bytes += column.type.layout() == Layout::kString ? column.string(row).size() : column.type.width();
  }
  return bytes;
}

}  // namespace

Task<> restate_partition(TableContext& context, Leader& leader, const Store& store, Signal& applied,
                         uint32_t number, TimeRange period) {
  leader.amend([&](Header& header) { header.restating = period; });
  while (store.header().restating != period) co_await applied.wait();

  const TablePtr table = context.table;
  const View view = store.view(0);
  const Batch late =
      co_await offload(context.runtime, Priority::kScan, [=] { return late_records(*table, view, period); });
  Batch records = late;
  records.columns.resize(table->schema.size());

  // A chunk is of one feed, so that a record which loses to an earlier one is set aside under its own.
  const Column& feeds = late.columns[table->schema.size() + kFeed];
  const auto feed_of = [&](size_t row) {
    return feeds.is_null(row) ? std::string_view() : feeds.string(row);
  };
  for (size_t begin = 0, end = 0; begin < late.rows; begin = end) {
    for (size_t bytes = 0; end < late.rows && bytes < kChunkBytes && feed_of(end) == feed_of(begin); ++end) {
      bytes += row_bytes(records, end);
    }
    co_await save(context.runtime, leader, records.slice(begin, end), std::string(feed_of(begin)));
  }

  leader.amend([&](Header& header) {
    header.restating.reset();
    header.restated = number;
    header.changed = times_of(records.columns[table->event_time]);
    if (late.rows > 0) header.moved.push_back({period, view.header.last_aside_at});
  });
  while (store.header().restated != number) co_await applied.wait();
}

}  // namespace millrace::partition
