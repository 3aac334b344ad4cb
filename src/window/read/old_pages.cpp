#include "window/read/old_pages.h"

#include "column/encoding.h"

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

}  // namespace

Head head_of_old(const HeadRecord& record) {
  auto old = from_stored<OldHead>(record.head);
  return {old.window_start, old.status, std::move(old.error), std::move(old.missing_feeds)};
}

WindowResult with_old_rows(const ViewPlan& plan, WindowResult window, const Bytes& rows) {
  const auto packed = from_bytes<PackedRows>(rows);
  if (packed.count == 0) return window;
  std::vector<Column> columns;
  for (const PackedColumn& column : packed.columns) {
    Reader in(column.values);
    columns.push_back(decode_values(column.type, packed.count, in));
  }
  window.keys = {.rows = packed.count};
  size_t next_key = plan.outputs.size();
  for (uint32_t key = 0; key < plan.keys.size(); ++key) {
    const std::optional<uint32_t> shown = output_of_key(plan, key);
    window.keys.columns.push_back(columns.at(shown ? *shown : next_key++));
  }
  columns.resize(plan.outputs.size());
  window.rows = {std::move(columns), packed.count};
  return window;
}

}  // namespace millrace::window
