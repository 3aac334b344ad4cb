#include <gtest/gtest.h>

#include "base/async.h"
#include "sim_runtime/world.h"

namespace millrace::sim {
namespace {

std::string contents(Machine& machine, const std::string& path) {
  return machine.volume().files().contains(path) ? machine.volume().files().at(path)->bytes() : "missing";
}

TEST(DiskTest, PowerLossKeepsWhatWasSyncedAndMayTearTheRest) {
  const std::string synced(1000, 'a');
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 50; ++seed) {
    World world(seed);
    Machine& machine = world.add_node("a:1");
    const auto file = machine.runtime().disk().open("log", OpenMode::kWrite);
    file->write(0, synced);
    file->sync();
    machine.runtime().disk().sync_directory("");
    file->write(synced.size(), std::string(2000, 'b'));
    machine.lose_power();
    EXPECT_TRUE(contents(machine, "log").starts_with(synced));
    outcomes.insert(contents(machine, "log"));
  }
  EXPECT_TRUE(outcomes.contains(synced));
  EXPECT_GT(outcomes.size(), 10);
}

TEST(DiskTest, AfterAFailedSyncOnlyWritingAgainMakesBytesDurable) {
  Random random(1);
  Inode file;
  file.write(0, std::string(1024, 'a'));
  file.sync();
  file.write(0, std::string(1024, 'b'));
  file.fail_sync();
  file.write(512, std::string(512, 'b'));
  file.sync();
  EXPECT_EQ(file.bytes(), std::string(1024, 'b'));
  file.lose_power(random);
  EXPECT_EQ(file.bytes(), std::string(512, 'a') + std::string(512, 'b'));
}

TEST(DiskTest, ARecoveredDocumentOutlastsThePower) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    World world(seed);
    Machine& machine = world.add_node("a:1");
    write_document(machine.runtime().disk(), "manifest", 1, "old");
    machine.disk_faults.crash = {.writes_before = 5,
                                 .power_lost = false};  // Just before the directory's sync.
    write_document(machine.runtime().disk(), "manifest", 1, "new");
    ASSERT_FALSE(machine.running());
    machine.start();
    EXPECT_EQ(recover_document(machine.runtime().disk(), "manifest", 1).value().view(), "new");
    machine.lose_power();
    EXPECT_TRUE(contents(machine, "manifest").ends_with("new"));
  }
}

TEST(DiskTest, ADocumentIsOldOrNewWhereverThePowerFails) {
  std::set<std::string> outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    Machine& machine = world.add_node("a:1");
    machine.runtime().disk().make_directory("tree");
    write_document(machine.runtime().disk(), "tree/manifest", 1, "old");
    machine.lose_power_at_write(1 + seed % 6);
    write_document(machine.runtime().disk(), "tree/manifest", 1, "new");
    ASSERT_FALSE(machine.running());
    machine.start();
    outcomes.emplace(read_document(machine.runtime().disk(), "tree/manifest", 1).value().view());
  }
  EXPECT_EQ(outcomes, (std::set<std::string>{"new", "old"}));
}

TEST(DiskTest, ADamagedOrNewerDocumentIsRefused) {
  World world;
  Machine& machine = world.add_node("a:1");
  Disk& disk = machine.runtime().disk();
  const auto failure = [&] {
    try {
      read_document(disk, "manifest", 1);
      return std::string();
    } catch (const Error& error) {
      return error.code();
    }
  };
  write_document(disk, "manifest", 2, "text");
  EXPECT_EQ(failure(), sqlstate::kUnsupported);
  for (int round = 0; round < 50; ++round) {
    write_document(disk, "manifest", 1, "text");
    machine.flip_bit();
    EXPECT_EQ(failure(), sqlstate::kDamaged);
  }
}

TEST(DiskTest, AHaltedProcessChangesNothingAndTheWitnessLastsUntilReboot) {
  World world;
  Machine& machine = world.add_node("a:1");
  Runtime& runtime = machine.runtime();
  const auto file = runtime.disk().open("file", OpenMode::kWrite);
  file->write(0, "before");
  runtime.disk().write_witness("seen");
  runtime.halt("test");
  file->write(0, "after!");
  EXPECT_EQ(contents(machine, "file"), "before");
  machine.start();
  EXPECT_TRUE(machine.runtime().disk().read_witness());
  machine.lose_power();
  machine.start();
  EXPECT_FALSE(machine.runtime().disk().read_witness());
}

TEST(DiskTest, LogJobsRunOneAtATimeInOrder) {
  World world;
  Runtime& runtime = world.add_node("a:1").runtime();
  std::string trace;
  for (const char job : {'a', 'b', 'c'}) {
    runtime.submit(Priority::kLog, [&, job] { trace += job; }, [&] { trace += '.'; });
  }
  EXPECT_EQ(world.run(offload(runtime, Priority::kLog, [&] { return trace; })), "a.b.c.");
}

}  // namespace
}  // namespace millrace::sim
