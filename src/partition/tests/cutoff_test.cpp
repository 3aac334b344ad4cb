#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "partition/clock/timekeeper.h"

namespace millrace::partition {
namespace {

constexpr Timestamp at(int64_t seconds) { return timestamp(seconds * 1'000'000); }

// A table with a roll-up, whose records before second 10'000 are long past its retention.
class CutoffTest : public testing::Test {
 protected:
  static constexpr TableId kSavedIn = 2;
  static constexpr Timestamp kSeal = at(1'000'000);

  CutoffTest() {
    moment_.views = {
        1, "hourly", 1h, {{.view = 1, .name = "hourly", .saved_in = kSavedIn, .window_size = 1h}}};
    perform(ClockCommand::Seal{kSeal});
    save(0);
  }

  void perform(const ClockCommand::Action& action) { keeper_->perform(action, moment_); }
  void wait(Duration time, Duration term = Duration::max()) {
    for (Duration passed = 1s; passed <= time; passed += 1s) {
      moment_.now += 1s;
      moment_.cluster_time += 1s;
      keeper_->advance(moment_);
      if (passed % term == 0s)
        keeper_.emplace(ClockRecord::from_saved(to_stored(keeper_->record())), moment_.now);
    }
  }
  // Restates all time, as a backdated row of a dimension does. Returns the number.
  uint32_t change_all() {
    perform(ClockCommand::Restate{UINT32_MAX});
    const Change change{{.end = kSeal}, kSeal, true, moment_.cluster_time - *moment_.options.retention};
    NodeReports reports(1, moment_.now);
    reports.hear({.leads = {0}, .restated = marks().restatements_issued(), .changed = {change}}, moment_.now);
    keeper_->restatements().follow_partitions(reports, moment_.now);
    return marks().restatements_done();
  }
  void save(uint32_t restated) { perform(ClockCommand::NoteSaved{kSavedIn, {restated, kSeal}}); }
  void report_due(int64_t end) { keeper_->hear_of_node({.views = moment_.views, .expiring_end = at(end)}); }
  const ClockState& marks() const { return keeper_->record().marks; }

  Moment moment_{.cluster_time = kSeal, .options = {.retention = 24h}};
  std::optional<Timekeeper> keeper_{Timekeeper({}, {})};
};

class PublishedCutoffTest : public CutoffTest {
 protected:
  PublishedCutoffTest() {
    moment_.views = {2, "hourly", 1h};
    moment_.views.publications = {{.id = 1, .name = "bills", .window_size = 1h, .hold_max = 48h}};
    perform(ClockCommand::FollowViews{moment_.views});
    send(0);
  }

  void send(uint32_t restated) {
    perform(ClockCommand::NotePublished{1, {0, restated + 1, kSeal, restated}});
  }
};

TEST_F(PublishedCutoffTest, DueRecordsWaitForAnUnsentChangeAsLongAsTheHoldAllows) {
  wait(40s);
  const uint32_t change = change_all();
  wait(1min, 3s);
  wait(1s);
  report_due(900'000);
  EXPECT_EQ(marks().cutoff, moment_.cluster_time - 24h - 48h);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "publication bills, which is behind");
  send(change);
  report_due(900'000);
  EXPECT_EQ(marks().cutoff, at(900'000));
}

TEST_F(PublishedCutoffTest, AWindowStaysWholeWhileAPartitionMayHaveALateRecordForIt) {
  moment_.unchanged_before = at(901'000);
  wait(40s);
  report_due(900'000);
  EXPECT_EQ(marks().cutoff, at(901'000) - 1h);
}

TEST_F(CutoffTest, RecordsThatAreAlreadyDueWaitUntilTheirChangeIsSaved) {
  wait(40s);
  const uint32_t change = change_all();
  EXPECT_EQ(marks().retained_from(), kBeginningOfTime);
  report_due(5'000);
  wait(10min, 3s);
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "view hourly, which has yet to save its windows");
  save(change);
  EXPECT_EQ(marks().cutoff, at(5'000));
}

TEST_F(CutoffTest, ARestatementNamesTheWindowsThatExpiredWithoutAChange) {
  const ChangeHistory& cut = marks().restatements.cut_windows;
  wait(40s);
  const uint32_t first = change_all();
  report_due(1'000);
  save(first);
  const uint32_t awaited = change_all();
  EXPECT_THAT(cut.after(0), testing::IsEmpty());

  report_due(2'000);
  const uint32_t missed = change_all();
  save(awaited);
  change_all();
  EXPECT_THAT(cut.after(missed), testing::ElementsAre(Change{{at(1'000), at(2'000)}, kSeal, true}));
}

TEST_F(CutoffTest, ItMovesThoughTheRollupNeverCatchesUp) {
  wait(40s);
  uint32_t unsaved = change_all();
  for (int64_t end = 1'000; end < 10'000; end += 1'000) {
    report_due(end);
    EXPECT_LT(marks().cutoff, at(end));
    const uint32_t later = change_all();
    EXPECT_EQ(marks().retained_from(), at(end));
    wait(2s);
    save(std::exchange(unsaved, later));
    EXPECT_EQ(marks().cutoff, at(end));
  }
}

TEST_F(CutoffTest, ALongerRetentionSparesTheRecordsThatWait) {
  wait(40s);
  const uint32_t change = change_all();
  report_due(5'000);
  moment_.options.retention = 1'000h;
  save(change);
  wait(1min);
  EXPECT_EQ(marks().retained_from(), kBeginningOfTime);
}

TEST_F(CutoffTest, ItMovesThoughNoLeaderLastsThreeSeconds) {
  wait(30s, 2s);
  report_due(5'000);
  EXPECT_EQ(marks().cutoff, at(5'000));
}

TEST_F(CutoffTest, ANewLeaderLeavesSubscribersTheirTimeForARestatement) {
  moment_.options.retention = 3h;
  moment_.views = {2, "hourly", 1h};
  wait(40s);
  const Timestamp edge = marks().expiring_before;
  change_all();
  wait(1s, 1s);
  wait(15s);
  EXPECT_EQ(marks().expiring_before, edge);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "a recent change, which subscribers may have yet to get");
  wait(15s, 2s);
  EXPECT_GT(marks().expiring_before, edge);
}

TEST_F(CutoffTest, RecordsGoWithinAboutTenSecondsUnderConstantChanges) {
  for (int change = 0; change < 60; ++change) {
    save(change_all());
    wait(2s);
  }
  const Duration delay = moment_.cluster_time - 25h - marks().expiring_before;
  EXPECT_LE(delay, 45s);
  // A known issue.
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(delay, 12s) << "retention-1", "retention-1");
}

TEST_F(CutoffTest, AStatementHoldsRecordsUntilItsChangeIsSaved) {
  wait(40s);
  perform(ClockCommand::HoldRecords{7, "an erasure"});
  report_due(5'000);
  wait(30s, 3s);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "an erasure");
  // It comes too late for the records that wait.
  perform(ClockCommand::HoldRecords{8, "a backup"});
  perform(ClockCommand::ReleaseRecords{7, kBeginningOfTime});
  const uint32_t change = change_all();
  report_due(6'000);
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  save(change);
  EXPECT_EQ(marks().cutoff, at(5'000));
}

TEST_F(CutoffTest, AHoldLapsesUnlessItIsRenewed) {
  for (int renewal = 0; renewal < 4; ++renewal) {
    perform(ClockCommand::HoldRecords{7, "a backup"});
    wait(50s, 3s);
    report_due(5'000);
  }
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  wait(11s, 3s);
  EXPECT_EQ(marks().cutoff, at(5'000));
}

TEST_F(CutoffTest, ItPassesOneStackedWindowOnceThatIsPastItsSourcesRetention) {
  const auto last_cut_end = [](Timestamp cutoff) { return floor_to(cutoff - 1us, 1h) + 2h; };
  moment_.views.window_ends.stacks = {{3, 1, 1'000h, last_cut_end}};
  wait(40s);
  report_due(5'000);
  wait(10s);
  EXPECT_EQ(marks().cutoff, at(5'000));
  moment_.views.window_ends.stacks.front().source_retention = 48h;
  wait(10s, 3s);
  EXPECT_EQ(marks().cutoff, at(10'800));
}

}  // namespace
}  // namespace millrace::partition
