#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <deque>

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
    return restate({{{.end = kSeal}, kSeal, true, moment_.cluster_time - *moment_.options.retention}});
  }
  uint32_t restate(std::vector<Change> changes) {
    perform(ClockCommand::Restate{UINT32_MAX});
    NodeReports reports(1, moment_.now);
    reports.hear({.leads = {0}, .restated = marks().restatements_issued(), .changed = std::move(changes)},
                 moment_.now);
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
  void set_hold(Duration hold) {
    ++moment_.views.catalog_version;
    moment_.views.publications.front().hold_max = hold;
    perform(ClockCommand::FollowViews{moment_.views});
  }
  uint32_t overtaken_through() const { return keeper_->record().publications.by_id.at(1).overtaken_through; }
};

TEST_F(PublishedCutoffTest, DueRecordsVanishAtOnceAndStayOnDiskUntilAnEarlierChangeIsSent) {
  wait(40s);
  const uint32_t change = change_all();
  report_due(900'000);
  EXPECT_EQ(marks().cutoff, at(900'000));
  wait(1min, 3s);
  EXPECT_EQ(marks().kept_from(), kBeginningOfTime);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "publication bills, which is behind");
  EXPECT_EQ(marks().cutoff_for_changes_after(0), kBeginningOfTime);
  EXPECT_EQ(marks().cutoff_for_changes_after(change), at(900'000));

  change_all();
  send(change);
  EXPECT_EQ(marks().kept_from(), at(900'000));
  EXPECT_EQ(overtaken_through(), 0);
}

TEST_F(PublishedCutoffTest, ItIsOvertakenWhenItsHoldExpiresWithAChangeUnsent) {
  set_hold(10min);
  wait(40s);
  const uint32_t change = change_all();
  report_due(5'000);
  wait(9min, 7s);
  EXPECT_EQ(marks().kept_from(), kBeginningOfTime);
  EXPECT_EQ(overtaken_through(), 0);
  wait(2min, 7s);
  EXPECT_EQ(marks().kept_from(), at(5'000));
  EXPECT_EQ(overtaken_through(), change);
}

TEST_F(PublishedCutoffTest, SteadyChangesNeitherHoldRecordsNorUseUpAHoldOfZero) {
  set_hold(0s);
  wait(40s);
  std::deque<uint32_t> unsent;
  for (int64_t end = 1'000; end < 200'000; end += 1'000) {
    unsent.push_back(change_all());
    report_due(end);
    EXPECT_EQ(marks().cutoff, at(end));
    // It is always 40 s behind.
    if (unsent.size() > 20) {
      EXPECT_GE(marks().kept_from(), end > 45'000 ? at(end - 45'000) : kBeginningOfTime);
      EXPECT_LE(marks().cutoff_for_changes_after(unsent.front() - 1), at(end - 20'000));
      send(unsent.front());
      unsent.pop_front();
    }
    wait(2s);
  }
  EXPECT_EQ(overtaken_through(), 0);
}

TEST_F(PublishedCutoffTest, RecordsStayForAStatementThatCameTooLateToHoldTheCutoff) {
  wait(40s);
  perform(ClockCommand::HoldRecords{7, "a backup"});
  report_due(5'000);
  perform(ClockCommand::HoldRecords{8, "an erasure"});
  perform(ClockCommand::ReleaseRecords{7, kBeginningOfTime});
  send(restate({}));
  EXPECT_EQ(marks().cutoff, at(5'000));
  EXPECT_EQ(keeper_->record().awaited_restatement(), marks().restatements_issued() + 1);
  const uint32_t erasure = change_all();
  wait(40s);
  EXPECT_EQ(marks().kept_from(), kBeginningOfTime);
  send(erasure);
  EXPECT_EQ(marks().kept_from(), at(5'000));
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
  moment_.views = {2, "hourly", 1h};
  wait(40s);
  change_all();
  report_due(5'000);
  wait(1s, 1s);
  wait(15s);
  EXPECT_EQ(marks().kept_from(), kBeginningOfTime);
  EXPECT_EQ(keeper_->retention_held_by(moment_), "a recent change, which subscribers may have yet to get");
  wait(15s, 2s);
  EXPECT_EQ(marks().kept_from(), at(5'000));
}

TEST_F(CutoffTest, RecordsThatAreKeptForSubscribersGoThoughTheRetentionIsReset) {
  moment_.views = {2, "hourly", 1h};
  wait(40s);
  change_all();
  report_due(5'000);
  moment_.options.retention.reset();
  wait(30s);
  EXPECT_EQ(marks().kept_from(), at(5'000));
}

TEST_F(CutoffTest, RecordsGoWithinAboutTenSecondsUnderConstantChanges) {
  for (int change = 0; change < 60; ++change) {
    save(change_all());
    report_due(1'000'000);
    wait(2s);
    // The roll-up keeps one window more.
    if (change > 20) EXPECT_LE(moment_.cluster_time - 25h - marks().cutoff, 14s);
  }
}

TEST_F(CutoffTest, AViewHoldsNothingForAWindowThatWasCutBeforeItCame) {
  const ViewWindows::Divide divide = [](Timestamp cutoff) {
    const Timestamp start = floor_to(cutoff - 1us, 200h);
    return ViewWindows::Division{{start, start + 200h}, {start + 200h, start + 400h}};
  };
  wait(40s);
  report_due(800'000);
  moment_.views = {2, "long", 200h, {{.view = 5, .name = "long", .saved_in = 6, .window_size = 200h}}};
  moment_.views.publications = {{.id = 1, .name = "bills", .window_size = 200h}};
  moment_.views.window_ends.views = std::make_shared<ViewWindows>(
      ViewWindows{{{"long", 200h, divide}}, {{5, divide}}, {{1, {divide, kBeginningOfTime, at(800'000)}}}});
  wait(40s);
  report_due(900'000);
  EXPECT_EQ(marks().cutoff, at(900'000));
  EXPECT_EQ(keeper_->retention_held_by(moment_), "");

  // Its first whole window starts at hour 400.
  moment_.options.retention = 1s;
  for (int step = 0; step < 900; ++step) {
    moment_.cluster_time += 9min;
    wait(1s);
  }
  EXPECT_EQ(marks().expiring_before, at(0) + 400h);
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

// The table of a roll-up's saved windows, of which a publication shows some.
class SavedWindowsCutoffTest : public CutoffTest {
 protected:
  SavedWindowsCutoffTest() {
    keeper_.emplace(ClockRecord(), moment_.now);
    moment_.saves_windows = true;
    moment_.views = {.catalog_version = 1, .saves_windows_of = 1};
    moment_.views.publications = {{.id = 1, .name = "bills", .hold_max = 1h}};
    perform(ClockCommand::NoteOutlived{kSeal, 1});
    wait(20s);
  }

  bool begin_erasure(uint64_t call) {
    perform(ClockCommand::BeginErasure{call});
    return erasures().calls.contains(call);
  }
  void erase(uint32_t restated) {
    ASSERT_TRUE(begin_erasure(restated));
    perform(ClockCommand::EndErasure{restated, restated});
  }
  void follow(uint32_t follower, uint32_t restated) {
    perform(ClockCommand::NoteFollowed{follower, restated, true});
  }
  const ErasureMarks& erasures() const { return keeper_->record().erasures; }

  static constexpr uint32_t kRollups = ErasureMarks::kRollups;
  static constexpr uint32_t kBills = 1;
};

TEST_F(SavedWindowsCutoffTest, DueWindowsWaitUntilAllFollowersHaveEveryErasure) {
  erase(1);
  report_due(100);
  erase(2);
  follow(kRollups, 2);
  follow(kBills, 1);
  wait(30min, 5min);
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  EXPECT_EQ(marks().waiting_before, at(100));
  ASSERT_TRUE(begin_erasure(3));
  follow(kBills, 2);
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  perform(ClockCommand::EndErasure{3, 3});
  follow(kBills, 3);
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  follow(kRollups, 3);
  EXPECT_EQ(marks().cutoff, at(100));
  EXPECT_EQ(erasures().followers.at(kBills).overtaken_through, 0);
}

TEST_F(SavedWindowsCutoffTest, ErasuresWaitOnlyForFollowersThatAreCatchingUp) {
  erase(1);
  report_due(100);
  erase(2);
  follow(kRollups, 1);
  erase(3);
  follow(kBills, 1);
  EXPECT_FALSE(begin_erasure(4));
  wait(ErasureMarks::kPauseMax + 1s);
  erase(4);
  follow(kRollups, 4);
  follow(kBills, 2);
  EXPECT_FALSE(begin_erasure(5));
  follow(kBills, 4);
  EXPECT_EQ(marks().cutoff, at(100));
  EXPECT_TRUE(begin_erasure(5));
}

TEST_F(SavedWindowsCutoffTest, ACallThatHasDiedHoldsThemUntilItIsRestated) {
  ASSERT_TRUE(begin_erasure(7));
  report_due(100);
  perform(ClockCommand::EndErasure{7, 1, true});
  follow(kRollups, 1);
  follow(kBills, 1);
  wait(2h, 5min);
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  EXPECT_THAT(erasures().abandoned(), testing::ElementsAre(7));
  perform(ClockCommand::EndErasure{7, 1, true});
  EXPECT_EQ(marks().cutoff, at(100));
}

TEST_F(SavedWindowsCutoffTest, TheHoldExpiresAcrossFailovers) {
  const int64_t just_due = micros(marks().expiring_before) / 1'000'000;
  erase(1);
  follow(kRollups, 1);
  report_due(100);
  wait(59min, 5min);
  EXPECT_EQ(marks().cutoff, kBeginningOfTime);
  wait(2min);
  EXPECT_EQ(marks().cutoff, at(100));
  EXPECT_EQ(erasures().followers.at(kBills).overtaken_through, 1);
  report_due(just_due + 3000);
  EXPECT_LT(marks().cutoff, at(just_due + 100));
}

TEST_F(SavedWindowsCutoffTest, TheHoldExpiresWhileLaterWindowsStayWithTheirRecords) {
  perform(ClockCommand::NoteOutlived{at(110), 1});
  erase(1);
  follow(kRollups, 1);
  report_due(100);
  wait(61min);
  EXPECT_EQ(marks().cutoff, at(100));
}

}  // namespace
}  // namespace millrace::partition
