#include "partition/table/changes.h"

#include <gmock/gmock.h>

#include "partition/routing/change_log.h"
#include "sim_runtime/random.h"

namespace millrace::partition {
namespace {

using testing::ElementsAre;

constexpr Timestamp at(int64_t seconds) { return timestamp(seconds * 1'000'000); }
constexpr Change change_at(int64_t second, int64_t seal = 1'000'000) {
  return {{at(second), at(second) + 1us}, at(seal)};
}

TEST(Changes, OnlyAWindowThatTheSealHadPassedGetsAnotherFinal) {
  EXPECT_TRUE(change_at(5, 10).alters_final({at(0), at(10)}));
  EXPECT_FALSE(change_at(5, 10).alters_final({at(5), at(15)}));
  EXPECT_FALSE(change_at(5, 10).alters_final({at(0), at(5)}));
}

TEST(Changes, TheClosestAreJoinedFirst) {
  std::vector changes{change_at(100, 200), change_at(1, 3), change_at(2, 5), change_at(50, 60)};
  coalesce(changes, 3);
  EXPECT_THAT(changes,
              ElementsAre(Change{{at(1), at(2) + 1us}, at(5)}, change_at(50, 60), change_at(100, 200)));
}

TEST(ChangeHistories, AnAnswerNeverLacksAChange) {
  sim::Random random(1);
  ChangeHistory history;
  std::vector<std::pair<uint32_t, Change>> all;
  for (uint32_t number = 1; number < 400; number += random.below(3)) {
    std::vector<Change> changes;
    for (size_t left = random.below(12); left > 0; --left)
      changes.push_back(change_at(random.below(100'000), 100'000 + number));
    for (const Change& change : changes) all.emplace_back(number, change);
    history.add(number, changes, {.changes_per_entry = 8, .changes = 40});

    const uint32_t had = random.below(number);
    const std::vector<Change> answer = history.after(had);
    EXPECT_LE(answer.size(), 40);
    for (const auto& [in, change] : all) {
      const auto covers = [&](const Change& wide) {
        return wide.times.contains(change.times.begin) && wide.seal >= change.seal;
      };
      ASSERT_TRUE(in <= had || std::ranges::any_of(answer, covers)) << in << " after " << had;
    }
  }
}

TEST(ChangeHistories, AnOldCursorIsNotTakenToHaveMissedMuchOlderRestatements) {
  ChangeHistory history;
  for (uint32_t number = 1; number <= 1'000; ++number)
    history.add(number, std::array{change_at(2 * number)}, {.changes_per_entry = 4, .changes = 256});
  for (uint32_t had = 980; had < 1'000; ++had) EXPECT_EQ(history.earliest_after(had), at(2 * (had + 1)));
  for (const uint32_t age : {40, 150, 400})
    EXPECT_GT(history.earliest_after(1'000 - age), at(2 * (1'000 - age * 3 / 2))) << age;
}

TEST(ChangeHistories, PendingChangesTakeTheNumberThatIsLoggedNext) {
  ChangeHistory history;
  history.add(1, std::array{change_at(1)}, {8, 8});
  history.add(2, std::array{change_at(2)}, {8, 8});
  history.renumber(1, 70);
  history.renumber(70, 71);
  EXPECT_THAT(history.after(69, 70), ElementsAre(change_at(2)));
  EXPECT_THAT(history.after(0, 69), ElementsAre(change_at(1)));
  EXPECT_THAT(history.after(70), ElementsAre());
}

class ChangeLogs : public testing::Test {
 protected:
  static LoggedChanges entry(uint64_t count, size_t bytes = 10) {
    return {count, at(100), change_at(count).times, Bytes::copy_of(std::string(bytes, 'x'))};
  }

  MemoryBudget memory_{32 * 100'000};
  std::shared_ptr<ChangeLogPool> pool_ = std::make_shared<ChangeLogPool>(memory_);
  ChangeLog log_{pool_};
};

TEST_F(ChangeLogs, AReaderGetsTheEntriesOfItsSnapshotOrNothing) {
  log_.restart(2);
  for (uint64_t count = 3; count <= 5; ++count) log_.add(entry(count), {});
  const ChangeLog::Reader reader = log_.through(5);
  log_.add(entry(6), {});
  EXPECT_EQ(reader.after(2)->logged.size(), 3);
  EXPECT_EQ(reader.after(2, {at(4), at(5)})->logged.size(), 1);
  EXPECT_EQ(reader.after(5)->logged.size(), 0);
  EXPECT_FALSE(reader.after(1));
  EXPECT_FALSE(reader.after(6));

  log_.restart(8);
  log_.add(entry(9), {});
  EXPECT_FALSE(log_.through(9).after(6));
  EXPECT_EQ(log_.through(9).after(8)->logged.size(), 1);
}

TEST_F(ChangeLogs, NumbersMayHaveGapsAndWhatIsForgottenIsNeverTakenForOne) {
  log_.restart(10);
  EXPECT_THAT(log_.through(15).after(10)->logged, ElementsAre());
  EXPECT_FALSE(log_.through(15).after(9));
  log_.add(entry(20), {});
  log_.add(entry(30), Instant() + 10s);
  const ChangeLog::Reader earlier = log_.through(35);
  EXPECT_EQ(earlier.after(15)->logged.size(), 2);
  EXPECT_EQ(log_.through(25).after(15)->logged.size(), 1);

  log_.trim(Instant() + pool_->tuning.kept_for + 1s);
  EXPECT_FALSE(earlier.after(15));
  EXPECT_EQ(earlier.after(20)->logged.size(), 1);
  log_.clear();
  EXPECT_FALSE(log_.through(35).after(29));
  EXPECT_THAT(log_.through(35).after(30)->logged, ElementsAre());
}

TEST_F(ChangeLogs, AFloodTakesNoRoomFromAQuietLogAndAllIsGivenBackInTime) {
  ChangeLog flooded(pool_);
  log_.add(entry(1), {});
  for (uint64_t count = 1; count <= 100; ++count) flooded.add(entry(count, 10'000), {});
  log_.add(entry(2), {});
  EXPECT_LE(memory_.used_bytes(), pool_->bytes_max);
  EXPECT_TRUE(log_.through(2).after(0));
  EXPECT_FALSE(log_.is_half_full());
  EXPECT_TRUE(flooded.is_half_full());

  for (ChangeLog* log : {&log_, &flooded}) log->trim(Instant() + pool_->tuning.kept_for + 1s);
  EXPECT_EQ(memory_.used_bytes(), 0);
}

}  // namespace
}  // namespace millrace::partition
