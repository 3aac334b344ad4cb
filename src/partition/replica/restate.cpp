#include "partition/replica/restate.h"

#include <algorithm>
#include <map>
#include <unordered_map>

#include "column/frame_writer.h"
#include "column/kernels.h"
#include "lsm/rows/keys.h"

namespace millrace::partition {
namespace {

constexpr size_t kChunkBytes = 2 << 20;
constexpr size_t kWritesAtOnce = 64;
// Rows are refused at once while this node lacks the newest catalog, or is unsure of the time.
constexpr Duration kRetryPause = 50ms;

struct Target {
  TableContext& context;
  PartitionId partition;
  Leader& leader;
};

Task<> save(Target target, Batch late, Column matchings, std::string feed) {
  Runtime& runtime = target.context.runtime;
  for (Rows rows = lsm::consecutive(late.rows); !rows.empty();) {
    // The table may gain a column at any time, and then takes no rows from before its epoch.
    const TablePtr table = target.context.table;
    Batch records = late;
    if (table->options.column_of_fields()) {
      records = co_await offload(runtime, Priority::kScan,
                                 [=] { return with_fields_moved(*table, late, matchings); });
    }
    Buffer frame;
    FrameWriter(records).write(rows, frame);
    WriteRows request{.feeds = {{feed}},
                      .types = types_of(records),
                      .frames = frame.share(),
                      .partitions = {target.partition},
                      .epoch = table->epoch};
    const Future<Outcomes> answer(runtime);
    auto write = std::make_shared<Write>(*target.context.table, std::move(request),
                                         RowFrame::all_in(frame.view()), answer);
    write->restated = true;
    target.leader.submit(Part::whole(std::move(write), 0, runtime.now()));
    const std::vector<Outcome> outcomes = (co_await answer).of_rows;
    Rows unanswered;
    for (size_t i = 0; i < rows.size(); ++i) {
      if (outcomes[i] == Outcome::kUnacknowledged) unanswered.push_back(rows[i]);
    }
    rows = std::move(unanswered);
    if (!rows.empty()) co_await sleep(runtime, kRetryPause);
  }
}

// Writes that have no key in common, by feed. A write is of one feed, so that a record which loses to an
// earlier one is set aside under its own.
using Wave = std::map<std::string, Rows>;

// One after the other, they keep each key's records in order.
std::vector<Wave> in_waves(const TableDef& table, const LateRecords& late) {
  const auto feed_of = [&](size_t row) {
    return late.feeds.is_null(row) ? std::string_view() : late.feeds.string(row);
  };
  const std::vector<uint64_t> hashes = hash_rows(late.records, table.key);
  std::vector<Wave> waves;
  std::unordered_map<uint64_t, std::pair<size_t, std::string_view>> last_of_key;
  for (uint32_t row = 0; row < late.records.rows; ++row) {
    auto& [wave, feed] = last_of_key.try_emplace(hashes[row], 0, feed_of(row)).first->second;
    if (std::exchange(feed, feed_of(row)) != feed_of(row)) ++wave;
    if (wave == waves.size()) waves.emplace_back();
    waves[wave][std::string(feed)].push_back(row);
  }
  return waves;
}

Task<> save(Target target, LateRecords late) {
  Runtime& runtime = target.context.runtime;
  const auto plan = [table = target.context.table, late] { return in_waves(*table, late); };
  for (const Wave& wave : co_await offload(runtime, Priority::kScan, plan)) {
    const std::vector<std::pair<std::string, Rows>> writes(wave.begin(), wave.end());
    co_await for_each_index(runtime, writes.size(), kWritesAtOnce, [&](size_t i) {
      const auto& [feed, rows] = writes[i];
      return save(target, late.records.take(rows), late.matchings.take(rows), feed);
    });
  }
}

}  // namespace

Task<> restate_partition(TableContext& context, PartitionId partition, Leader& leader, const Store& store,
                         Signal& applied, TimeRange period) {
  leader.amend([&](PartitionState& header) { header.restating = period; });
  while (store.header().restating != period) co_await applied.wait();

  const TablePtr table = context.table;
  const Snapshot view = store.view(partition);
  MemoryCharge charge(context.runtime.memory());
  charge.set(4 * kChunkBytes);
  bool has_moved = false;
  for (Timestamp from = kBeginningOfTime; from != kEndOfTime;) {
    LateRecords late = co_await offload(context.runtime, Priority::kScan, [=] {
      return read_late_records(*table, view, period, from, kChunkBytes);
    });
    from = late.rest_from;
    has_moved |= late.records.rows > 0;
    co_await save({context, partition, leader}, std::move(late));
  }

  // So that it takes the place of the earlier ones, or the header would grow with each.
  TimeRange emptied = period;
  if (has_moved && !view.header.moved.empty()) {
    emptied = co_await offload(context.runtime, Priority::kScan,
                               [=] { return widened_to_late_records(*table, view, period); });
  }
  leader.amend([&](PartitionState& header) {
    header.restating.reset();
    if (!has_moved) return;
    std::erase_if(header.moved, [&](const Moved& moved) { return lsm::covers(emptied, moved.period); });
    header.moved.push_back({emptied, view.header.last_aside_at});
  });
  while (store.header().restating) co_await applied.wait();
}

}  // namespace millrace::partition
