#include "erasure/erase.h"

#include "lsm/rows/keys.h"
#include "partition/clock/client.h"
#include "window/definition/end_set.h"
#include "window/definition/marks.h"
#include "window/export/compaction.h"

namespace millrace::erasure {
namespace {

using partition::ErasureCommand;
using partition::TableDef;

constexpr size_t kChunkBytesMax = 1 << 20;

// Sorted, so that each of a partition's searches is for keys that lie together.
Batch distinct(const Batch& keys) {
  Rows rows = lsm::sorted_by(keys, lsm::consecutive(keys.columns.size()));
  const auto are_equal = [&](uint32_t a, uint32_t b) { return lsm::compare_keys(keys, a, keys, b) == 0; };
  rows.erase(std::ranges::unique(rows, are_equal).begin(), rows.end());
  return keys.take(rows);
}

// Saved windows are not partitioned by the key.
Task<> erase_in(Context context, const TableDef& table, const ErasureCommand::Erase& all) {
  std::vector<Rows> rows_of(table.partitions.size(), table.rollup ? lsm::consecutive(all.keys.rows) : Rows());
  if (!table.rollup) {
    for (uint32_t row = 0; const uint64_t hash : hash_rows(all.keys, lsm::consecutive(all.columns.size())))
      rows_of[table.partition_of(hash)].push_back(row++);
  }
  co_await for_each_index(
      context.runtime(), rows_of.size(), kPartitionsAtOnce, [&](partition::PartitionId partition) -> Task<> {
        for (RowSpan left = rows_of[partition]; !left.empty();) {
          size_t count = 0;
          for (size_t bytes = 0;
               count < std::min(left.size(), ErasureCommand::Erase::kKeysMax) && bytes < kChunkBytesMax;)
            bytes += lsm::bytes_of_row(all.keys, left[count++]);
          ErasureCommand::Erase some = all;
          some.keys = all.keys.take(left.first(count));
          left = left.subspan(count);
          co_await send(context.router, ErasureCommand{table.id, partition, std::move(some)});
        }
      });
}

// The windows that end before this cannot be restated, or their records may go before they are.
Timestamp first_restated_end(const window::Windows& windows, const TableDef& table, Timestamp cutoff,
                             Timestamp now) {
  const std::optional<Duration> retention = table.options.deletes_after();
  return std::max(window::first_whole_end(windows, cutoff),
                  retention ? now - *retention + 1us : kBeginningOfTime);
}

}  // namespace

Task<std::vector<std::string>> erase(Context context, partition::TablePtr table, Batch keys,
                                     std::optional<Timestamp> before) {
  const Timestamp now = co_await present_time(context, table->id);
  if (before > now + table->options.max_ahead)
    throw Error(sqlstate::kInvalidParameter, "\"before\" is further ahead than the table's max_ahead");
  if (keys.rows == 0) co_return {};
  const ErasureCommand::Erase of_records{
      co_await offload(context.runtime(), Priority::kScan, [keys] { return distinct(keys); }),
      before.value_or(now), before == now ? now + 1us : now, table->hash_key};
  co_await erase_in(context, *table, of_records);

  const std::shared_ptr<const catalog::State> state = context.catalog.state();
  for (const partition::TablePtr& dimension : colocated_with(*state, table->id))
    co_await erase_in(context, *dimension,
                      {of_records.keys, of_records.before, of_records.made_at, dimension->hash_key});
  const std::vector<Rollup> rollups = rollups_of(*state, table->id);
  // A reader of such a table's views does without a partition that is slow to say what has changed.
  if (table->options.allowed_lateness == 0s && state->views.has_any_of(table->id))
    co_await partition::await_restatement(context.router, table->id);
  if (rollups.empty()) co_return {};

  const partition::ClockReading clock = co_await partition::read_clock(context.router, table->id);
  const partition::ClockState& marks = clock.marks;
  std::vector<std::string> unchanged;
  window::EndSet without_records;  // The last moments of the windows that no restatement tells of.
  co_await for_each_index(context.runtime(), rollups.size(), kPartitionsAtOnce, [&](size_t i) -> Task<> {
    const auto& [view, saved_in] = rollups[i];
    const window::Windows windows(window::window_of(view->plan));
    const std::optional<Rows> columns = window::saved_columns_of_hash_key(*state, *view);
    const partition::RollupMark* mark = marks.rollups.of_view(view->plan_id());
    if (!columns) {
      if (mark != nullptr && mark->from < std::min(marks.cutoff, of_records.before))
        unchanged.push_back(view->name);
      co_return;
    }
    // A row that also counts later records is left to the restatement, if there can be one.
    const Timestamp restated_from =
        std::min(first_restated_end(windows, *table, marks.cutoff, std::max(now, clock.time.earliest)),
                 mark != nullptr ? mark->saved.through + 1us : kBeginningOfTime);
    const Timestamp ends_before =
        std::max(of_records.before + 1us,
                 std::min(window::first_end_after_erased(windows, of_records.before), restated_from));
    if (saved_in->rollup->had_pages)
      co_await window::await_rewriting(context.router, context.catalog, saved_in->id, {});
    co_await erase_in(context, *saved_in,
                      {of_records.keys, ends_before, now, *columns, window::SavedColumn::kFirstOfRow});
    const TimeRange ends{co_await window::first_saved_end(context.router, saved_in->id),
                         std::min(ends_before, restated_from)};
    if (ends.begin < ends.end) without_records.add({ends.begin - 1us, ends.end - 1us});
  });
  if (!without_records.empty())
    co_await partition::note_erased_windows(context.router, table->id, without_records.hull());
  std::ranges::sort(unchanged);
  co_return unchanged;
}

}  // namespace millrace::erasure
