#include "window/read/records.h"

#include "catalog/model/rollups.h"
#include "column/builder.h"
#include "column/encoding.h"

namespace millrace::window {
namespace {

constexpr size_t kPartitionsMax = 16;
constexpr size_t kPageBytesMax = 1 << 20;  // Decoded.

const Schema& saved_columns() {
  static const Schema kColumns = {{"page", {TypeId::kInteger}, true},
                                  {"revision", {TypeId::kBigint}, true},
                                  {"window_end", {TypeId::kTimestamp}, true},
                                  {"decoded_bytes", {TypeId::kBigint}, true},
                                  {"data", {TypeId::kBytes}, true}};
  return kColumns;
}

struct Head {
  Timestamp window_start;
  Status status = Status::kFinal;
  std::optional<Error> error;
  std::vector<std::string> missing_feeds;
  int64_t pages_revision = 0;
  uint32_t pages = 0;
  Bytes rows;
};

struct PackedColumn {
  Type type;
  Bytes values;
};

struct PackedRows {
  uint32_t count = 0;
  std::vector<PackedColumn> columns;  // The view's, and then the keys that are not among those.
};

std::optional<size_t> column_of_key(const ViewPlan& plan, size_t key) {
  const auto found = std::ranges::find_if(plan.outputs, [&](const expr::Expr& output) {
    return output.is_column() && output.index == ViewPlan::kFirstKey + key;
  });
  return found == plan.outputs.end() ? std::nullopt : std::optional(found - plan.outputs.begin());
}

Batch to_store(const View& view, const WindowResult& result) {
  Batch all = result.rows;
  for (size_t key = 0; key < result.keys.columns.size(); ++key) {
    if (!column_of_key(view.plan, key)) all.columns.push_back(result.keys.columns[key]);
  }
  return all;
}

Batch compacted(Batch rows) {
  for (Column& column : rows.columns) {
    if (column.type.layout() == Layout::kString) column = without_unused_strings(column);
  }
  return rows;
}

Bytes pack(const Batch& rows) {
  PackedRows packed{static_cast<uint32_t>(rows.rows)};
  for (const Column& column : rows.rows > 0 ? std::span(rows.columns) : std::span<const Column>()) {
    Buffer values;
    encode_values(column, Effort::kThorough, values);
    packed.columns.push_back({column.type, values.share()});
  }
  return to_bytes(packed);
}

void unpack(const View& view, const Bytes& bytes, WindowResult& result) {
  const auto packed = from_bytes<PackedRows>(bytes);
  if (packed.count == 0) return;
  std::vector<Column> columns;
  for (const PackedColumn& column : packed.columns) {
    Reader in(column.values);
    columns.push_back(decode_values(column.type, packed.count, in));
  }
  result.keys = {.rows = packed.count};
  size_t next_key = view.plan.outputs.size();
  for (size_t key = 0; key < view.plan.keys.size(); ++key) {
    const std::optional<size_t> shown = column_of_key(view.plan, key);
    result.keys.columns.push_back(columns.at(shown ? *shown : next_key++));
  }
  columns.resize(view.plan.outputs.size());
  result.rows = {std::move(columns), packed.count};
}

}  // namespace

SavedRecord SavedRecord::in(const Batch& records, size_t row) {
  const std::vector<Column>& columns = records.columns;
  return {columns[kPage].as<int32_t>()[row], columns[kRevision].as<int64_t>()[row],
          timestamp(columns[kWindowEnd].as<int64_t>()[row]), columns[kDecodedBytes].as<int64_t>()[row],
          Bytes::copy_of(columns[kData].string(row))};
}

// All heads are in one partition, so that one call lists a stretch of windows. Pages are spread over all.
partition::TableDef define_saved_windows(const partition::TableDef& source, std::string_view view,
                                         partition::Rollup rollup, size_t turn) {
  partition::TableDef table{.name = catalog::name_of_saved_windows(view),
                            .schema = saved_columns(),
                            .key = {SavedRecord::kPage, SavedRecord::kRevision, SavedRecord::kWindowEnd},
                            .hash_key = {SavedRecord::kPage},
                            .event_time = SavedRecord::kWindowEnd,
                            .options = {.max_ahead = 100 * WindowSpec::kSizeMax},
                            .rollup = rollup};
  const size_t count = source.partitions.size();
  for (size_t i = 0; i < std::clamp<size_t>(count / 16, 1, kPartitionsMax); ++i)
    table.partitions.push_back(source.partitions[(turn + i) % count]);
  table.clock = table.partitions.front();
  return table;
}

Batch as_batch(std::span<const SavedRecord> records) {
  BatchBuilder batch(types_of(saved_columns()));
  for (const SavedRecord& record : records) {
    batch[SavedRecord::kPage].add(record.page);
    batch[SavedRecord::kRevision].add(record.revision);
    batch[SavedRecord::kWindowEnd].add(micros(record.window_end));
    batch[SavedRecord::kDecodedBytes].add(record.decoded_bytes);
    batch[SavedRecord::kData].add_string(record.data.view());
  }
  return batch.view();
}

bool fits_in_head(const WindowResult& result) {
  return result.rows.memory_bytes() + result.keys.memory_bytes() <= kPageBytesMax;
}

SavedRecord head_of(const View& view, const WindowResult& result, int64_t revision, SavedPages pages) {
  const Batch rows = pages.count == 0 ? compacted(to_store(view, result)) : Batch();
  return {SavedRecord::kHead, revision, result.window.end, static_cast<int64_t>(rows.memory_bytes()),
          to_stored(Head{result.window.begin, result.status, result.error, result.missing_feeds,
                         pages.revision, pages.count, pack(rows)})};
}

std::vector<SavedRecord> pages_of(const View& view, const WindowResult& part, SavedPages pages) {
  const Batch all = to_store(view, part);
  std::vector<SavedRecord> records;
  for (size_t begin = 0, count = Piece::kPageRows; begin < all.rows;) {
    const Batch rows = compacted(all.slice(begin, std::min(begin + count, all.rows)));
    if (rows.memory_bytes() > kPageBytesMax && rows.rows > 1) {
      count = rows.rows / 2;
      continue;
    }
    records.push_back({static_cast<int32_t>(++pages.count), pages.revision, part.window.end,
                       static_cast<int64_t>(rows.memory_bytes()), pack(rows)});
    begin += rows.rows;
  }
  return records;
}

WindowVersion from_head(const View& view, const SavedRecord& record, partition::TableId saved_in) {
  auto head = from_stored<Head>(record.data);
  WindowVersion window_version{.result = {.window = {head.window_start, record.window_end},
                                          .status = head.status,
                                          .error = std::move(head.error),
                                          .missing_feeds = std::move(head.missing_feeds)},
                               .basis = {.restated = static_cast<uint32_t>(record.revision / 2)},
                               .saved = {saved_in, head.pages_revision, head.pages}};
  unpack(view, head.rows, window_version.result);
  return window_version;
}

WindowResult from_page(const View& view, WindowResult window, const SavedRecord& page) {
  unpack(view, page.data, window);
  return window;
}

}  // namespace millrace::window
