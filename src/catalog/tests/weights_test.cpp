#include "catalog/balance/weights.h"

#include <gtest/gtest.h>

namespace millrace::catalog {
namespace {

// Eight nodes cannot hold a table's replicas evenly, so one always has room for another's.
TEST(Weights, SizesThatDifferOnlyByTheAgeOfTheirReportsMoveNothing) {
  constexpr uint64_t kBytesPerSecond = 10'000'000;
  constexpr uint64_t kSlack = 256 << 20;
  State state;
  for (const char name : std::string_view("abcdefgh")) state.nodes.push_back({std::string(1, name)});
  partition::TableDef table{.id = 1};
  table.partitions = place_groups(state.nodes, 13, 0);
  state.tables["t"] = std::make_shared<partition::TableDef>(table);

  const auto replicas_on = [&](const NodeDef& node) { return state.replicas_on(node.address); };
  const Address roomiest = std::ranges::min(state.nodes, {}, replicas_on).address;
  GroupBytes bytes;
  GroupBytes growth;
  for (const partition::PartitionId id : table.partition_ids()) {
    const uint64_t age_of_report = std::ranges::count(table.partitions[id], roomiest) > 0 ? 59 : 0;
    bytes[{table.id, id}] = (180 - age_of_report) * kBytesPerSecond;
    growth[{table.id, id}] = 30 * kBytesPerSecond;
  }
  EXPECT_TRUE(even_out_bytes(state, bytes, growth, kSlack).empty());
  // The same sizes in a table that has stopped growing are a real difference.
  EXPECT_FALSE(even_out_bytes(state, bytes, {}, kSlack).empty());
}

}  // namespace
}  // namespace millrace::catalog
