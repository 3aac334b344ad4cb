#include "query/exec/core/job_queue.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::query {
namespace {

class JobQueueTest : public testing::Test {
 protected:
  // One lane of a query, which has had `taken` already.
  void start(const std::string& user, const std::string& query, Duration job, Duration taken = 10s) {
    tasks_.spawn(lane(user, query, job, taken));
  }

  sim::World world{1};
  std::map<std::string, Duration> worked;  // By query.

 private:
  Task<> lane(std::string user, std::string query, Duration job, Duration taken) {
    while (true) {
      const auto turn = co_await queue_.enter(user, taken);
      co_await sleep(runtime_, job);
      turn->charge(job);
      worked[query] += job;
    }
  }

  Runtime& runtime_ = world.add_client().runtime();
  JobQueue queue_{runtime_, 2, 300ms, runtime_.metrics()["waiting"]};
  TaskScope tasks_;
};

TEST_F(JobQueueTest, UsersGetEqualTimeWhateverTheNumberAndLengthOfTheirJobs) {
  for (int lanes = 0; lanes < 32; ++lanes) start("analyst", "reports", 40ms);
  world.run_for(20s);
  worked.clear();
  for (int lanes = 0; lanes < 2; ++lanes) start("operator", "late", 1ms);
  world.run_for(10s);
  EXPECT_NEAR(worked["late"] / 1.0s, worked["reports"] / 1.0s, 0.3);
  EXPECT_GT(worked["late"], 9s);
}

TEST_F(JobQueueTest, AUsersYoungQueryGoesAheadOfTheOldOnesAndDoesNotStarveThem) {
  for (int lanes = 0; lanes < 8; ++lanes) start("analyst", "old", 5ms);
  for (int lanes = 0; lanes < 4; ++lanes) start("analyst", "young", 5ms, 30ms);
  world.run_for(10s);
  EXPECT_GT(worked["young"], 3 * worked["old"]);
  EXPECT_GT(worked["old"], 1s);
}

TEST_F(JobQueueTest, StuckJobsGiveUpTheirPlaces) {
  for (int lanes = 0; lanes < 2; ++lanes) start("analyst", "stuck", 1h);
  start("operator", "short", 1ms);
  world.run_for(1s);
  EXPECT_GT(worked["short"], 500ms);
}

}  // namespace
}  // namespace millrace::query
