// Erasure rules take the memory of new rows, and only a sweep frees it.
#include <fmt/ranges.h>

#include "cluster_sim/tests/script.h"

namespace millrace::simulation {
namespace {

Scenario with_little_memory() {
  Scenario scenario;
  scenario.memory_bytes = 8 << 20;
  return scenario;
}

class ManyErasures : public Script {
 protected:
  ManyErasures() : Script(with_little_memory()) {}

  void create(const std::string& table) {
    sql("CREATE TABLE {} (meter text, ts timestamptz, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = 1)",
        table);
  }

  // Too few for their count to begin a sweep.
  void erase_long_keys(const std::string& table) {
    std::vector<std::string> keys(3);
    for (size_t i = 0; i < keys.size(); ++i) keys[i] = fmt::format(R"({{"meter": "{:080000}"}})", i);
    sql("CALL erase('{}', '[{}]')", table, fmt::join(keys, ","));
  }

  Task<> erase_another() { co_await run_sql(*nodes.node(1), R"(CALL erase('r', '{"meter": "two"}'))"); }
};

TEST_F(ManyErasures, WritesGoOnWithoutAVacuum) {
  constexpr int kTables = 6;
  for (int i = 0; i < kTables; ++i) create(fmt::format("r{}", i));
  // That leaves the trees the least that they can have.
  for (size_t i = 0; i < nodes.size(); ++i) nodes.node(i)->scheduler.note_resident(2 * scenario.memory_bytes);
  for (int i = 0; i < kTables; ++i) {
    erase_long_keys(fmt::format("r{}", i));
    sql("INSERT INTO r{0} VALUES ('kept', {1}), ('{2:080000}', {1})", i, at(0), 1);
    EXPECT_EQ(sql("SELECT count(*) FROM r{}", i), Numbers{1});
  }
  for (size_t i = 0; i < nodes.size(); ++i)
    EXPECT_EQ(nodes.node(i)->router.runtime().metrics()["vacuums_total"], 0);
}

TEST_F(ManyErasures, AVacuumGetsItsTurnWhileSweepsBeginByThemselves) {
  create("r");
  int erased = 0;
  for (int clients = 0; clients < 4; ++clients)
    keep_running([&] { return fmt::format(R"(CALL erase('r', '{{"meter": "{:0120000}"}}'))", ++erased); });
  world.run_for(1s);
  const int before = erased;
  sql("VACUUM r");
  EXPECT_GE(sql("SELECT count(*) FROM millrace.erasures WHERE state = 'purged'").at(0), before - 4);

  // Slow disks make the sweeps long, and the gaps between them short.
  for (size_t i = 0; i < nodes.size(); ++i) nodes.machine(i).disk_faults.latency = 60ms;
  constexpr int kVacuums = 6;
  const int at_start = erased;
  for (int i = 0; i < kVacuums; ++i) sql("VACUUM r");
  // About 30 keys are erased during a VACUUM that waits for one sweep, and twice as many if it has to find a
  // gap.
  EXPECT_LT(erased - at_start, 42 * kVacuums);
}

TEST_F(ManyErasures, AVacuumNeedsNoMemory) {
  create("r");
  sql(R"(CALL erase('r', '{{"meter": "one"}}'))");
  // As the rules of other trees would.
  const size_t bytes = scenario.memory_bytes / 100 * 41;
  for (size_t i = 0; i < nodes.size(); ++i) nodes.node(i)->scheduler.account_memory(0, bytes);
  // It waits for room, which must not hold up the sweep.
  nodes.spawn(1, [this] { return erase_another(); });
  world.run_for(1s);
  sql("VACUUM r");
  EXPECT_EQ(sql("SELECT count(*) FROM millrace.erasures WHERE state = 'purged'"), Numbers{1});
  EXPECT_EQ(sql("SELECT count(*) FROM millrace.erasures"), Numbers{1});
}

}  // namespace
}  // namespace millrace::simulation
