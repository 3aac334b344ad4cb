// A node reaches a table's partition, but not the catalog.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

Scenario with_six_nodes() {
  Scenario scenario;
  scenario.nodes = 6;
  return scenario;
}

class StaleCatalog : public Script {
 protected:
  StaleCatalog() : Script(with_six_nodes()) {}
};

TEST_F(StaleCatalog, NoEditOfADimensionIsRefusedByALatenessThatWasLifted) {
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1, allowed_lateness = '0')");
  sql("CREATE TABLE d (meter int, since timestamptz, x int, PRIMARY KEY (meter, since)) "
      "WITH (valid_from = 'since', colocate_with = 'r')");
  sql("INSERT INTO d VALUES (1, {}, 1)", at(0));
  sql("CALL seal('r', {})", at(10));
  await_health();
  const std::set needed{nodes.leader_of({Scenario::kTable, 0}).value(),
                        nodes.leader_of({Scenario::kTable, partition::kClock}).value()};
  const size_t keeper = nodes.leader_of({catalog::kKeepers, 0}).value();
  ASSERT_FALSE(needed.contains(keeper));
  size_t behind = nodes.size() - 1;
  while (needed.contains(behind) || behind == keeper) --behind;
  for (size_t other = 0; other < nodes.size(); ++other) {
    if (other == behind || needed.contains(other)) continue;
    world.cut(nodes.addresses()[other], nodes.addresses()[behind]);
    world.cut(nodes.addresses()[behind], nodes.addresses()[other]);
  }
  sql("ALTER TABLE r SET (allowed_lateness = 'forever')");
  ASSERT_LT(nodes.node(behind)->catalog.state()->version, nodes.newest_catalog()->version);
  std::string refusal;
  try {
    EXPECT_EQ(world.run(run_sql(*nodes.node(behind), "UPDATE d SET x = 2")).tag, "UPDATE 1");
  } catch (const Error& error) {
    if (!error.is(sqlstate::kUnavailable)) refusal = error.code();
  }
  EXPECT_EQ(refusal, "");
}

}  // namespace
}  // namespace millrace::simulation
