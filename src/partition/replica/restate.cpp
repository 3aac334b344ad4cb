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
  const Snapshot& view;  // That the late records are read from.
};

// What becomes of a record whose key was deleted.
enum class IfDeleted : uint8_t { kReturn, kRevive, kSetAside };

Task<Rows> submit(Target target, const LateRecords& late, Rows rows, std::string feed, IfDeleted if_deleted) {
  Runtime& runtime = target.context.runtime;
  Rows deleted;
  while (!rows.empty()) {
    while (!target.context.change_logs->sealed.has_room_for_late_rows()) co_await sleep(runtime, kRetryPause);
    // The table may gain a column at any time, and then takes no rows from before its epoch.
    const TablePtr table = target.context.table;
    Batch records = late.records.take(rows);
    if (table->options.column_of_fields()) {
      records =
          co_await offload(runtime, Priority::kScan, [table, records, matchings = late.matchings.take(rows)] {
            return with_fields_moved(*table, records, matchings);
          });
    }
    Buffer frame;
    FrameWriter(records).write(lsm::consecutive(rows.size()), frame);
    WriteRows request{.feeds = {{feed}},
                      .types = types_of(records),
                      .frames = frame.share(),
                      .partitions = {target.partition},
                      .epoch = table->epoch,
                      .on_conflict = {.revives = if_deleted != IfDeleted::kSetAside}};
    if (if_deleted == IfDeleted::kRevive) request.revives_through[target.partition] = target.view.position;
    const Future<Outcomes> answer(runtime);
    auto write = std::make_shared<Write>(*target.context.table, std::move(request),
                                         RowFrame::all_in(frame.view()), answer);
    write->restated = true;
    target.leader.submit(Part::whole(std::move(write), 0, runtime.now()));
    const std::vector<Outcome> outcomes = (co_await answer).of_rows;
    Rows unanswered;
    for (size_t i = 0; i < rows.size(); ++i) {
      if (outcomes[i] == Outcome::kUnacknowledged) unanswered.push_back(rows[i]);
      if (outcomes[i] == Outcome::kDeleted) deleted.push_back(rows[i]);
    }
    rows = std::move(unanswered);
    if (!rows.empty()) co_await sleep(runtime, kRetryPause);
  }
  std::ranges::sort(deleted);
  co_return deleted;
}

// For each of the records, whether it came after its key's last deletion. Only an INSERT or COPY of a deleted
// key is late, and a feed's is a conflict. So those are the ones that bring their keys back.
std::vector<bool> follow_deletions(const TableDef& table, const Snapshot& view, const LateRecords& late) {
  const std::vector<uint64_t> keys = hash_rows(late.records, table.key);
  std::unordered_map<uint64_t, int64_t> deleted_at;
  for (const uint64_t key : keys) deleted_at[key] = INT64_MIN;
  const Schema columns = aside_schema(table);
  for (AsideReader reader(table, view); const std::optional<Batch> rows = reader.next();) {
    if (rows->rows == 0) continue;
    const Column& reasons = rows->columns[*find_field(columns, "aside_reason")];
    const auto times = rows->columns[*find_field(columns, "aside_at")].as<int64_t>();
    const std::vector<uint64_t> hashes = hash_rows(*rows, table.key);
    for (size_t row = 0; row < rows->rows; ++row) {
      const auto last = deleted_at.find(hashes[row]);
      if (last != deleted_at.end() && reasons.string(row) == name_of(Outcome::kDeleted))
        last->second = std::max(last->second, times[row]);
    }
  }
  std::vector<bool> follows(keys.size());
  for (size_t row = 0; row < keys.size(); ++row)
    follows[row] = late.arrivals.as<int64_t>()[row] > deleted_at[keys[row]];
  return follows;
}

LateRecords arrived_through(LateRecords late, Timestamp stamp) {
  const auto arrivals = late.arrivals.as<int64_t>();
  const size_t count = std::ranges::upper_bound(arrivals, micros(stamp)) - arrivals.begin();
  if (count == late.records.rows) return late;
  const Rows rows = lsm::consecutive(count);
  return {late.records.take(rows), late.feeds.take(rows), late.matchings.take(rows), kEndOfTime,
          late.arrivals.take(rows)};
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
  std::vector<bool> follows;
  for (const Wave& wave : co_await offload(runtime, Priority::kScan, plan)) {
    const std::vector<std::pair<std::string, Rows>> writes(wave.begin(), wave.end());
    std::vector<Rows> deleted(writes.size());
    co_await for_each_index(runtime, writes.size(), kWritesAtOnce, [&](size_t i) -> Task<> {
      deleted[i] = co_await submit(target, late, writes[i].second, writes[i].first, IfDeleted::kReturn);
    });
    if (std::ranges::all_of(deleted, &Rows::empty)) continue;
    if (follows.empty()) {
      const auto judge = [table = target.context.table, view = target.view, late] {
        return follow_deletions(*table, view, late);
      };
      follows = co_await offload(runtime, Priority::kScan, judge);
    }
    co_await for_each_index(runtime, writes.size(), kWritesAtOnce, [&](size_t i) -> Task<> {
      Rows later;
      Rows earlier;
      for (const uint32_t row : deleted[i]) (follows[row] ? later : earlier).push_back(row);
      std::ranges::copy(co_await submit(target, late, later, writes[i].first, IfDeleted::kRevive),
                        std::back_inserter(earlier));
      co_await submit(target, late, earlier, writes[i].first, IfDeleted::kSetAside);
    });
  }
}

}  // namespace

void begin_restating(Leader& leader, TimeRange period) {
  leader.amend([&](PartitionState& header) {
    header.restating = period;
    header.restating_through = std::min(header.restating_through, header.last_aside_at);
  });
}

Task<> restate_partition(TableContext& context, PartitionId partition, Leader& leader, const Store& store,
                         Signal& applied) {
  const TimeRange period = leader.header().restating.value();
  const Timestamp through = leader.header().restating_through;
  while (store.header().restating != period || store.header().last_aside_at < through)
    co_await applied.wait();

  const TablePtr table = context.table;
  const Snapshot view = store.view(partition);
  MemoryCharge charge(context.runtime.memory());
  charge.set(4 * kChunkBytes);
  bool has_moved = false;
  for (Timestamp from = kBeginningOfTime; from <= through;) {
    LateRecords late = co_await offload(context.runtime, Priority::kScan, [=] {
      return arrived_through(read_late_records(*table, view, period, from, kChunkBytes), through);
    });
    from = late.rest_from;
    has_moved |= late.records.rows > 0;
    co_await save({context, partition, leader, view}, std::move(late));
  }

  // So that it takes the place of the earlier ones, or the header would grow with each.
  TimeRange emptied = period;
  if (has_moved && !view.header.moved.empty()) {
    emptied = co_await offload(context.runtime, Priority::kScan,
                               [=] { return widened_to_late_records(*table, view, period); });
  }
  leader.amend([&](PartitionState& header) {
    header.restating.reset();
    header.restating_through = kEndOfTime;
    if (!has_moved) return;
    std::erase_if(header.moved, [&](const Moved& moved) { return lsm::covers(emptied, moved.period); });
    header.moved.push_back({emptied, through});
  });
  while (store.header().restating) co_await applied.wait();
}

}  // namespace millrace::partition
