#include "backup/legacy/chunks.h"

#include <gmock/gmock.h>

#include "column/builder.h"
#include "sim_runtime/world.h"

namespace millrace::backup::legacy {
namespace {

// Only 0.1.0 allowed that name.
TEST(Chunks, RowsSetAsideComeInTheirOrderThoughTheTableHasAnAsideAtOfItsOwn) {
  const partition::TableDef table{.id = 1, .schema = {{"aside_at", {TypeId::kTimestamp}}}};
  Schema columns = partition::aside_schema(table);
  columns.pop_back();
  BatchBuilder rows(types_of(columns));
  for (const auto [own, set_aside_at] : {std::pair<int64_t, int64_t>{1, 30}, {INT64_MAX, 20}, {3, 10}}) {
    rows[0].add(own);
    for (const size_t text : {1, 2, 4}) rows[text].add_null();
    rows[3].add(set_aside_at);
  }
  Buffer chunk;
  rows.view().encode(chunk);

  sim::World world(1);
  Runtime& runtime = world.add_node("a:1").runtime();
  runtime.disk().make_directory(partition_path(table.id, 0));
  write_document(runtime.disk(), chunk_path(table.id, 0, true, 0), kFormatVersion, chunk.view());
  std::vector<int64_t> read;
  const SavedRows saved{.chunks = 1, .rows = 3};
  world.run(read_aside(runtime, table, 0, saved, [&](const Batch& batch) -> Task<> {
    std::ranges::copy(batch.columns[0].as<int64_t>(), std::back_inserter(read));
    co_return;
  }));
  EXPECT_THAT(read, testing::ElementsAre(3, INT64_MAX, 1));
}

}  // namespace
}  // namespace millrace::backup::legacy
