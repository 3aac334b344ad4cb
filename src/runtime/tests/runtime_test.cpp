#include <gtest/gtest.h>

#include <filesystem>
#include <future>
#include <latch>

#include "base/async.h"
#include "runtime/post_queue.h"
#include "runtime/system_runtime.h"
#include "runtime/witness.h"

namespace millrace {
namespace {

TEST(RuntimeTest, TimersFireInOrderUnlessDestroyed) {
  SystemRuntime runtime;
  std::string fired;
  const Timer late = runtime.after(20ms, [&] { fired += 'c'; });
  Timer cancelled = runtime.after(15ms, [&] { fired += 'b'; });
  const Timer early = runtime.after(0s, [&] {
    fired += 'a';
    cancelled.reset();
  });
  runtime.run(sleep(runtime, 20ms));
  EXPECT_EQ(fired.substr(fired.find('a')), "ac");
}

// Each job ends only once all have begun. The second burst finds the threads asleep.
TEST(RuntimeTest, ABurstOfJobsGetsAllTheWorkers) {
  constexpr size_t kThreads = 8;
  SystemRuntime runtime({.threads = kThreads});
  for (int burst = 0; burst < 100; ++burst) {
    std::latch begun(kThreads);
    const auto run = [&](size_t) {
      return offload(runtime, Priority::kPane, [&] { begun.arrive_and_wait(); });
    };
    runtime.run(for_each_index(runtime, kThreads, kThreads, run));
    EXPECT_TRUE(begun.try_wait());
  }
}

TEST(RuntimeTest, ScansCannotKeepAFlushWaiting) {
  SystemRuntime runtime({.threads = 1});
  std::promise<void> flushed;
  const std::shared_future<void> flush = flushed.get_future();
  for (int scan = 0; scan < 4; ++scan) runtime.submit(Priority::kScan, [flush] { flush.wait(); }, {});
  runtime.run(offload(runtime, Priority::kFlush, [&] { flushed.set_value(); }));
  EXPECT_EQ(runtime.run(offload(runtime, Priority::kMerge, [] { return 7; })), 7);
}

class PosixDiskTest : public testing::Test {
 protected:
  ~PosixDiskTest() override {
    std::filesystem::remove_all(options.data_directory);
    std::filesystem::remove(Witness::path_for(options.network.advertise));
  }

  const std::string name = fmt::format("runtime-test-{}", getpid());
  const RuntimeOptions options{.data_directory = testing::TempDir() + name, .network = {.advertise = name}};
};

TEST_F(PosixDiskTest, KeepsFilesAndTheWitnessAcrossRestarts) {
  alignas(kDirectAlignment) static const char block[kDirectAlignment] = "direct";
  {
    SystemRuntime runtime(options);
    Disk& disk = runtime.disk();
    EXPECT_FALSE(disk.read_witness());
    disk.write_witness("first");
    disk.write_witness("second");
    disk.make_directory("a/b");
    write_document(disk, "a/manifest", 1, "text");
    disk.open("a/log", OpenMode::kDirect)->write(kDirectAlignment, {block, sizeof block});
  }
  SystemRuntime runtime(options);
  Disk& disk = runtime.disk();
  EXPECT_EQ(disk.read_witness()->view(), "second");
  EXPECT_EQ(disk.list("a"), (std::vector<std::string>{"b", "log", "manifest"}));
  EXPECT_EQ(read_document(disk, "a/manifest", 1)->view(), "text");

  const auto log = disk.open("a/log", OpenMode::kRead);
  disk.remove("a");
  EXPECT_TRUE(disk.list("a").empty());
  EXPECT_EQ(log->read(kDirectAlignment, 1 << 20).view(), std::string_view(block, sizeof block));
  EXPECT_THROW(disk.open("a/log", OpenMode::kRead), Error);
}

TEST_F(PosixDiskTest, OneDirectoryServesOneNode) {
  const SystemRuntime first(options);
  EXPECT_THROW(SystemRuntime{options}, Error);
}

TEST(PostQueue, AsksForOneTurnBetweenTwoPollsHoweverManyLeaveWork) {
  boost::asio::io_context io;
  PostQueue posts(io);
  bool is_busy = true;
  const std::function<void()> work = [&] {
    std::this_thread::sleep_for(1ms);
    if (is_busy) posts.add(work);
  };
  posts.add(work);
  for (int event = 0; event < 50; ++event) posts.take_turn([] {});
  is_busy = false;
  // Its watch for pauses has a timer too.
  EXPECT_LT(io.poll(), 25);
}

}  // namespace
}  // namespace millrace
