#include "partition/replica/write.h"

#include <gtest/gtest.h>

#include "column/builder.h"
#include "column/frame_writer.h"
#include "sim_runtime/world.h"

namespace millrace::partition {
namespace {

TEST(Write, TakesNoTextBeyondItsColumnsLengthFromAClient) {
  sim::World world;
  Runtime& runtime = world.add_node("a:1").runtime();
  TableDef table{.schema = {{"ts", {TypeId::kTimestamp}}, {"code", {TypeId::kText}}},
                 .key = {0},
                 .hash_key = {0},
                 .partitions = {{"a:1"}}};
  table.rules[1].length_max = 2;
  const auto check = [&](std::string_view code) {
    BatchBuilder rows(types_of(table.schema));
    rows[0].add(int64_t{0});
    rows[1].add_string(code);
    const Batch batch = rows.view();
    Buffer frames;
    FrameWriter(batch).write(Rows{0}, frames);
    const WriteRows request{.types = types_of(batch), .frames = frames.share(), .partitions = {0}};
    Write(table, request, RowFrame::all_in(request.frames.view()), Future<Outcomes>(runtime))
        .check_values(table.rules);
  };
  check("é€");
  EXPECT_THROW(check("abc"), Error);
  EXPECT_THROW(check("ab "), Error);
}

}  // namespace
}  // namespace millrace::partition
