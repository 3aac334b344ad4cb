#include <gtest/gtest-spi.h>

#include "lsm/disk/index.h"
#include "lsm/memory/packed_rows.h"
#include "lsm/tests/harness.h"

namespace millrace::lsm {
namespace {

using testing::IsEmpty;

// One reading from each of `sensors`, spread over the ten seconds from `second`.
Records readings(int64_t second, int sensors) {
  Records records;
  for (int i = 0; i < sensors; ++i)
    records.push_back({fmt::format("s{:05}", i), second * kSecond + i * 10 * kSecond / sensors, i % 7});
  return records;
}

void flip_bit_in_a_component(const Replica& replica) {
  const auto& files = replica.machine.volume().files();
  std::ranges::find_if(files, [](const auto& file) {
    return file.first.ends_with(".component");
  })->second->flip_bit(200);
}

class TreeTest : public testing::Test {
 protected:
  static Tuning tuning() {
    Tuning tuning = Tuning::tiny();
    tuning.merge_inputs_max = 64;
    tuning.settled_rows_min = 2000 / 3;  // So 2,000 within ten minutes.
    tuning.fresh_file_bytes_max = 0;     // Or damage to the disk would go unseen.
    return tuning;
  }

  // Writes at the pace of event time, and lets each slice be flushed 30 s after its end.
  void stream(int64_t seconds, Replica* follower = nullptr) {
    for (const int64_t end = now + seconds; now < end; now += 10) {
      const Records records = readings(now, 50);
      leader.write(records);
      if (follower != nullptr)
        follower->tree->defer(leader.tree->position(), to_bytes(batch_of(records)).view());
      written.insert(written.end(), records.begin(), records.end());
      leader.tree->flush_before(timestamp((now - 30) * kSecond));
      world.run_for(10s);
    }
  }

  Replica& add_follower() {
    follower_.emplace(world, "b:1", tuning()).source = "a:1";
    return *follower_;
  }

  sim::World world;
  Replica leader{world, "a:1", tuning()};
  int64_t now = 0;
  Records written;

 private:
  std::optional<Replica> follower_;
};

TEST_F(TreeTest, AnIdleTreeTouchesNeitherDiskNorMemory) {
  leader.tree->commit(1);
  world.run_for(10min);
  EXPECT_THAT(leader.machine.volume().files(), IsEmpty());
  EXPECT_EQ(leader.tree->stats().memory_bytes, 0);
}

TEST_F(TreeTest, ABusyTablesRowsAreMergedOnce) {
  stream(3 * 3600);
  EXPECT_LE(leader.metric("lsm_merged_bytes_total"), leader.metric("lsm_flushed_bytes_total"));
  EXPECT_LE(leader.tree->stats().components, 18 + 60);
  EXPECT_EQ(leader.metric("lsm_merges_total"), 17);
  EXPECT_EQ(scan(leader.tree->snapshot()), sorted(written));
}

TEST_F(TreeTest, AStreamThatStopsOwesNoMerge) {
  stream(200);
  leader.tree->flush_before(kEndOfTime);
  world.run_for(3s);
  EXPECT_EQ(leader.metric("lsm_merges_total"), 1);
}

TEST_F(TreeTest, SettledSlicesOfABucketAreFlushedAsOne) {
  for (int64_t second = 560; second < 660; second += 10) {
    const Records records = readings(second, 50);
    leader.write(records);
    written.insert(written.end(), records.begin(), records.end());
  }
  leader.tree->flush_before(timestamp(640 * kSecond));
  leader.persist();
  std::vector<int64_t> first_seconds;
  for (const auto& cursor : leader.tree->disk_snapshot().scan({}))
    first_seconds.push_back(micros(cursor->extent().begin) / kSecond);
  EXPECT_THAT(first_seconds, testing::ElementsAre(560, 600, 640, 650));
  EXPECT_EQ(scan(leader.tree->snapshot()), sorted(written));
}

TEST_F(TreeTest, RetentionHoldsDiskUseLevel) {
  std::vector<uint64_t> bytes;
  for (int hour = 0; hour < 4; ++hour) {
    stream(3600);
    leader.tree->drop_before(timestamp((now - 1800) * kSecond));
    world.run_for(2s);
    bytes.push_back(leader.machine.volume().used_bytes());
  }
  EXPECT_NEAR(bytes.back(), bytes.front(), bytes.front() / 10.0);
  EXPECT_EQ(scan(leader.tree->snapshot()).size(), 180 * 50);
}

TEST_F(TreeTest, ScatteredTimesMakeFewFiles) {
  Replica replica(world, "c:1", {});

  for (int entry = 0; entry < 100; ++entry) {
    Records records = readings(0, 100);
    for (Record& record : records) record.time = world.random().below(1'000'000'000 * kSecond);
    replica.write(records);
    replica.persist();
  }
  EXPECT_EQ(replica.component_files(), 0);
  replica.machine.lose_power();
  replica.restart();
  EXPECT_EQ(scan(replica.tree->snapshot()).size(), 10'000);
}

TEST_F(TreeTest, AThinStreamIsFlushedBehindItsWatermark) {
  Replica replica(world, "c:1", {});
  for (int64_t second = 0; second < 300; second += 10) {
    replica.write(readings(second, 6000));
    replica.tree->flush_before(timestamp((second - 30) * kSecond));
    world.run_for(10s);
    EXPECT_TRUE(replica.tree->snapshot().can_scan_after(0, {timestamp((second - 30) * kSecond)}));
  }
  EXPECT_THAT(replica.tree->stats().components, testing::AllOf(testing::Ge(3), testing::Le(6)));
}

TEST_F(TreeTest, AFastClockDoesNotSendFreshRowsToTheDisk) {
  leader.write({{"fast", 300 * kSecond, 1}});
  stream(100);
  leader.persist();
  const Records fresh = {
      {"fast", 300 * kSecond, 1}, {"right", 150 * kSecond, 1}, {"other", 300 * kSecond, 1}};
  std::vector<Verdict> verdicts(3);
  const Arrival arrival = arrival_of(batch_of(fresh));
  leader.tree->admit(leader.tree->position() + 1, std::array{Offer{&arrival, 0, all_rows(3), {}, verdicts}});
  EXPECT_EQ(verdicts, (std::vector{Verdict::kSame, Verdict::kInserted, Verdict::kInserted}));
}

TEST_F(TreeTest, ABacklogOfNewRowsIsNotSearchedFor) {
  Replica replica(world, "c:1", {});
  const Records live = readings(0, 20'000);
  replica.write(live);
  replica.persist();
  Records backlog = readings(0, 5000);
  for (Record& record : backlog) record.sensor += "'";
  const Batch first = batch_of({backlog.begin(), backlog.begin() + 50});
  EXPECT_THAT(find(replica.tree->disk_snapshot(), first), testing::Each(Verdict::kAbsent));

  backlog.push_back(live[77]);
  std::vector<Verdict> verdicts(backlog.size());
  const Arrival arrival = arrival_of(batch_of(backlog));
  replica.tree->admit(2, std::array{Offer{&arrival, 0, all_rows(backlog.size()), {}, verdicts}});
  EXPECT_EQ(verdicts.back(), Verdict::kUnknown);
  EXPECT_LT(std::ranges::count(verdicts, Verdict::kUnknown), 10);
}

// One merged component, in which each meter reports every 20 s and lacks one reading.
class SteadySeries : public TreeTest {
 protected:
  SteadySeries() {
    for (int64_t round = 0; round < 30; ++round) {
      Records records;
      for (int64_t meter = 0; meter < 2000; ++meter) {
        const int64_t jitter = (meter * 31 + round * 17) % 1000 * 1000;
        const Record record{std::to_string(meter), round * 20 * kSecond + meter * 9000 + jitter, meter};
        (meter % 30 == round ? missing : records).push_back(record);
      }
      replica.write(records);
      stored.insert(stored.end(), records.begin(), records.end());
    }
    replica.persist();
    world.run_for(5min);
    EXPECT_EQ(replica.tree->stats().components, 1);
    EXPECT_THAT(find({missing.begin(), missing.begin() + 40}), testing::Each(Verdict::kAbsent));
  }

  std::vector<Verdict> find(const Records& records) const {
    return lsm::find(replica.tree->disk_snapshot(), batch_of(records));
  }
  size_t in_doubt(const Records& records) const {
    std::vector<Verdict> verdicts(records.size());
    replica.tree->sift(arrival_of(batch_of(records)), all_rows(records.size()), verdicts);
    return std::ranges::count(verdicts, Verdict::kUnknown);
  }

  Replica replica{world, "c:1", {.carried_rows_max = 0}};
  Records stored;
  Records missing;
};

TEST_F(SteadySeries, TheFilterClearsMissingReadingsAndNoStoredOne) {
  EXPECT_EQ(in_doubt(stored), stored.size());
  EXPECT_LT(in_doubt(missing), 10);
  world.run_for(30s);
  EXPECT_LT(in_doubt(missing), 10);
  EXPECT_EQ(replica.metric("lsm_filters_total"), 1);
}

TEST_F(SteadySeries, ReadingsBetweenTheStoredOnesGetABloomFilter) {
  Records between = stored;
  for (Record& record : between) ++record.time;
  EXPECT_GT(in_doubt(between), between.size() * 9 / 10);
  EXPECT_THAT(find(between), testing::Each(Verdict::kAbsent));
  EXPECT_LT(in_doubt(between), 100);
  EXPECT_EQ(in_doubt(stored), stored.size());
}

TEST_F(TreeTest, ATrickleOfLateRowsKeepsNoSliceInMemory) {
  Replica replica(world, "c:1", {});
  replica.write(readings(0, 20'000));
  replica.tree->flush_before(timestamp(10 * kSecond));
  for (int64_t late = 0; late < 30; ++late, world.run_for(100ms)) replica.write({{"late", late, 1}});
  EXPECT_GE(scan(replica.tree->disk_snapshot()).size(), 20'000);
}

TEST_F(TreeTest, LateRowsThatComeDuringAFlushCauseNoOther) {
  Replica replica(world, "c:1", {});
  replica.machine.disk_faults.latency = 50ms;
  Records all = readings(0, 20'000);
  replica.write(all);
  replica.tree->flush_before(timestamp(10 * kSecond));
  for (int64_t late = 0; late < 200; ++late, world.run_for(50ms)) {
    const Records some = {{"late", late, 1}, {"later", -1 - late, 1}};
    replica.write(some);
    all.insert(all.end(), some.begin(), some.end());
  }
  EXPECT_EQ(replica.metric("lsm_flushes_total"), 1);
  EXPECT_EQ(scan(replica.tree->snapshot()), sorted(all));
  EXPECT_EQ(scan(replica.tree->snapshot(), {.columns = {0, 1, 2}, .after = 101}).size(), 200);
}

TEST_F(TreeTest, ACorrectionOfAnEarlyRowLeavesItsOpenSliceInMemory) {
  Replica replica(world, "c:1", {});
  replica.write({{"early", 15 * kSecond, 1}});
  replica.write(readings(0, 20'000));
  replica.write(readings(10, 20'000));
  const Record corrected{"early", 15 * kSecond, 2};
  const Batch key = batch_of({{"early", 15 * kSecond}});
  replica.tree->correct(4, batch_of({corrected}), {{key.columns[1], key.columns[0], key.columns[2]}, 1});
  replica.tree->commit(4);
  replica.tree->flush_before(timestamp(10 * kSecond));
  world.run_for(5s);
  EXPECT_EQ(scan(replica.tree->disk_snapshot()), readings(0, 20'000));
  const Records all = scan(replica.tree->snapshot());
  EXPECT_EQ(all.size(), 40'001);
  EXPECT_EQ(all.front(), corrected);
}

TEST_F(TreeTest, LateRowsThatAreFlushedNeedNoSearchToClearTheNext) {
  Replica replica(world, "c:1", {});
  Records late;
  for (int64_t row = 0; row < 20'000; ++row) late.push_back({std::to_string(row), row * kSecond, row});
  const Arrival next = arrival_of(batch_of({late[5], {"new", late[5].time, 1}}));
  std::vector<Verdict> verdicts(2);
  replica.tree->sift(next, all_rows(2), verdicts);
  replica.write(late);
  replica.persist();
  replica.tree->sift(next, all_rows(2), verdicts);
  EXPECT_EQ(verdicts, (std::vector{Verdict::kUnknown, Verdict::kAbsent}));
}

TEST_F(SteadySeries, ACopyOfAComponentIsNotJudgedByTheOneThatItReplaced) {
  ASSERT_LT(in_doubt(missing), 10);
  {
    const Export own = replica.tree->export_durable();
    world.run(replica.tree->install(own.meta, replica.receive(own)));
    EXPECT_GT(in_doubt(missing), missing.size() / 2);  // The copy has no filter yet.
  }
  EXPECT_EQ(in_doubt(stored), stored.size());
}

TEST_F(TreeTest, LateRowsMakeFewComponentsThatOverlap) {
  Replica replica(world, "c:1", {.stray_rows_max = 100, .carried_rows_max = 8});
  uint64_t most = 0;
  for (int64_t flush = 0; flush < 100; ++flush, world.run_for(1s)) {
    Records late;
    for (int64_t row = 0; row < 100; ++row) late.push_back({std::to_string(flush), row * 36 * kSecond, row});
    replica.write(late);
    most = std::max(most, replica.tree->stats().components);
  }
  EXPECT_LT(most, 20);
  EXPECT_EQ(replica.tree->stats().records, 100 * 100);
}

TEST(Cache, IsTooBusyOnlyWhileWhatWouldGoIsInUse) {
  sim::World world;
  Cache cache(world.add_node("a:1").runtime().memory(), 10'000);
  cache.put({1, 0}, 1, 6'000);
  EXPECT_FALSE(cache.is_too_busy_for(1'000));
  EXPECT_TRUE(cache.is_too_busy_for(6'000));
  for (int round = 0; round < 2; ++round) cache.forget_idle(20);
  EXPECT_FALSE(cache.is_too_busy_for(6'000));
  EXPECT_TRUE(cache.find<int>({1, 0}));
  EXPECT_TRUE(cache.is_too_busy_for(6'000));
}

TEST_F(TreeTest, AStreamThatLosesMostOfItsFeedsKeepsItsSlices) {
  Replica replica(world, "c:1", {});
  replica.write(readings(0, 10'000));
  for (int64_t second = 10; second < 1500; second += 10) replica.write(readings(second, 2000));
  world.run_for(5s);
  EXPECT_EQ(replica.component_files(), 0);
}

TEST_F(TreeTest, ShortOfMemoryItKeepsTheSliceThatABacklogIsFilling) {
  Replica replica(world, "c:1", {}, {.memory_bytes = 64 << 20});
  for (int64_t second = 100; second < 140; second += 10) replica.write(readings(second, 20'000));
  world.run_for(10s);
  for (int64_t entry = 0; replica.metric("lsm_flushes_total") == 0; ++entry, world.run_for(100ms)) {
    Records backlog = readings(0, 10'000);
    for (Record& record : backlog) record.time += entry;
    replica.write(backlog);
  }
  const Snapshot flushed = replica.tree->disk_snapshot();
  EXPECT_TRUE(flushed.extent({.begin = timestamp(100 * kSecond)}));
  EXPECT_FALSE(flushed.extent({.end = timestamp(100 * kSecond)}));
}

TEST_F(TreeTest, AResendInOrderOfTimeReadsAComponentFewTimes) {
  Replica replica(world, "c:1", {}, {.memory_bytes = 64 << 20});
  for (int64_t second = 0; second < 100; second += 10) replica.write(readings(second, 10'000));
  replica.persist();
  world.run_for(5min);
  ASSERT_EQ(replica.tree->stats().components, 1);

  for (int64_t second = 0; second < 100; second += 10) {
    const Records all = readings(second, 10'000);
    for (auto next = all.begin(); next != all.end(); next += 500) {
      Records resent(next, next + 500);
      std::vector<Verdict> expected(resent.size(), Verdict::kSame);
      resent[7].value.reset();
      expected[7] = Verdict::kDifferent;
      ++resent[9].time;
      expected[9] = Verdict::kAbsent;
      ASSERT_EQ(find(replica.tree->disk_snapshot(), batch_of(resent)), expected);
    }
  }
  EXPECT_THAT(replica.metric("lsm_excerpts_total"), testing::AllOf(testing::Ge(2), testing::Le(5)));
  EXPECT_LT(replica.metric("lsm_keys_read_total"), 1000);
}

// One merged component, in which corrections look for one record at a time.
class ScatteredKeys : public testing::Test {
 protected:
  void load(size_t memory_bytes) {
    replica.emplace(world, "a:1", Tuning(), sim::MachineOptions{.memory_bytes = memory_bytes});
    for (int64_t second = 0; second < 100; second += 10) {
      std::ranges::copy(readings(second, 10'000), std::back_inserter(written));
      replica->write(readings(second, 10'000));
    }
    replica->persist();
    world.run_for(5min);
    ASSERT_EQ(replica->tree->stats().components, 1);
  }

  void correct(size_t count) {
    for (; count > 0; --count, world.run_for(100ms)) {
      Records two{written[random.below(written.size())], written[random.below(written.size())]};
      two[1].value = 7;
      ASSERT_THAT(find(replica->tree->disk_snapshot(), batch_of(two)),
                  testing::ElementsAre(Verdict::kSame, Verdict::kDifferent));
    }
  }

  sim::World world;
  sim::Random random{1};
  std::optional<Replica> replica;
  Records written;
};

TEST_F(ScatteredKeys, AreFoundInMemoryForAsLongAsTheyCome) {
  load(256 << 20);
  correct(5);
  EXPECT_EQ(replica->metric("lsm_files_held_total"), 0);
  correct(1000);
  EXPECT_EQ(replica->metric("lsm_files_held_total"), 1);
  flip_bit_in_a_component(*replica);
  EXPECT_EQ(scan(replica->tree->snapshot()), sorted(written));
  world.run_for(1min);
  EXPECT_THROW(scan(replica->tree->snapshot()), Error);
}

TEST_F(ScatteredKeys, HideNoDamageFromThoseWhoCheckTheFile) {
  load(256 << 20);
  correct(100);
  ASSERT_EQ(replica->metric("lsm_files_held_total"), 1);
  flip_bit_in_a_component(*replica);
  const std::shared_ptr<File> file = replica->tree->export_durable().files.at(0);
  EXPECT_THROW(file->read(0, file->size()), Error);
}

TEST_F(ScatteredKeys, HaveNoDamagedFileKeptInMemory) {
  load(256 << 20);
  flip_bit_in_a_component(*replica);
  // The first block has the damage.
  std::erase_if(written, [](const Record& record) { return record.sensor < "s05000"; });
  for (size_t i = 0; i < 100 && replica->damage_reports == 0; ++i) correct(1);
  EXPECT_EQ(replica->damage_reports, 1);
  EXPECT_EQ(replica->metric("lsm_files_held_total"), 0);
}

TEST_F(TreeTest, ABucketIsNotMergedWhileRowsAreOwedToIt) {
  leader.tree->flush_before(timestamp(0));
  for (int64_t second = 0; second < 1500; second += 10) {
    leader.write(readings(second, 50));
    world.run_for(10s);
  }
  EXPECT_EQ(leader.metric("lsm_merges_total"), 0);
  leader.tree->flush_before(timestamp(1300 * kSecond));
  world.run_for(5s);
  EXPECT_EQ(leader.metric("lsm_merges_total"), 2);
}

TEST_F(TreeTest, UnsettledStraysAreFlushedInNarrowComponents) {
  Replica replica(world, "c:1", {});
  replica.tree->flush_before(timestamp(0));
  for (int64_t second = 0; second < 600; second += 10) replica.write(readings(second, 5000));
  world.run_for(5s);
  const auto cursors = replica.tree->disk_snapshot().scan({});
  EXPECT_GE(cursors.size(), 3);
  for (const auto& cursor : cursors) EXPECT_LT(cursor->extent().end - cursor->extent().begin, 4min);
}

TEST_F(TreeTest, StraysAreFlushedWithTheSliceOfTheirPeriod) {
  leader.write({{"fast", 55 * kSecond, 1}});
  stream(100);
  for (const auto& cursor : leader.tree->snapshot().scan({.time = {.end = timestamp(60 * kSecond)}}))
    EXPECT_GT(cursor->extent().end - cursor->extent().begin, 9s);
  EXPECT_EQ(
      scan(leader.tree->disk_snapshot(), {{timestamp(50 * kSecond), timestamp(60 * kSecond)}, {0, 1, 2}})
          .size(),
      51);
}

TEST(MergePace, FollowsTheRateOfFlushes) {
  MergePace pace;
  for (int second = 0; second < 300; ++second) {
    pace.let_pass(1s);
    pace.note_flushed(2'000'000);
  }
  const Instant start = Instant() + 1h;
  Instant now = start;
  for (int step = 0; step < 800; ++step) now += std::max(0us, pace.pause_after(100'000, now));
  EXPECT_NEAR((now - start) / 1ms, 10'000, 100);
  EXPECT_GT(pace.merges_needed(), 1);
}

TEST_F(TreeTest, ALookupReadsFewBlocks) {
  stream(720);
  const Column sensor = batch_of({{"s00021", 0}}).columns[1];
  const ScanSpec spec{{.end = timestamp(600 * kSecond)}, {0, 1, 2}, {{1, sensor, sensor}}};
  const Records found = scan(leader.tree->snapshot(), spec);
  EXPECT_EQ(std::ranges::count(found, "s00021", &Record::sensor), 60);
  EXPECT_LT(found.size(), 120);
}

// 0.1.0 took such a key. It is sorted by its bytes, so equal values may lie apart.
TEST(Index, SkipsNoBlockByAJsonbKey) {
  ColumnBuilder values({TypeId::kJsonb});
  for (const char* text : {"1.0", "1.00", "1"}) values.add_string(text);
  const Column one = values.view().take(Rows{2});
  const Index index{.zones = {{values.view().take(Rows{0, 1})}, 2}};
  const Bound is_one{0, one, one};
  EXPECT_TRUE(index.may_match(0, {&is_one, 1}));
}

TEST_F(TreeTest, KeepsRepeatsWhenRecordsHaveNoIdentity) {
  Replica aside(world, "c:1", Tuning::tiny(), {}, false);
  for (int entry = 0; entry < 20; ++entry) {
    aside.write(Records(100, {"same", kSecond, 1}));
    aside.persist();
  }
  world.run_for(5min);
  EXPECT_GT(aside.metric("lsm_merges_total"), 0);
  EXPECT_EQ(scan(aside.tree->snapshot()), Records(2000, {"same", kSecond, 1}));
}

TEST_F(TreeTest, CutsBlocksOfLargeRecordsShort) {
  Replica replica(world, "c:1", {});
  Records records;
  for (int i = 0; i < 40; ++i) records.push_back({std::string(200'000, 'a') + std::to_string(i), i, i});
  replica.write(records);
  replica.persist();
  for (const auto& cursor : replica.tree->snapshot().scan({.columns = {1}})) {
    while (const auto batch = cursor->next()) EXPECT_LT(batch->memory_bytes(), 2 << 20);
  }
  EXPECT_EQ(replica.component_files(), 1);
  EXPECT_EQ(scan(replica.tree->snapshot()), sorted(records));
}

TEST_F(TreeTest, ASnapshotOutlivesMergesAndItsTree) {
  stream(300);
  std::optional<Snapshot> snapshot = leader.tree->snapshot();
  const Records expected = sorted(written);
  stream(600);
  {
    TrashBatch trash(leader.machine.runtime());
    leader.tree->destroy(trash);
  }
  world.run_for(10s);
  EXPECT_EQ(scan(*snapshot), expected);
  snapshot.reset();
  leader.restart();
  world.run_for(10s);
  EXPECT_THAT(leader.machine.volume().files(), IsEmpty());
}

TEST_F(TreeTest, HasNoRoomWhileMemoryCannotBeFlushed) {
  Replica replica(world, "c:1", tuning(), {.memory_bytes = 100 << 10});
  replica.machine.disk_faults.capacity_bytes = 0;
  for (int64_t second = 0; replica.scheduler->has_room(); second += 10) replica.write(readings(second, 200));
  world.run_for(5s);
  EXPECT_FALSE(replica.scheduler->has_room());
  replica.machine.disk_faults.capacity_bytes.reset();
  world.run_for(5s);
  EXPECT_TRUE(replica.scheduler->has_room());
}

TEST_F(TreeTest, AFlushLeavesTheLastOfTheDiskToTheLog) {
  Replica replica(world, "c:1", {});
  replica.machine.disk_faults.capacity_bytes = 2 << 20;
  replica.write(readings(0, 20'000));
  replica.tree->persist_through(replica.tree->position());
  world.run_for(5s);
  EXPECT_EQ(replica.tree->stats().components, 0);
  replica.machine.disk_faults.capacity_bytes = 4 << 20;
  world.run_for(5s);
  EXPECT_GT(replica.tree->stats().components, 0);
}

TEST_F(TreeTest, AFlushOfLongTextsTakesASmallPartOfThemAtATime) {
  Replica replica(world, "c:1", {}, {.memory_bytes = 128 << 20});
  replica.scheduler->pause_merges(1h);
  for (int64_t row = 0; row < 3000;) {
    Records records;
    for (int i = 0; i < 100; ++i, ++row) records.push_back({fmt::format("{:x<10000}", row), row, row});
    replica.write(records);
  }
  replica.tree->persist_through(replica.tree->position());
  world.run_for(5s);
  EXPECT_EQ(replica.tree->stats().records, 3000);
  EXPECT_GE(replica.tree->stats().components, 3);
}

TEST_F(TreeTest, ASliceOfLongTextsIsFlushedInPartsAndItsNeighbourWhole) {
  Replica replica(world, "c:1", {}, {.memory_bytes = 128 << 20});
  replica.scheduler->pause_merges(1h);
  replica.write(readings(0, 50'000));
  replica.write(readings(10, 10'000));
  for (int64_t row = 0; row < 300; ++row)
    replica.write({{fmt::format("{:x<100000}", row), 10 * kSecond + row, row}});
  replica.tree->persist_through(replica.tree->position());
  world.run_for(5s);
  EXPECT_EQ(replica.tree->stats().records, 60'300);
  EXPECT_GE(replica.tree->stats().components, 5);
  EXPECT_LE(replica.tree->stats().components, 12);
}

TEST(PackedRows, LongTextsArePackedHoweverFewTheyAre) {
  const std::vector<Type> types{{TypeId::kText}};
  PackedRows rows(types, 4096);
  const auto text = [](size_t row) { return fmt::format("{:x<{}}", row, row % 1000 < 100 ? 100'000 : 1); };
  for (size_t row = 0; row < 3000; ++row) {
    BatchBuilder one(types);
    one[0].add_string(text(row));
    rows.append(one.view(), Rows{0}, row - row % 3);
  }
  EXPECT_LT(rows.memory_bytes(), 36'000'000);
  const PackedRows::View view = rows.view(3000);
  EXPECT_LT(view.chunk_end(0), 50);
  for (size_t row = 0; row < 3000; ++row) {
    BorrowedRow loaded;
    rows.load(row, loaded);
    ASSERT_TRUE(loaded.cells[0].text == text(row)) << row;
    ASSERT_TRUE(view.read(0, row, row + 1).string(0) == text(row)) << row;
  }
}

TEST_F(TreeTest, RowsGiveUpMemoryThatTheProcessLacks) {
  constexpr int kLimit = 4 << 20;
  Replica replica(world, "c:1", tuning(), {.memory_bytes = kLimit});
  for (int64_t second = 0; replica.metric("lsm_memory_bytes") < kLimit / 10; second += 10) {
    replica.write(readings(second, 2000));
    world.run_for(500ms);
  }
  replica.scheduler->note_resident(kLimit / 2);
  EXPECT_TRUE(replica.scheduler->has_room());
  {
    MemoryCharge others(replica.scheduler->storage()->runtime.memory());
    others.set(kLimit / 4);
    replica.scheduler->note_resident(kLimit / 2);
    EXPECT_FALSE(replica.scheduler->has_room());
  }
  replica.scheduler->note_resident(size_t{2} * kLimit);
  EXPECT_FALSE(replica.scheduler->has_room());
  world.run_for(5s);
  EXPECT_TRUE(replica.scheduler->has_room());
}

TEST_F(TreeTest, WhatALeadingFeedBringsStaysInMemoryUntilTheStreamStops) {
  Replica replica(world, "c:1", {});
  replica.write(readings(0, 10'000));
  for (int64_t step = 0; step < 200; ++step) {
    replica.write(readings(100 + 10 * step, 200));
    replica.tree->flush_before(timestamp((step - 300) * kSecond));
    world.run_for(1s);
  }
  EXPECT_EQ(replica.component_files(), 0);
  world.run_for(2min);
  EXPECT_GT(replica.component_files(), 0);
}

TEST_F(TreeTest, HeldMergesShowAsBacklogAndDoNotDelayFlushes) {
  leader.scheduler->pause_merges(24h);
  stream(1300);
  EXPECT_GT(leader.tree->stats().merge_backlog_bytes, 0);
  EXPECT_GE(leader.tree->durable_position() + 6, leader.tree->position());
  leader.scheduler->pause_merges(0s);
  world.run_for(5s);
  EXPECT_EQ(leader.tree->stats().merge_backlog_bytes, 0);
}

TEST(Damage, AFlippedBitIsReportedOrHarmless) {
  int reported = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    sim::World world(seed);
    Replica replica(world, "a:1", Tuning::tiny());
    const Records records = sorted(readings(0, 200));
    replica.write(records);
    replica.persist();
    const Export good = replica.tree->export_durable();
    const std::vector<std::string> paths = replica.receive(good);
    replica.machine.flip_bit("tables/");
    replica.restart();
    try {
      if (!replica.tree->damaged()) EXPECT_EQ(scan(replica.tree->snapshot()), records);
    } catch (const Error& error) {
      EXPECT_TRUE(error.is(sqlstate::kDamaged));
    }
    world.run_for(1s);
    EXPECT_EQ(replica.damage_reports, replica.tree->damaged());
    reported += replica.damage_reports;

    world.run(replica.tree->install(good.meta, paths));
    EXPECT_FALSE(replica.tree->damaged());
    EXPECT_EQ(scan(replica.tree->snapshot()), records);
  }
  EXPECT_GT(reported, 90);
}

TEST_F(TreeTest, RefusesToInstallADamagedCopy) {
  stream(100);
  Replica& follower = add_follower();
  const Export sent = leader.tree->export_durable();
  const std::vector<std::string> paths = follower.receive(sent);
  follower.machine.flip_bit("incoming/");
  EXPECT_THROW(world.run(follower.tree->install(sent.meta, paths)), Error);
  EXPECT_EQ(follower.tree->durable_position(), 0);
}

TEST_F(TreeTest, RepairFetchesOnlyTheDamagedFile) {
  Replica& follower = add_follower();
  stream(200, &follower);
  flip_bit_in_a_component(leader);
  EXPECT_THROW(scan(leader.tree->snapshot()), Error);
  world.run_for(1ms);
  const Export sent = follower.tree->export_durable();
  const std::vector<std::string> paths = leader.receive(sent, true);
  EXPECT_EQ(std::ranges::count(paths, ""), paths.size() - 1);
  world.run(leader.tree->install(sent.meta, paths));
  EXPECT_GE(scan(leader.tree->snapshot()).size(), 50 * paths.size());
}

TEST_F(TreeTest, KnowsHowFarItsCheckpointIsAheadOfTheLog) {
  stream(100);
  leader.restart();
  // The last flush left the latest slices to the log.
  EXPECT_GE(leader.tree->seen_through(), leader.tree->position() + 3);
  EXPECT_LE(leader.tree->seen_through(), 10);
}

TEST_F(TreeTest, RefusesANewerFormat) {
  leader.machine.runtime().disk().make_directory("tables/1");
  write_document(leader.machine.runtime().disk(), "tables/1/manifest", 99, "");
  EXPECT_THROW(leader.restart(), Error);
}

TEST_F(TreeTest, AFollowerNeitherFlushesNorMerges) {
  Replica& follower = add_follower();
  stream(1300, &follower);
  EXPECT_EQ(follower.metric("lsm_flushes_total") + follower.metric("lsm_merges_total"), 0);
  EXPECT_EQ(follower.tree->durable_position(), leader.tree->durable_position());
  EXPECT_EQ(follower.tree->stats().records, written.size());
  leader.machine.kill();
  world.run(follower.tree->catch_up());
  EXPECT_EQ(scan(follower.tree->snapshot()), sorted(written));
}

TEST_F(TreeTest, AFollowerFlushesForItselfWhenItMustAndThenRejoins) {
  Replica& follower = add_follower();
  stream(100, &follower);
  world.isolate("b:1");
  stream(100, &follower);
  follower.persist();
  EXPECT_GT(follower.metric("lsm_flushes_total"), 0);

  world.heal();
  stream(100, &follower);
  EXPECT_EQ(follower.tree->export_durable().position, leader.tree->durable_position());
  EXPECT_EQ(follower.tree->stats().disk_bytes, leader.tree->stats().disk_bytes);
  EXPECT_EQ(scan(follower.tree->snapshot()), sorted(written));
}

TEST_F(TreeTest, AFollowerThatMustPersistWaitsForItsLeaderHoweverSlowThatIs) {
  Replica& follower = add_follower();
  stream(30, &follower);
  leader.machine.disk_faults.latency = 500ms;
  follower.persist();
  EXPECT_EQ(follower.metric("lsm_flushes_total"), 0);
}

TEST_F(TreeTest, AFollowersShortageFlushesNoSliceThatItsLeaderIsFilling) {
  Replica& follower = add_follower();
  leader.write(readings(0, 50));
  follower.tree->defer(1, to_bytes(batch_of(readings(0, 50))).view());
  follower.tree->persist_through(1);
  world.run_for(1600ms);
  EXPECT_EQ(follower.tree->durable_position(), 1);
  EXPECT_EQ(leader.metric("lsm_flushes_total"), 0);
}

TEST_F(TreeTest, ALeadersDamageIsFoundRatherThanCopied) {
  Replica& follower = add_follower();
  world.isolate("b:1");
  stream(100, &follower);
  flip_bit_in_a_component(leader);
  world.heal();
  stream(20, &follower);
  EXPECT_EQ(leader.damage_reports, 1);
  EXPECT_EQ(scan(follower.tree->snapshot()), sorted(written));
}

TEST(Stuck, ANodeWhoseFlushHangsIsStuckOnceItsMemoryIsFullAndUntilTheFlushMoves) {
  sim::World world(1);
  Replica replica(world, "a:1", Tuning::tiny(), {.memory_bytes = 400 << 10});
  replica.machine.disk_faults.latency = 1min;
  for (int64_t entry = 0; replica.scheduler->has_room(); ++entry) {
    ASSERT_FALSE(replica.scheduler->is_stuck());
    replica.write({{fmt::format("sensor {}", entry), entry * kSecond}});
    world.run_for(1ms);
  }
  world.run_for(3s);
  EXPECT_TRUE(replica.scheduler->is_stuck());
  replica.machine.disk_faults = {};
  world.run_for(1min);
  EXPECT_FALSE(replica.scheduler->is_stuck());
}

// Each job waits long for its turn. If a merge took one for every step, the backlog would reach 8 MB.
TEST(Backlog, MergesThatAreFarBehindCatchUpAndHoldNoWrite) {
  sim::World world(1);
  world.conditions.job_delay_max = 20ms;
  Replica replica(world, "a:1", Tuning::tiny(), {.memory_bytes = 1 << 20});
  int64_t written = 0;
  uint64_t worst_backlog_bytes = 0;
  for (int step = 0; step < 3000; ++step, world.run_for(20ms)) {
    worst_backlog_bytes = std::max(worst_backlog_bytes, replica.tree->stats().merge_backlog_bytes);
    if (!replica.scheduler->has_room()) continue;
    Records records;
    for (int i = 0; i < 300; ++i, ++written) records.push_back({"sensor", written * kSecond / 20, written});
    const Batch batch = batch_of(records);
    const Arrival arrival = arrival_of(batch);
    const Rows rows = all_rows(batch.rows);
    std::vector<Verdict> verdicts(batch.rows);
    const Offer offer{&arrival, 0, rows, {}, verdicts};
    replica.tree->admit(replica.tree->position() + 1, {&offer, 1});
    replica.tree->commit(replica.tree->position() + 1);
    replica.tree->flush_before(timestamp(written * kSecond / 20));
  }
  EXPECT_LT(worst_backlog_bytes, 2 << 20);
  EXPECT_GT(written, 100'000);
}

}  // namespace
}  // namespace millrace::lsm
