#include "window/read/old_pages.h"

#include "column/builder.h"
#include "column/encoding.h"
#include "column/flags.h"
#include "lsm/rows/keys.h"

namespace millrace::window {
namespace {

struct PackedColumn {
  Type type;
  Bytes values;
};

struct PackedRows {
  uint32_t count = 0;
  std::vector<PackedColumn> columns;  // The view's, and then the keys that are not among those.
};

Batch unpacked(const Bytes& rows) {
  const auto packed = from_bytes<PackedRows>(rows);
  Batch batch{.rows = packed.count};
  if (packed.count == 0) return batch;
  for (const PackedColumn& column : packed.columns) {
    Reader in(column.values);
    batch.columns.push_back(decode_values(column.type, packed.count, in));
  }
  return batch;
}

Bytes without_chosen(const Bytes& rows, const Column& window_end, RowSpan columns, const ChooseRows& choose) {
  const Batch all = unpacked(rows);
  if (all.rows == 0) return rows;
  const Rows chosen = choose(lsm::project(all, columns), window_end.take(Rows(all.rows, 0)));
  if (chosen.empty()) return rows;
  const Batch kept =
      all.take(rows_where(all.rows, [&](size_t row) { return !std::ranges::binary_search(chosen, row); }));
  PackedRows packed{static_cast<uint32_t>(kept.rows)};
  if (kept.rows == 0) return to_bytes(packed);
  for (const Column& column : kept.columns) {
    Buffer values;
    encode_values(column, Effort::kQuick, values);
    packed.columns.push_back({column.type, values.share()});
  }
  return to_bytes(packed);
}

}  // namespace

Head head_of_old(const HeadRecord& record) {
  auto old = from_stored<OldHead>(record.head);
  return {old.window_start, old.status, std::move(old.error), std::move(old.missing_feeds)};
}

WindowResult with_old_rows(const ViewPlan& plan, WindowResult window, const Bytes& rows) {
  Batch all = unpacked(rows);
  if (all.rows == 0) return window;
  window.keys = {.rows = all.rows};
  size_t next_key = plan.outputs.size();
  for (uint32_t key = 0; key < plan.keys.size(); ++key) {
    const std::optional<uint32_t> shown = output_of_key(plan, key);
    window.keys.columns.push_back(all.columns.at(shown ? *shown : next_key++));
  }
  all.columns.resize(plan.outputs.size());
  window.rows = std::move(all);
  return window;
}

Rows old_columns_of(const ViewPlan& plan, Rows saved_columns) {
  // They lack kIsRemoved, and have the outputs first instead of last.
  const size_t count = SavedLayout(plan).types().size() - 1;
  for (uint32_t& column : saved_columns)
    column = (column - SavedColumn::kFirstOfRow - 1 + plan.outputs.size()) % count;
  return saved_columns;
}

Column heads_without_old_rows(const Batch& records, RowSpan old_columns, const ChooseRows& choose) {
  ColumnBuilder heads(expr::kBytes);
  for (size_t row = 0; row < records.rows; ++row) {
    const auto without = [&](const Bytes& rows) {
      return without_chosen(rows, records.columns[SavedColumn::kWindowEnd].slice(row, row + 1), old_columns,
                            choose);
    };
    const std::string_view stored = records.columns[SavedColumn::kHead].string(row);
    const bool is_on_first_page = records.columns[SavedColumn::kPage].as<int32_t>()[row] == 0;
    const int64_t number = records.columns[SavedColumn::kNumber].as<int64_t>()[row];
    if (stored.empty() || (is_on_first_page && number >= kFirstHeadNumber)) {
      heads.add_string(stored);
    } else if (is_on_first_page) {
      auto head = from_stored<OldHead>(Bytes::copy_of(stored));
      if (head.pages == 0) head.rows = without(head.rows);
      heads.add_string(to_stored(head).view());
    } else {
      heads.add_string(without(Bytes::copy_of(stored)).view());
    }
  }
  return heads.view();
}

}  // namespace millrace::window
