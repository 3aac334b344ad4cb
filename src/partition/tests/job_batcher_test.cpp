#include "partition/admission/job_batcher.h"

#include <gmock/gmock.h>

#include "sim_runtime/world.h"

namespace millrace::partition {
namespace {

class JobBatcherTest : public testing::Test {
 protected:
  // The third of five jobs fails. Returns when each began.
  std::vector<Duration> run_five() {
    std::vector<Duration> began;
    std::vector<bool> has_failed(5);
    const auto run_one = [&](size_t job) -> Task<> {
      try {
        co_await batcher.run([&, job] {
          began.push_back(world.elapsed());
          if (job == 2) throw Error(sqlstate::kIo, "a bad sector");
        });
      } catch (const Error&) {
        has_failed[job] = true;
      }
    };
    world.run(for_each_index(runtime, 5, 5, run_one));
    world.run_for(10s);
    EXPECT_THAT(has_failed, testing::ElementsAre(false, false, true, false, false));
    EXPECT_EQ(began.size(), 5);
    return began;
  }

  sim::World world;
  Runtime& runtime = world.add_node("a:1").runtime();
  JobBatcher batcher{runtime, Priority::kIntake};
};

TEST_F(JobBatcherTest, OneTurnsJobsShareAWorker) {
  world.conditions.job_delay_max = JobBatcher::kPatience / 2;
  const std::vector<Duration> began = run_five();
  EXPECT_THAT(began, testing::Each(began.at(0)));
}

TEST_F(JobBatcherTest, JobsThatAreKeptWaitingGetMoreWorkersAndStillRunOnce) {
  world.conditions.job_delay_max = 1s;
  Duration waited{};
  for (int round = 0; round < 100; ++round) {
    const Duration start = world.elapsed();
    waited += run_five().at(0) - start;
  }
  // One worker would begin after half a second on average, and the first of six after a seventh.
  EXPECT_LT(waited / 100, 250ms);
}

}  // namespace
}  // namespace millrace::partition
