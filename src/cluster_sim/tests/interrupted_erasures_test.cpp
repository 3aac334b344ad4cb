// Erasures whose leader dies halfway.
#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

class InterruptedErasures : public Script {
 protected:
  Task<> run_on(size_t node, std::string statement) { co_await run_sql(*nodes.node(node), statement); }
};

TEST_F(InterruptedErasures, TheRowThatStartsAgainHasEveryCorrectionThatWasMade) {
  sql("CREATE TABLE r (meter int, ts timestamptz, PRIMARY KEY (meter, ts)) "
      "WITH (event_time = 'ts', partitions = 1)");
  sql("CREATE TABLE wiring (meter int, ts timestamptz, feeder bigint, PRIMARY KEY (meter, ts)) "
      "WITH (valid_from = 'ts', colocate_with = 'r')");
  sql("CREATE MATERIALIZED VIEW v AS SELECT window_start, window_end, r.meter, max(w.feeder) AS feeder "
      "FROM TUMBLE(r, ts, INTERVAL '10 seconds') r JOIN AS_OF(wiring, r.ts) w ON w.meter = r.meter "
      "GROUP BY 1, 2, 3");
  const consensus::GroupId group{catalog::find(nodes.newest_catalog()->tables, "r")->id, 0};

  // The leader dies after one entry, then after two, and so on, until the dimension's rule is among them.
  bool was_corrected = true;
  for (int entries = 1; was_corrected; ++entries) {
    const int meter = entries;
    sql("INSERT INTO wiring VALUES ({}, {}, 1)", meter, at(0));
    sql("INSERT INTO r VALUES ({}, {})", meter, at(25));
    const std::string erase =
        fmt::format(R"(CALL erase('r', '{{"meter": {}}}', before => {}))", meter, at(20));
    const size_t leader = nodes.leader_of(group).value();
    const auto applied = [&] { return nodes.node(leader)->groups.find(group)->applied(); };
    const consensus::LogIndex last = applied() + entries;
    nodes.spawn(leader, [&] { return run_on(leader, erase); });
    ASSERT_TRUE(world.run_until([&] { return applied() >= last; }));
    nodes.machine(leader).kill();
    nodes.start(leader);
    await_health();

    sql("UPDATE wiring SET feeder = 2 WHERE meter = {} AND ts = {}", meter, at(0));
    was_corrected = !sql("SELECT feeder FROM wiring WHERE meter = {} AND feeder = 2", meter).empty();
    sql("{}", erase);
    const Numbers in_force{was_corrected ? 2 : 1};
    EXPECT_EQ(sql("SELECT feeder FROM wiring WHERE meter = {}", meter), in_force) << entries << " entries";
    EXPECT_EQ(sql("SELECT feeder FROM v WHERE meter = {}", meter), in_force) << entries << " entries";
  }
}

}  // namespace
}  // namespace millrace::simulation
