#include "runtime/limits.h"

#include <fmt/core.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace millrace {
namespace {

namespace fs = std::filesystem;

class LimitsTest : public testing::Test {
 protected:
  ~LimitsTest() override { fs::remove_all(root_); }

  void write(const fs::path& path, std::string_view text) const {
    fs::create_directories((root_ / path).parent_path());
    std::ofstream(root_ / path) << text << '\n';
  }

  fs::path root_ = fmt::format("{}limits-{}", testing::TempDir(), getpid());
};

TEST_F(LimitsTest, AServiceHasTheTightestLimitsOfItsUnitAndSlice) {
  write("proc/self/cgroup", "0::/system.slice/millrace.service");
  write("sys/fs/cgroup/system.slice/memory.max", "300000000");
  write("sys/fs/cgroup/system.slice/cpu.max", "max 100000");
  write("sys/fs/cgroup/system.slice/millrace.service/memory.max", "max");
  write("sys/fs/cgroup/system.slice/other.service/memory.max", "1000");
  EXPECT_EQ(usable_memory_bytes(root_), 300'000'000);
  EXPECT_EQ(usable_cores(root_), usable_cores(root_ / "nothing"));

  write("sys/fs/cgroup/system.slice/millrace.service/memory.high", "200000000");
  write("sys/fs/cgroup/system.slice/millrace.service/cpu.max", "50000 100000");
  EXPECT_EQ(usable_memory_bytes(root_), 200'000'000);
  EXPECT_EQ(usable_cores(root_), 1);
}

TEST_F(LimitsTest, AContainerOfVersion1SeesOnlyItsOwnGroup) {
  write("proc/self/cgroup", "5:cpuset:/docker/1f\n4:cpu,cpuacct:/docker/1f\n3:memory:/docker/1f");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "300000000");
  write("sys/fs/cgroup/cpu/cpu.cfs_quota_us", "100000");
  write("sys/fs/cgroup/cpu/cpu.cfs_period_us", "100000");
  EXPECT_EQ(usable_memory_bytes(root_), 300'000'000);
  EXPECT_EQ(usable_cores(root_), 1);
}

}  // namespace
}  // namespace millrace
