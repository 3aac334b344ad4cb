#include "node/tests/simulated_cluster.h"

namespace millrace::node {
namespace {

TEST(FullDisks, ANodeStartsOnADiskThatScrapsHaveFilled) {
  for (const std::string directory : {"incoming", "panes", "trash"}) {
    SimulatedCluster cluster(3);
    ASSERT_TRUE(cluster.found());
    sim::Machine& machine = cluster.machine(0);
    Disk& disk = machine.runtime().disk();
    disk.make_directory(directory);
    disk.open(directory + "/scrap", OpenMode::kWrite)->write(0, std::string(1 << 20, 'x'));
    machine.disk_faults.capacity_bytes = machine.volume().used_bytes();
    ASSERT_NO_THROW(cluster.restart(0)) << directory;
    EXPECT_TRUE(cluster.change(0, cluster.table("t", 1))) << directory;
  }
}

}  // namespace
}  // namespace millrace::node
