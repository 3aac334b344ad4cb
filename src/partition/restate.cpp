#include "partition/restate.h"

#include <algorithm>
#include <numeric>

namespace millrace::partition {
namespace {

constexpr size_t kChunkBytes = 2 << 20;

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

// A write is of one feed, so that a record which loses to an earlier one is set aside under its own.
Task<> save(Runtime& runtime, Leader& leader, LateRecords late) {
  const auto feed_of = [&](size_t row) {
    return late.feeds.is_null(row) ? std::string_view() : late.feeds.string(row);
  };
  for (size_t begin = 0, end = 0; begin < late.records.rows; begin = end) {
    while (end < late.records.rows && feed_of(end) == feed_of(begin)) ++end;
    co_await save(runtime, leader, late.records.slice(begin, end), std::string(feed_of(begin)));
  }
}

}  // namespace

Task<> restate_partition(TableContext& context, Leader& leader, const Store& store, Signal& applied,
                         uint32_t number, TimeRange period) {
  leader.amend([&](Header& header) { header.restating = period; });
  while (store.header().restating != period) co_await applied.wait();

  const TablePtr table = context.table;
  const View view = store.view(0);
  MemoryCharge charge(context.runtime.memory());
  charge.set(4 * kChunkBytes);
  std::vector<TimeRange> changed;
  for (Timestamp from = kBeginningOfTime; from != kEndOfTime;) {
    LateRecords late = co_await offload(context.runtime, Priority::kScan, [=] {
      return read_late_records(*table, view, period, from, kChunkBytes);
    });
    for (const int64_t time : late.records.columns[table->event_time].as<int64_t>())
      changed.push_back({timestamp(time), timestamp(time + 1)});
    coalesce(changed);
    from = late.rest_from;
    co_await save(context.runtime, leader, std::move(late));
  }

  leader.amend([&](Header& header) {
    header.restating.reset();
    header.restated = number;
    header.changed = changed;
    if (!changed.empty()) header.moved.push_back({period, view.header.last_aside_at});
  });
  while (store.header().restated != number) co_await applied.wait();
}

}  // namespace millrace::partition
