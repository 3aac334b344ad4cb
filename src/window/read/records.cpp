#include "window/read/records.h"

#include "catalog/model/rollups.h"
#include "column/builder.h"
#include "column/flags.h"
#include "expr/group_table.h"
#include "window/definition/bindings.h"
#include "window/definition/erasures.h"

namespace millrace::window {
namespace {

constexpr size_t kPartitionsMax = 16;

}  // namespace

WindowResult SavedWindow::result() const {
  return {.window = {head.window_start, record.window_end},
          .status = head.status,
          .error = head.error,
          .missing_feeds = head.missing_feeds};
}

bool SavedWindow::forget_erased_values(const partition::ClockState& marks, Duration reach) {
  const auto overlaps = [&](const partition::Change& change) {
    return change.times.overlaps({head.window_start - reach, record.window_end});
  };
  if (!head.error || std::ranges::none_of(marks.restatements.erased_windows.after(0), overlaps)) return false;
  const Error former = std::exchange(*head.error, without_values(*head.error));
  return former.message() != head.error->message();
}

SavedLayout::SavedLayout(const ViewPlan& plan)
    : types_(saved_types(plan)), first_output_(types_.size() - plan.outputs.size()) {
  uint32_t next_hidden = kIsRemoved + 1;
  for (uint32_t key = 0; key < plan.keys.size(); ++key) {
    const std::optional<uint32_t> output = output_of_key(plan, key);
    keys_.push_back(output ? first_output_ + *output : next_hidden++);
  }
}

Batch SavedLayout::rows_of(const WindowResult& result) const {
  if (result.rows.rows == 0) return {};
  Batch rows{{expr::repeat(expr::boolean(false), result.rows.rows)}, result.rows.rows};
  for (size_t key = 0; key < keys_.size(); ++key) {
    if (keys_[key] < first_output_) rows.columns.push_back(result.keys.columns[key]);
  }
  std::ranges::copy(result.rows.columns, std::back_inserter(rows.columns));
  return rows;
}

Batch SavedLayout::removals_of(const Batch& keys) const {
  if (keys.rows == 0) return {};
  Batch rows{.rows = keys.rows};
  for (const Type type : types_) rows.columns.push_back(Column::all_null(type, keys.rows));
  rows.columns[kIsRemoved] = expr::repeat(expr::boolean(true), keys.rows);
  for (size_t key = 0; key < keys_.size(); ++key) rows.columns[keys_[key]] = keys.columns[key];
  return rows;
}

Batch SavedLayout::keys_of(const Batch& rows) const {
  Batch keys{.rows = rows.rows};
  for (const uint32_t column : keys_) keys.columns.push_back(rows.columns[column]);
  return keys;
}

WindowResult SavedLayout::result_of(WindowResult window, const Batch& rows) const {
  if (rows.rows == 0) return window;
  window.keys = keys_of(rows);
  window.rows = {{rows.columns.begin() + first_output_, rows.columns.end()}, rows.rows};
  return window;
}

Batch SavedLayout::newest(std::span<const Batch> patches) const {
  BatchBuilder builder(types_);
  for (const Batch& patch : patches) builder.append(patch);
  const Batch all = builder.view();
  if (all.rows == 0) return {};
  const Batch keys = keys_of(all);
  expr::GroupTable table(types_of(keys));
  Rows groups;
  table.assign(keys, groups);
  Rows last(table.size());
  for (uint32_t row = 0; row < groups.size(); ++row) last[groups[row]] = row;
  const Batch distinct = all.take(last);
  return distinct.take(order_of(keys_of(distinct)));
}

Batch SavedLayout::patched(const Batch& rows, const Batch& patch, size_t begin, size_t end) const {
  if (patch.rows == 0) return rows;
  BatchBuilder builder(types_);
  if (rows.rows > 0) {
    const Batch keys = keys_of(patch);
    expr::GroupTable table(types_of(keys));
    Rows groups;
    table.assign(keys, groups);
    table.find(keys_of(rows), groups);
    const Rows kept =
        rows_where(rows.rows, [&](size_t row) { return groups[row] == expr::GroupTable::kNoGroup; });
    if (kept.size() == rows.rows && begin == end) return rows;
    builder.append(rows, kept);
  }
  const Batch added = patch.slice(begin, end);
  const std::span<const uint8_t> is_removed = added.columns[kIsRemoved].as<uint8_t>();
  builder.append(added, rows_where(added.rows, [&](size_t row) { return is_removed[row] == 0; }));
  const Batch all = builder.view();
  return all.take(order_of(keys_of(all)));
}

// All heads are in one partition, so that one call lists a stretch of windows. Pages are spread over all.
partition::TableDef define_saved_windows(const partition::TableDef& source, const catalog::ViewDef& view,
                                         partition::Rollup rollup, size_t turn) {
  partition::TableDef table{.name = catalog::name_of_saved_windows(view.name),
                            .schema = {{"page", expr::kInteger, true},
                                       {"number", expr::kBigint, true},
                                       {"window_end", expr::kTimestamp, true},
                                       {"weight", expr::kBigint, true},
                                       {"head", expr::kBytes, true}},
                            .key = {SavedColumn::kPage, SavedColumn::kNumber, SavedColumn::kWindowEnd},
                            .hash_key = {SavedColumn::kPage},
                            .event_time = SavedColumn::kWindowEnd,
                            .options = {.max_ahead = 100 * WindowSpec::kSizeMax},
                            .rollup = rollup};
  std::ranges::move(saved_row_columns(view), std::back_inserter(table.schema));
  const size_t count = source.partitions.size();
  for (size_t i = 0; i < std::clamp<size_t>(count / 16, 1, kPartitionsMax); ++i)
    table.partitions.push_back(source.partitions[(turn + i) % count]);
  table.clock = table.partitions.front();
  return table;
}

}  // namespace millrace::window
