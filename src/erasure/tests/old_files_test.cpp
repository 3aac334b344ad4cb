#include "erasure/old_files.h"

#include <gmock/gmock.h>

#include "lsm/disk/trash_batch.h"
#include "sim_runtime/world.h"

namespace millrace::erasure {
namespace {

using testing::ElementsAre;

TEST(OldFiles, AreFollowedIntoTheTrash) {
  sim::World world(1);
  sim::Machine& machine = world.add_node("node");
  Disk& disk = machine.runtime().disk();
  disk.make_directory("tables/1/0");
  disk.open("tables/1/0/7.component", OpenMode::kWrite);
  std::set<std::string> paths = list_components(disk, {1});
  EXPECT_THAT(paths, ElementsAre("tables/1/0/7.component"));

  const std::string grave = lsm::TrashBatch(machine.runtime()).bury("tables/1/0");
  paths = remains_of(disk, paths);
  EXPECT_THAT(paths, ElementsAre(grave));
  disk.remove(grave);
  EXPECT_THAT(remains_of(disk, paths), ElementsAre());
}

}  // namespace
}  // namespace millrace::erasure
