// The feed client against real partitions and a real table clock, on three simulated nodes.
#include "feed/client.h"

#include <gmock/gmock.h>

#include "column/builder.h"
#include "column/dropped.h"
#include "column/frame_writer.h"
#include "consensus/protocol.h"
#include "feed/edit.h"
#include "feed/relay.h"
#include "lsm/rows/keys.h"
#include "partition/clock/client.h"
#include "partition/clock/holds.h"
#include "partition/host/host.h"
#include "partition/replica/aside.h"
#include "partition/routing/tell_of_write.h"
#include "sim_runtime/world.h"

namespace millrace::feed {
namespace {

using enum Outcome;
using partition::TablePtr;
using testing::Each;
using testing::ElementsAre;
using testing::UnorderedElementsAre;

constexpr Timestamp at(int64_t seconds) { return sim::World::kStart - 1h + (seconds * 1s); }

struct Reading {
  int64_t meter;
  int64_t second;
  int64_t load = 0;
};

Batch batch_of(const partition::TableDef& table, const std::vector<Reading>& readings) {
  BatchBuilder batch(types_of(table.schema));
  for (const Reading& reading : readings) {
    batch[0].add(reading.meter);
    batch[1].add(micros(at(reading.second)));
    batch[2].add(reading.load);
  }
  return batch.view();
}

std::vector<Reading> all_meters(int64_t second) {
  std::vector<Reading> readings(100);
  for (int64_t meter = 0; meter < 100; ++meter) readings[meter] = {meter, second};
  return readings;
}

class FeedTest : public testing::Test {
 protected:
  explicit FeedTest(const partition::Replicas& clock = {"a:1", "b:1", "c:1"}) {
    partition::TableDef table{.id = 1, .name = "readings", .key = {0, 1}, .hash_key = {0}, .event_time = 1};
    table.schema = {{"meter", {TypeId::kBigint}}, {"ts", {TypeId::kTimestamp}}, {"load", {TypeId::kBigint}}};
    table.options.retention = 24h;
    table.partitions = {{"a:1", "b:1", "c:1"}, {"b:1", "c:1", "a:1"}, {"c:1", "a:1", "b:1"}};
    table.clock = clock;
    table_ = std::make_shared<partition::TableDef>(table);
    std::set<Address> nodes(clock.begin(), clock.end());
    nodes.insert(table.partitions[0].begin(), table.partitions[0].end());
    for (const Address& node : nodes) start(world_.add_node(node), true);
    sim::Machine& machine = world_.add_client();
    client_machine_ = &machine;
    router_ = &route(machine);
    client_ = &machine.emplace<Client>(*router_);
  }

  partition::Router& route(sim::Machine& machine) {
    Rpc& rpc = machine.emplace<Rpc>(machine.runtime());
    return machine.emplace<partition::Router>(rpc, [this](partition::TableId /*id*/) { return table_; });
  }

  void start(sim::Machine& machine, bool founding = false) {
    if (!founding) machine.start();
    auto& router = route(machine);
    routers_[machine.address()] = &router;
    auto& groups = machine.emplace<consensus::Host>(router.rpc());
    groups_[machine.address()] = &groups;
    auto& scheduler = machine.emplace<lsm::Scheduler>(machine.runtime(), lsm::Tuning::tiny());
    hosts_[machine.address()] = &machine.emplace<partition::Host>(router, groups, scheduler);
    hosts_[machine.address()]->update(table_);
  }

  void rescue_clock_on(const Address& node) {
    groups_.at(node)->set_rescues(
        {{{table_->id, partition::kClock}, {consensus::kTermsSkippedInDoubt, {node}}}});
  }

  // One frame, for the partition of its first row.
  // The code with which its partition's leader refuses a request. Other nodes do not look at the rows.
  std::string refusal(const partition::WriteRows& request) {
    world_.run(await_level(*router_, table_->id, {}, 10s));
    for (const auto& [node, host] : hosts_) {
      if (const auto reply = world_.run(router_->rpc().call(node, request, 4s)); !reply)
        return reply.error().code();
    }
    return "";
  }

  partition::WriteRows request_for(const Batch& rows, bool unparsed) const {
    Buffer frame;
    FrameWriter(rows).write(lsm::consecutive(rows.rows), frame);
    return {1,
            {},
            types_of(rows),
            frame.share(),
            {partitions_of(*table_, rows.slice(0, 1), unparsed)[0]},
            unparsed ? std::optional(kInvalid) : std::nullopt};
  }

  std::vector<Outcome> write(const std::vector<Reading>& readings,
                             Progress progress = {Progress::Kind::kUnchanged}) {
    Request request = client_->begin(table_, "north");
    const std::vector<Outcome> outcomes = world_.run(request.write(batch_of(*table_, readings), 4s));
    world_.run(request.finish(progress));
    return outcomes;
  }

  std::vector<partition::Snapshot> views() {
    std::map<partition::PartitionId, partition::Snapshot> views;
    for (int tries = 0; views.size() < table_->partitions.size() && tries < 50;
         ++tries, world_.run_for(100ms)) {
      for (const auto& [node, host] : hosts_) {
        if (!world_.machine(node).running()) continue;
        for (auto& view : world_.run(host->read(1, table_->partition_ids(), {.confirmed = true})).served) {
          views.insert_or_assign(view.partition, view);
        }
      }
    }
    const auto values = std::views::values(views);
    return {values.begin(), values.end()};
  }

  size_t stored(TimeRange time = {}) {
    size_t rows = 0;
    for (const partition::Snapshot& view : views()) {
      for (const auto& cursor : view.records.scan({.time = time})) {
        while (const auto batch = cursor->next()) rows += batch->rows;
      }
    }
    return rows;
  }

  std::vector<std::string> aside_reasons() { return aside_texts(3); }
  std::vector<std::string> aside_feeds() { return aside_texts(4); }

  std::vector<std::string> aside_texts(size_t column) {
    std::vector<std::string> texts;
    for (const partition::Snapshot& view : views()) {
      partition::AsideReader reader(*table_, view);
      while (const auto batch = reader.next()) {
        for (size_t row = 0; row < batch->rows; ++row) texts.emplace_back(batch->columns[column].string(row));
      }
    }
    return texts;
  }

  void set_retention(Duration retention, const std::vector<Address>& told) {
    auto table = std::make_shared<partition::TableDef>(*table_);
    table->options.retention = retention;
    ++table->epoch;
    table_ = table;
    tell(told);
  }

  void tell(const std::vector<Address>& nodes) {
    for (const Address& node : nodes) {
      hosts_[node]->update(table_);
      hosts_[node]->follow_views(table_->id, {.catalog_version = table_->epoch});
    }
  }

  partition::ClockReading clock() { return world_.run(partition::read_clock(*router_, 1)); }

  TablePtr table_;
  sim::World world_;
  std::map<Address, partition::Host*> hosts_;
  std::map<Address, consensus::Host*> groups_;
  std::map<Address, partition::Router*> routers_;
  partition::Router* router_;
  Client* client_;
  sim::Machine* client_machine_ = nullptr;
};

TEST_F(FeedTest, EveryRecordGetsItsOutcomeAndIsSetAsideOnce) {
  EXPECT_THAT(write({{1, 10, 5}, {1, 10, 5}, {1, 10, 6}}), ElementsAre(kSaved, kDuplicate, kConflict));
  world_.run(partition::seal(*router_, 1, at(100)));
  for (int round = 0; round < 2; ++round) {
    EXPECT_THAT(write({{1, 10, 5}, {2, 99}, {3, 9'000}, {4, -90'000}}),
                ElementsAre(kDuplicate, kLate, kFuture, kExpired));
    Request request = client_->begin(table_, "");
    EXPECT_THAT(world_.run(request.write_invalid({"1,\xff"}, 4s)), ElementsAre(kInvalid));
  }
  EXPECT_THAT(write({{2, 100}}), ElementsAre(kSaved));
  EXPECT_EQ(stored(), 2);
  EXPECT_THAT(aside_reasons(), UnorderedElementsAre("conflict", "late", "future", "expired", "invalid"));
}

// Retention is lengthened at each step of a deletion, first on every node, or first on one.
TEST_F(FeedTest, ADeletionUnderWayTakesNoRecordThatALongerRetentionHasSaved) {
  const std::vector<Address> all = table_->clock;
  int64_t second = 0;
  for (const std::vector<Address>& first : {all, {"c:1"}}) {
    for (Duration delay = 0ms; delay <= 1500ms; delay += 50ms, second += 40) {
      ASSERT_THAT(write(all_meters(second + 5)), Each(kSaved));
      set_retention(20s, all);
      ASSERT_TRUE(world_.run_until(
          [&] { return hosts_["a:1"]->clock(1)->reading().marks.expiring_before > at(second + 5); }));
      world_.run_for(delay);

      set_retention(24h, first);
      std::vector<Reading> older = all_meters(second);
      std::erase_if(older, [&](const Reading& reading) {
        return partitions_of(*table_, batch_of(*table_, {reading}), false).front() != 2;
      });
      const std::vector<Outcome> outcomes = write(older);
      world_.run_for(2s);
      tell(all);
      ASSERT_THAT(world_.run(await_level(*router_, 1, {.retention_epoch = table_->epoch}, 3s)),
                  testing::IsEmpty());
      ASSERT_THAT(write(all_meters(second + 25)), Each(kSaved));
      world_.run_for(2s);
      ASSERT_EQ(stored({at(second), at(second + 1)}), std::ranges::count(outcomes, kSaved)) << delay / 1ms;
      ASSERT_EQ(stored({at(second + 25), at(second + 26)}), 100);
    }
  }
}

TEST_F(FeedTest, AClockThatGivesUpReplicasTellsOfTheLossByItself) {
  write({{1, 10}});
  world_.machine("b:1").kill();
  world_.machine("c:1").kill();
  world_.run_for(5s);
  rescue_clock_on("a:1");
  for (int restarts = 0; restarts < 2; ++restarts) {
    EXPECT_EQ(clock().marks.restatements.losses.size(), 1);
    world_.machine("a:1").kill();
    start(world_.machine("a:1"));
  }
}

TEST_F(FeedTest, AClockThatGoesBackAfterALossKeepsThePartitionsCutoff) {
  auto table = std::make_shared<partition::TableDef>(*table_);
  table->id = 2;
  table->clock = {"d:1", "e:1", "f:1"};
  table_ = table;
  for (const auto& [node, host] : hosts_) host->update(table_);
  for (const Address& node : table->clock) start(world_.add_node(node), true);
  ASSERT_THAT(write(all_meters(10)), Each(kSaved));
  world_.machine("f:1").kill();
  world_.run(partition::expire(*router_, 2, at(50)));
  world_.run_for(2s);
  world_.machine("d:1").kill();
  world_.machine("e:1").kill();
  start(world_.machine("f:1"));
  world_.run_for(5s);
  rescue_clock_on("f:1");
  world_.run_for(5s);
  EXPECT_EQ(world_.run(partition::read_clock(*router_, 2)).marks.cutoff, at(50));
}

TEST_F(FeedTest, ARunningWriteHoldsTheWatermarkWhileTheClockFailsOver) {
  write({}, {Progress::Kind::kStated, at(10)});
  Request upload = client_->begin(table_, "");
  world_.run(upload.write(batch_of(*table_, all_meters(20)), 4s));
  write({}, {Progress::Kind::kStated, at(100)});
  for (const Address& node : table_->clock) {
    world_.machine(node).kill();
    world_.run_for(8s);
    EXPECT_EQ(clock().marks.watermark, at(10));
    start(world_.machine(node));
    world_.run_for(8s);
  }
  world_.run(upload.finish());
  EXPECT_EQ(clock().marks.watermark, at(100));
}

TEST_F(FeedTest, ARecordThatOverlappingWritesAllRepeatDoesNotStopTheWatermark) {
  write({{1, 10}}, {Progress::Kind::kStated, at(10)});
  bool is_over = false;
  const auto keep_writing = [&](Duration takes) -> Task<> {
    while (!is_over) {
      const Batch records = batch_of(*table_, {{1, 10}});
      Request request = client_->begin(table_, "");
      request.gather();
      const std::shared_ptr<void> expected = request.expect(records);
      request.end_input();
      EXPECT_THAT(co_await request.write(records, 4s), ElementsAre(kDuplicate));
      co_await sleep(router_->runtime(), takes);
    }
  };
  TaskScope writers;
  for (const Duration takes : {310ms, 370ms, 430ms}) writers.spawn(keep_writing(takes));
  world_.run_for(1s);
  write({}, {Progress::Kind::kStated, at(100)});
  EXPECT_EQ(clock().marks.watermark, at(10));
  world_.run_for(2s);
  EXPECT_EQ(clock().marks.watermark, at(100));
  EXPECT_THAT(clock().marks.absences, testing::IsEmpty());
  is_over = true;
  world_.run_for(1s);
}

TEST_F(FeedTest, AWriteHoldsAtItsEarliestRowOnlyOnceItsInputHasEnded) {
  write({}, {Progress::Kind::kStated, at(10)});
  Request request = client_->begin(table_, "");
  request.gather();
  std::shared_ptr<void> expected = request.expect(batch_of(*table_, {{1, 70}, {1, 5}, {1, 50}}));
  world_.run_for(1s);
  write({}, {Progress::Kind::kStated, at(100)});
  EXPECT_EQ(clock().marks.watermark, at(10));
  request.end_input();
  world_.run_for(1s);
  EXPECT_EQ(clock().marks.watermark, at(50));
  expected.reset();
  world_.run_for(1s);
  EXPECT_EQ(clock().marks.watermark, at(100));
}

TEST_F(FeedTest, ProgressWaitsForAnEarlierRequestOnAnotherNode) {
  Client on_b(*routers_["b:1"]);
  Request earlier = on_b.begin(table_, "north");
  world_.run(earlier.write(batch_of(*table_, {{1, 10}}), 4s));
  write({{1, 200}}, {Progress::Kind::kStated, at(200)});
  world_.run_for(10s);
  EXPECT_EQ(clock().marks.watermark, std::nullopt);
  world_.run(earlier.finish({Progress::Kind::kUnchanged}));
  EXPECT_EQ(clock().marks.watermark, at(200));
}

// Such a feed reports only now and then.
TEST_F(FeedTest, ARequestOfASteadyFeedIsWaitedForOnceItsFirstRowsAreSaved) {
  Client on_b(*routers_["b:1"]);
  const auto begin = [&] {
    Request request = client_->begin(table_, "north");
    world_.run(request.write(batch_of(*table_, all_meters(10)), 4s));
    return request;
  };
  for (int64_t round = 1; round <= 8; ++round) {
    for (int64_t step = 0; step < 60 + round; ++step, world_.run_for(20ms)) world_.run(begin().finish());
    const std::optional<Timestamp> before = clock().marks.watermark;
    Request running = begin();
    world_.run(on_b.begin(table_, "north").finish({Progress::Kind::kStated, at(100 * round)}));
    world_.run_for(5s);
    EXPECT_EQ(clock().marks.watermark, before);
    world_.run(running.finish());
    world_.run_for(2s);
    EXPECT_EQ(clock().marks.watermark, at(100 * round));
  }
  EXPECT_THAT(clock().marks.absences, testing::IsEmpty());
}

TEST_F(FeedTest, AWriteIsNamedThoughItsSenderAndTheClocksLeaderStopAsItBegins) {
  write({}, {Progress::Kind::kStated, at(10)});
  world_.run(client_->begin(table_, "").finish({Progress::Kind::kUnchanged}));
  const Address leader = router_->leader(*table_, partition::kClock);
  Request request = world_.machine(leader).emplace<Client>(*routers_[leader]).begin(table_, "");
  world_.run(request.ask_to_begin());
  world_.machine(leader).pause();
  world_.run_for(10s);
  write({}, {Progress::Kind::kStated, at(100)});
  EXPECT_THAT(clock().marks.missing_feeds({at(50), at(60)}), ElementsAre(partition::Holds::kWrites));
}

TEST_F(FeedTest, AReportFromAnEarlierTermEndsNoWrite) {
  const auto report = [&](std::vector<uint64_t> running, consensus::Term term) {
    const partition::ReportFeed request{1, {.sender = 7, .running = std::move(running), .term = term}};
    return world_.run(ask_clock(*router_, 1, 10s, [&] { return partition::ReportFeed(request); }))
        .value()
        .term;
  };
  write({}, {Progress::Kind::kStated, at(10)});
  const consensus::Term term = report({}, 0);
  report({1}, term);
  world_.machine(router_->leader(*table_, partition::kClock)).kill();
  EXPECT_GT(report({}, term), term);
  world_.run(partition::seal(*router_, 1, at(100)));
  EXPECT_THAT(clock().marks.missing_feeds({at(50), at(60)}), testing::Contains(partition::Holds::kWrites));
}

TEST_F(FeedTest, AWriteThatWasAnsweredJustBeforeItsNodeDiedIsNamedInNoFinal) {
  Client& on_a = world_.machine("a:1").emplace<Client>(*routers_["a:1"]);
  {
    Request request = on_a.begin(table_, "");
    world_.run(request.write(batch_of(*table_, all_meters(20)), 4s));
    world_.run(request.finish({Progress::Kind::kUnchanged}));
  }
  for (const Address& node : table_->clock) world_.machine(node).kill();
  for (const Address& node : table_->clock) start(world_.machine(node));
  world_.run(partition::seal(*router_, 1, at(100)));
  EXPECT_THAT(clock().marks.absences, testing::IsEmpty());
}

class ADroppedColumn : public FeedTest {
 protected:
  ADroppedColumn() {
    partition::TableDef table = *table_;
    table.schema[2] = as_dropped(table.schema[2]);
    ++table.epoch;
    ++table.version;
    table_ = std::make_shared<partition::TableDef>(table);
  }

  void tell_nodes() {
    for (const auto& [node, host] : hosts_) host->update(table_);
    world_.run(await_level(*router_, table_->id, {.epoch = table_->epoch}, 10s));
  }

  partition::TablePtr before_ = table_;
};

TEST_F(ADroppedColumn, ALeaderThatHasNotHeardOfItJudgesNoResend) {
  const Batch record = batch_of(*before_, {{1, 10}});
  const auto write = [&](const partition::TablePtr& table, const Batch& rows) {
    Request request = client_->begin(table, "");
    return world_.run(request.write(rows, 8s));
  };
  const partition::TablePtr after = std::exchange(table_, before_);
  write(before_, record);
  table_ = after;
  const Batch without = without_dropped_values(record, table_->schema);
  EXPECT_THAT(write(table_, without), ElementsAre(kUnacknowledged));
  tell_nodes();
  EXPECT_THAT(write(table_, without), ElementsAre(kDuplicate));
}

TEST_F(ADroppedColumn, OnlyASenderThatIsSureOfItsPositionsGoesOn) {
  tell_nodes();
  const auto write = [&](bool doubts) {
    Request request = client_->begin(before_, "", {.authorise = [] {}, .doubts_positions = doubts});
    return world_.run(request.write(batch_of(*before_, {{1, 10}}), 8s));
  };
  EXPECT_THROW(write(true), Error);
  EXPECT_THAT(write(false), ElementsAre(kSaved));
}

// The first try is stored with the value in the old column, and its answer is lost.
TEST_F(ADroppedColumn, ARetryIsNoConflictWithItsOwnFirstTryOnceANewColumnHasTheName) {
  partition::TableDef after = *std::exchange(table_, before_);
  after.schema.push_back(before_->schema[2]);
  write({{1, 5}});
  Request request = client_->begin(before_, "north", {.named_fields = format::Options{}});
  world_.run(request.write(batch_of(*before_, {{1, 6}}), 4s));
  for (const Address& node : table_->clock) world_.cut(node, client_machine_->address());
  std::optional<std::string> refusal;
  const auto load = [&] -> Task<> {
    try {
      co_await request.write(batch_of(*before_, {{1, 10, 7}}), 20s);
      refusal = "";
    } catch (const Error& error) {
      refusal = error.code();
    }
  };
  TaskScope loading;
  loading.spawn(load());
  world_.run_for(200ms);
  ASSERT_EQ(stored(), 3);
  table_ = std::make_shared<partition::TableDef>(after);
  for (const auto& [node, host] : hosts_) host->update(table_);
  world_.run_for(3s);
  world_.heal();
  ASSERT_TRUE(world_.run_until([&] { return refusal.has_value(); }));
  EXPECT_EQ(refusal, sqlstate::kUnavailable);
  EXPECT_THAT(aside_texts(table_->schema.size()), testing::IsEmpty());
}

class AClockOnOtherNodes : public FeedTest {
 protected:
  AClockOnOtherNodes() : FeedTest({"d:1", "e:1", "f:1"}) {
    for (const Address node : {"a:1", "b:1", "c:1"}) world_.machine(node).emplace<Relay>(*routers_[node]);
    write({{1, 10}}, {Progress::Kind::kStated, at(10)});
    world_.run_for(5s);
  }
};

TEST_F(AClockOnOtherNodes, ANodesWriteIsAnnouncedThroughAnother) {
  Client& on_a = world_.machine("a:1").emplace<Client>(*routers_["a:1"]);
  for (int64_t round = 1; round <= 10; ++round) {
    for (const Address& node : table_->clock) {
      world_.cut("a:1", node);
      world_.cut(node, "a:1");
    }
    Request request = on_a.begin(table_, "");
    EXPECT_THAT(world_.run(request.write(batch_of(*table_, {{2, 100 * round}}), 8s)), ElementsAre(kSaved));
    const std::optional<Timestamp> watermark = clock().marks.watermark;
    write({}, {Progress::Kind::kStated, at(100 * round + 50)});
    EXPECT_EQ(clock().marks.watermark, watermark);
    world_.run(request.finish({Progress::Kind::kUnchanged}));
    world_.heal();
    world_.run_for(10s);
  }
}

TEST_F(AClockOnOtherNodes, AReportFromBehindTheCutRevivesNoWrite) {
  Client& on_a = world_.machine("a:1").emplace<Client>(*routers_["a:1"]);
  const auto save = [&](int64_t second) {
    Request request = on_a.begin(table_, "");
    EXPECT_THAT(world_.run(request.write(batch_of(*table_, {{2, second}}), 8s)), ElementsAre(kSaved));
    world_.run(request.finish({Progress::Kind::kUnchanged}));
  };
  save(100);
  for (const Address& node : table_->clock) world_.cut("a:1", node);
  save(101);
  world_.heal();
  world_.run_for(200ms);
  write({}, {Progress::Kind::kStated, at(200)});
  EXPECT_EQ(clock().marks.watermark, at(200));
}

TEST_F(AClockOnOtherNodes, AClientsWriteIsAnnouncedThroughANode) {
  for (const Address& node : table_->clock) world_.cut(client_machine_->address(), node);
  Request request = client_->begin(table_, "");
  EXPECT_THAT(world_.run(request.write(batch_of(*table_, {{2, 100}}), 8s)), ElementsAre(kSaved));
  Client& on_a = world_.machine("a:1").emplace<Client>(*routers_["a:1"]);
  const auto watermark = [&] {
    return world_.run(partition::read_clock(*routers_["a:1"], 1)).marks.watermark;
  };
  world_.run(on_a.begin(table_, "north").finish({Progress::Kind::kStated, at(200)}));
  world_.run_for(10s);
  EXPECT_EQ(watermark(), at(10));
  world_.run(request.finish({Progress::Kind::kUnchanged}));
  world_.run_for(2s);
  EXPECT_EQ(watermark(), at(200));
}

// The three nodes that a writer asks may be cut off from the clock together with it.
class AWriterThatNobodyHears : public AClockOnOtherNodes {
 protected:
  void cut_from_clock(const Address& node) {
    for (const Address& other : table_->clock) {
      world_.cut(node, other);
      world_.cut(other, node);
    }
  }

  void leave_only_partitions() {
    world_.run(partition::command_clock(*router_, 1, partition::ClockCommand::Seal{at(10)}));
    cut_from_clock(client_machine_->address());
    for (const Address node : {"a:1", "b:1", "c:1"}) cut_from_clock(node);
  }

  partition::ClockState state_progress(int64_t second) {
    world_.run(beside_clock_.begin(table_, "north").finish({Progress::Kind::kStated, at(second)}));
    world_.run_for(10s);
    return world_.run(partition::read_clock(*routers_["d:1"], 1)).marks;
  }

  Client& beside_clock_ = world_.machine("d:1").emplace<Client>(*routers_["d:1"]);
};

TEST_F(AWriterThatNobodyHears, IsNamedByItsPartitionAlsoAfterAFailover) {
  leave_only_partitions();
  Request request = client_->begin(table_, "");
  EXPECT_THAT(world_.run(request.write(batch_of(*table_, {{2, 100}}), 8s)), ElementsAre(kSaved));
  for (const Address node : {"a:1", "b:1", "c:1"}) world_.machine(node).kill();
  world_.heal();
  world_.isolate(client_machine_->address());
  for (const Address node : {"a:1", "b:1", "c:1"}) start(world_.machine(node));
  const partition::ClockState marks = state_progress(200);
  EXPECT_EQ(marks.watermark, at(200));
  EXPECT_THAT(marks.missing_feeds({at(10), at(11)}), ElementsAre(partition::Holds::kWrites));
  EXPECT_THAT(marks.missing_feeds({at(199), at(200)}), ElementsAre(partition::Holds::kWrites));
  for (const partition::Snapshot& view : views()) EXPECT_THAT(view.header.unheard, testing::IsEmpty());
}

TEST_F(AWriterThatNobodyHears, IsNamedFromItsGoAheadOnceAPartitionHasLoggedThat) {
  leave_only_partitions();
  Client& on_a = world_.machine("a:1").emplace<Client>(*routers_["a:1"]);
  Request request = on_a.begin(table_, "");
  world_.run(request.ask_to_begin());
  const auto tell = [&] {
    Runtime& runtime = world_.machine("a:1").runtime();
    world_.run(partition::tell_a_partition(*routers_["a:1"], table_, request.unheard(), runtime.now() + 8s));
  };
  tell();
  world_.heal();
  world_.isolate("a:1");
  EXPECT_THAT(state_progress(200).missing_feeds({at(10), at(11)}), ElementsAre(partition::Holds::kWrites));
  EXPECT_THROW(tell(), Error);
}

TEST_F(AWriterThatNobodyHears, IsNotNamedIfItEndsAndSaysSo) {
  leave_only_partitions();
  Request request = client_->begin(table_, "");
  EXPECT_THAT(world_.run(request.write(batch_of(*table_, {{2, 100}}), 8s)), ElementsAre(kSaved));
  world_.run(request.finish({Progress::Kind::kUnchanged}));
  world_.heal();
  world_.run_for(2s);
  const partition::ClockState marks = state_progress(200);
  EXPECT_EQ(marks.watermark, at(200));
  EXPECT_THAT(marks.absences, testing::IsEmpty());
}

TEST_F(FeedTest, APartitionThatReachesTheClockSpeaksForAWriterThatDoesNot) {
  write({{1, 10}}, {Progress::Kind::kStated, at(10)});
  const Address leader = router_->leader(*table_, partition::kClock);
  Client& on_leader = world_.machine(leader).emplace<Client>(*routers_[leader]);
  partition::WriteRows request = request_for(batch_of(*table_, {{2, 100}}), false);
  request.unheard = {{.sender = 7, .senders_age = 2s}};
  EXPECT_EQ(refusal(request), "");
  world_.run(on_leader.begin(table_, "north").finish({Progress::Kind::kStated, at(200)}));
  EXPECT_EQ(clock().marks.watermark, at(10));
  world_.run_for(5s);
  EXPECT_THAT(clock().marks.missing_feeds({at(99), at(100)}), ElementsAre(partition::Holds::kWrites));
}

TEST_F(AClockOnOtherNodes, NoneWaitsLongIfItHasNoMajority) {
  Client& on_a = world_.machine("a:1").emplace<Client>(*routers_["a:1"]);
  for (const Address& node : table_->clock) world_.isolate(node);
  for (const Duration limit : {2s, 1s}) {
    Request request = on_a.begin(table_, "");
    EXPECT_THAT(world_.run(request.write(batch_of(*table_, {{2, limit / 1s}}), 8s), limit),
                ElementsAre(kSaved));
    world_.run_for(3s);
  }
}

TEST_F(AClockOnOtherNodes, NorDoSeveralAtOnce) {
  Client& on_a = world_.machine("a:1").emplace<Client>(*routers_["a:1"]);
  for (const Address& node : table_->clock) world_.isolate(node);
  const auto save = [&](size_t meter) -> Task<> {
    Request request = on_a.begin(table_, "");
    const Batch records = batch_of(*table_, {{static_cast<int64_t>(meter), 20}});
    EXPECT_THAT(co_await request.write(records, 8s), ElementsAre(kSaved));
  };
  world_.run(for_each_index(routers_["a:1"]->runtime(), 3, 3, save), 2s);
}

TEST_F(FeedTest, ALongRestIsNoOutage) {
  auto table = std::make_shared<partition::TableDef>(*table_);
  table->options.retention.reset();
  ++table->epoch;
  table_ = table;
  tell(table_->clock);
  write({{1, 10}});
  for (const Duration outage : {0min, 20min}) {
    world_.run_for(30min);
    for (const Address& node : table_->clock) world_.machine(node).kill();
    world_.run_for(outage);
    for (const Address& node : table_->clock) start(world_.machine(node));
    world_.run_for(5s);
    EXPECT_EQ(clock().is_time_confirmed(), outage == 0min);
  }
}

TEST_F(FeedTest, ATableWithoutViewsHasNoLateRecords) {
  write({{1, 500}}, {Progress::Kind::kStated, at(500)});
  EXPECT_EQ(clock().marks.watermark, at(500));
  EXPECT_THAT(write({{1, 10}}), ElementsAre(kSaved));
}

TEST_F(FeedTest, ARecordIsADuplicateAfterItsFlushAndAFailover) {
  for (int64_t second = 0; second < 100; second += 10) {
    EXPECT_THAT(write(all_meters(second), {Progress::Kind::kStated, at(second)}), Each(kSaved));
  }
  world_.run_for(10s);
  world_.machine("a:1").kill();
  for (int64_t second = 0; second < 100; second += 10)
    EXPECT_THAT(write(all_meters(second)), Each(kDuplicate));
  EXPECT_THAT(write({{1, 0, 9}, {1, 1}}), ElementsAre(kConflict, kSaved));
  EXPECT_EQ(stored(), 1'001);
}

TEST_F(FeedTest, SavedRecordsSurviveAPowerLossOnEveryNode) {
  EXPECT_THAT(write(all_meters(5)), Each(kSaved));
  for (const auto& [node, host] : hosts_) world_.machine(node).lose_power();
  for (const Address& node : table_->clock) start(world_.machine(node));
  EXPECT_EQ(stored(), 100);
}

TEST_F(FeedTest, WithoutAMajorityWritesAreRefusedAndProgressStays) {
  write(all_meters(5), {Progress::Kind::kStated, at(5)});
  world_.machine("b:1").kill();
  world_.machine("c:1").kill();
  EXPECT_THAT(write(all_meters(50), {Progress::Kind::kStated, at(50)}), Each(kUnacknowledged));
  start(world_.machine("b:1"));
  EXPECT_EQ(clock().marks.watermark, at(5));
  EXPECT_THAT(write(all_meters(50)), Each(testing::AnyOf(kSaved, kDuplicate)));
  EXPECT_EQ(stored(), 200);
}

TEST_F(FeedTest, TheSealReachesALeaderThatIsCutOffFromTheClocks) {
  write(all_meters(5));
  world_.cut("a:1", "b:1");
  world_.cut("b:1", "a:1");
  world_.run_for(5s);
  write({}, {Progress::Kind::kStated, at(50)});
  world_.run(partition::announce_views(*router_, 1, {1, "load", 10s}));
  world_.run_for(1s);
  EXPECT_THAT(clock().unavailable, testing::IsEmpty());
  EXPECT_THAT(write(all_meters(20)), Each(kLate));
}

TEST_F(FeedTest, ANodeWritesAroundAOneWayCutToALeader) {
  Client on_b(*routers_["b:1"]);
  write(all_meters(5));
  world_.cut("b:1", "a:1");
  Request request = on_b.begin(table_, "south");
  EXPECT_THAT(world_.run(request.write(batch_of(*table_, all_meters(50)), 4s)),
              Each(testing::AnyOf(kSaved, kDuplicate)));
  world_.run(request.finish({Progress::Kind::kStated, at(50)}));
  world_.run(partition::close_feed(*router_, 1, "north"));
  world_.run_for(1s);
  EXPECT_EQ(hosts_["b:1"]->clock(1)->reading().marks.watermark, at(50));
}

TEST_F(FeedTest, APauseOfTheProcessIsNoSilenceOfARequest) {
  const auto state_progress = [&] {
    Request request = client_->begin(table_, "north");
    world_.run(request.finish({Progress::Kind::kStated, at(100)}));
  };
  const Duration timeout = table_->options.feed_timeout.value();
  Request upload = client_->begin(table_, "north");
  world_.run(upload.write(batch_of(*table_, all_meters(0)), 4s));
  client_machine_->pause();
  world_.run_for(timeout + 10s);
  client_machine_->resume();
  world_.run_for(1s);
  EXPECT_THROW(state_progress(), Error);
  world_.run_for(timeout + 30s);
  EXPECT_NO_THROW(state_progress());
}

TEST_F(FeedTest, ARequestThatWasKeptWaitingDoesNotUndoALaterClose) {
  write(all_meters(0));
  const Instant arrived_at = router_->runtime().now();
  world_.run_for(2s);
  world_.run(partition::close_feed(*router_, 1, "north"));
  Request request = client_->begin(table_, "north", {.arrived_at = arrived_at});
  EXPECT_THAT(world_.run(request.write(batch_of(*table_, all_meters(0)), 4s)), Each(kDuplicate));
  world_.run(request.finish());
  EXPECT_FALSE(world_.run(partition::known_feeds(*router_, 1)).is_unclosed("north"));
  write(all_meters(1));
  EXPECT_EQ(world_.run(partition::known_feeds(*router_, 1)).feeds.at(0).state, "open");
}

TEST_F(FeedTest, ProgressWaitsForEarlierRequests) {
  Request earlier = client_->begin(table_, "north");
  EXPECT_THROW(write({{1, 200}}, {Progress::Kind::kStated, at(200)}), Error);
  EXPECT_EQ(clock().marks.watermark, std::nullopt);
  world_.run(earlier.finish({Progress::Kind::kUnchanged}));
  EXPECT_EQ(clock().marks.watermark, at(200));
}

TEST_F(FeedTest, ALiveFeedReportsOnceInAQuarterSecondOfEventTimeAndALoadWithEachRequest) {
  Timestamp time = at(0);
  const auto count_reports = [&](int requests, Duration step) {
    int reports = 0;
    for (int i = 0; i < requests; ++i, world_.run_for(20ms)) {
      Batch batch = batch_of(*table_, all_meters(0));
      ColumnBuilder times({TypeId::kTimestamp});
      time += step;
      while (times.size() < batch.rows) times.add(micros(time));
      batch.columns[1] = times.view();
      Request request = client_->begin(table_, "north");
      world_.run(request.write(batch, 4s));
      const Duration written = world_.elapsed();
      world_.run(request.finish());
      reports += world_.elapsed() > written ? 1 : 0;
    }
    return reports;
  };
  count_reports(60, 50ms);
  EXPECT_EQ(count_reports(54, 50ms), 10);
  world_.run_for(2s);
  EXPECT_GT(clock().event_time, time - 1500ms);
  EXPECT_EQ(count_reports(80, 1s), 80);
}

TEST_F(FeedTest, RecordsFromTheFutureMoveNoProgress) {
  const Timestamp before = at(100) - table_->options.lateness;
  for (const std::string feed : {"", "north"}) {
    const auto send = [&](const std::vector<Reading>& readings, Progress progress = {}) {
      Request request = client_->begin(table_, feed);
      world_.run(request.write(batch_of(*table_, readings), 4s));
      world_.run(request.finish(progress));
      world_.run_for(2s);
    };
    send(all_meters(100));
    send(all_meters(90'000));
    send(all_meters(90'000), {Progress::Kind::kUnchanged});
    for (int64_t meter = 0; meter < 5; ++meter) send({{meter, 90'000}});
    std::vector<Reading> mixed = all_meters(90'000);
    mixed[50].second = 100;
    send(mixed);
    EXPECT_EQ(clock().marks.watermark, before);
    EXPECT_EQ(clock().event_time, at(100));
  }
}

TEST_F(FeedTest, AFewWrongClocksDoNotMoveAFeedThatReplaysItsPast) {
  world_.run(partition::seal(*router_, 1, at(100)));
  std::vector<Reading> readings = all_meters(10);
  for (int64_t meter = 0; meter < 10; ++meter) readings[meter].second = 3'000;
  write(readings, {});
  EXPECT_EQ(clock().marks.watermark, at(100));
}

TEST_F(FeedTest, BadProgressFailsOnlyTheRequestThatStatedIt) {
  std::map<std::string, std::string> errors;
  const auto send = [&](std::string client, Progress progress) -> Task<> {
    Request request = client_->begin(table_, "");
    try {
      co_await request.finish(progress);
    } catch (const Error& error) {
      errors[client] = error.code();
    }
  };
  std::vector<Task<>> sends;
  sends.push_back(send("plain", {}));
  sends.push_back(send("ahead", {Progress::Kind::kStated, at(9'000)}));
  sends.push_back(send("right", {Progress::Kind::kStated, at(50)}));
  sends.push_back(send("another", {}));
  world_.run(when_all(router_->runtime(), std::move(sends)));
  EXPECT_THAT(errors, ElementsAre(testing::Pair("ahead", sqlstate::kInvalidParameter)));
  EXPECT_EQ(clock().marks.watermark, at(50));
}

TEST_F(FeedTest, RestatingMovesTheFirstLateRecordOfEachKey) {
  world_.run(partition::seal(*router_, 1, at(100)));
  EXPECT_THAT(write({{1, 10, 1}, {1, 10, 2}, {2, 20}, {3, 60}}), Each(kLate));
  world_.run(partition::restate(*router_, 1, {at(0), at(50)}));
  EXPECT_EQ(stored(), 2);
  EXPECT_THAT(aside_reasons(), UnorderedElementsAre("conflict", "late"));
  EXPECT_THAT(clock().marks.restatements.changes.after(0),
              ElementsAre(partition::Change{{at(10), at(10) + 1us}, at(100)},
                          partition::Change{{at(20), at(20) + 1us}, at(100)}));

  EXPECT_THAT(write({{1, 10, 1}, {4, 30}}), ElementsAre(kDuplicate, kLate));
  EXPECT_THAT(aside_reasons(), UnorderedElementsAre("conflict", "late", "late"));
}

// A restatement whose leader cannot read the rows that were set aside.
class FailedRestatement : public FeedTest, public testing::WithParamInterface<bool> {};

TEST_P(FailedRestatement, GoesOnByItselfAndTakesNoRecordThatWasLateAfterItsCall) {
  world_.run(partition::seal(*router_, 1, at(100)));
  ASSERT_THAT(write(all_meters(10)), Each(kLate));
  world_.run_for(5min);  // They are flushed.
  for (const Address& node : table_->clock) world_.machine(node).disk_faults.read_failure_chance = 1;
  EXPECT_THROW(world_.run(partition::restate(*router_, 1, {at(0), at(50)})), Error);
  ASSERT_THAT(write(all_meters(20)), Each(kLate));

  for (const Address& node : table_->clock) world_.machine(node).disk_faults.read_failure_chance = 0;
  if (const bool leaders_change = GetParam(); leaders_change) {
    for (const Address& node : table_->clock) start(world_.machine(node));
  }
  world_.run_for(1min);
  EXPECT_EQ(stored({at(10), at(11)}), 100);
  EXPECT_EQ(stored({at(20), at(21)}), 0);
  EXPECT_THAT(aside_reasons(), testing::SizeIs(100));
}

INSTANTIATE_TEST_SUITE_P(WithAndWithoutNewLeaders, FailedRestatement, testing::Bool());

class StalledLeader : public FeedTest {
 protected:
  // Deletes a record of the partition that a:1 leads, once `fault` has struck the other two nodes.
  EditOutcome edit_after(const std::function<void(sim::DiskFaults&, uint64_t used_bytes)>& fault) {
    EXPECT_THAT(write(all_meters(10)), Each(kSaved));
    const Batch all = batch_of(*table_, all_meters(10));
    const std::vector<partition::PartitionId> partitions = partitions_of(*table_, all, false);
    const size_t row = std::ranges::find(partitions, 0) - partitions.begin();
    for (const Address node : {"b:1", "c:1"})
      fault(world_.machine(node).disk_faults, world_.machine(node).volume().used_bytes());
    world_.run_for(1s);
    const Instant began = router_->runtime().now();
    const Edited edited = world_.run(edit(*router_, table_, {all.slice(row, row + 1)}, began + 8s));
    EXPECT_LT(router_->runtime().now() - began, 9s);
    return edited.outcomes.front();
  }
};

TEST_F(StalledLeader, RefusesAnEditInTimeWhileItsFollowersDisksAreFull) {
  EXPECT_EQ(
      edit_after([](sim::DiskFaults& disk, uint64_t used) { disk.capacity_bytes = used + (100 << 20); }),
      EditOutcome::kNotApplied);
}

TEST_F(StalledLeader, AnswersAnEditInTimeWhileItsFollowersDisksHang) {
  EXPECT_EQ(edit_after([](sim::DiskFaults& disk, uint64_t /*used*/) { disk.latency = 1h; }),
            EditOutcome::kUnknown);
}

TEST_F(FeedTest, ALeaderRefusesFramesThatWouldBreakIdentity) {
  const partition::WriteRows right = request_for(batch_of(*table_, {{1, 10}}), false);
  partition::WriteRows wrong = right;
  wrong.partitions[0] ^= 1;
  EXPECT_EQ(refusal(wrong), sqlstate::kProtocolViolation);
  wrong = right;
  wrong.frames = right.frames.slice(0, right.frames.size() - 1);
  EXPECT_EQ(refusal(wrong), sqlstate::kDamaged);
  Batch without_key = batch_of(*table_, {{1, 10}});
  without_key.columns[0] = Column::all_null(without_key.columns[0].type, 1);
  EXPECT_EQ(refusal(request_for(without_key, false)), "23502");
  EXPECT_EQ(refusal(right), "");
}

TEST_F(FeedTest, AValueThatItsTypeDoesNotHaveIsTakenOnlyFromARestore) {
  world_.machine("b:1").emplace<Relay>(*routers_["b:1"]);
  Batch rows = batch_of(*table_, {{1, 10}});
  ColumnBuilder time({TypeId::kTimestamp});
  time.add(INT64_MIN);
  rows.columns[1] = time.view();
  EXPECT_EQ(refusal(request_for(rows, false)), "22P03");
  const auto relayed = world_.run(router_->rpc().call("b:1", RelayRows{1, "north", rows}, 4s));
  EXPECT_TRUE(!relayed && relayed.error().is("22P03"));

  ColumnBuilder text({TypeId::kText});
  text.add_string("\xff");
  partition::WriteRows request = request_for({{text.view()}, 1}, true);
  EXPECT_EQ(refusal(request), "22021");
  EXPECT_THAT(aside_reasons(), ElementsAre());
  request.is_restored = true;
  request.feeds = {{"north"}};
  EXPECT_EQ(request.permission().right, Right::kAdmin);
  EXPECT_EQ(refusal(request), "");
  EXPECT_THAT(aside_reasons(), ElementsAre("invalid"));
}

TEST_F(FeedTest, ALeaderRefusesAFeedNameThatNoClientWouldSend) {
  for (const std::string& name : {std::string(201, 'x'), std::string("\xff")}) {
    partition::WriteRows request = request_for(batch_of(*table_, {{1, 10}}), false);
    request.feeds = {{name}};
    EXPECT_EQ(refusal(request), sqlstate::kInvalidParameter);
  }
}

// Each row takes five bits in the request, and far more once it is set aside.
TEST_F(FeedTest, ALeaderRefusesMoreRowsThanItCouldSetAsideInOneEntry) {
  ColumnBuilder texts({TypeId::kText});
  for (char letter = 'a'; letter <= 'z'; ++letter) texts.add_string({&letter, 1});
  const Batch letters{{texts.view()}, texts.size()};
  const auto partitions = partitions_of(*table_, letters, true);
  Rows rows;
  for (uint32_t row = 0; rows.size() < 5'000'000; row = (row + 1) % letters.rows) {
    if (partitions[row] == 0) rows.push_back(row);
  }
  EXPECT_THAT(write({{1, 10}}), Each(kSaved));
  const partition::WriteRows request = request_for(letters.take(rows), true);
  const auto reply = world_.run(router_->rpc().call("a:1", request, 30s));
  EXPECT_TRUE(!reply && reply.error().is(sqlstate::kLimitExceeded));
}

TEST_F(FeedTest, ARelayGivesEachFeedItsOwnOutcomes) {
  world_.machine("b:1").emplace<Relay>(*routers_["b:1"]);
  world_.run(partition::seal(*router_, 1, at(100)));
  const auto relay = [&](std::string feed, std::vector<Reading> readings,
                         std::vector<Outcome> expected) -> Task<> {
    const RelayRows request{1, std::move(feed), batch_of(*table_, readings)};
    EXPECT_EQ(or_throw(co_await router_->rpc().call("b:1", request, 4s)).outcomes, expected);
  };
  std::vector<Task<>> calls;
  calls.push_back(relay("north", {{1, 200}}, {kSaved}));
  calls.push_back(relay("south", {{2, 200}, {3, 10}, {2, 200, 1}}, {kSaved, kLate, kConflict}));
  calls.push_back(relay("east", {}, {}));
  calls.push_back(relay("west", {{4, 10}, {2, 200}}, {kLate, kDuplicate}));
  world_.run(when_all(router_->runtime(), std::move(calls)));
  EXPECT_EQ(stored(), 2);
  EXPECT_THAT(aside_feeds(), UnorderedElementsAre("south", "south", "west"));
}

TEST_F(FeedTest, ARelayPassesOnHowEachLoadReadsItsFields) {
  partition::TableDef table = *table_;
  table.schema.push_back({"extra", {TypeId::kJsonb}});
  table.options.open_column = 3;
  ++table.version;
  table_ = std::make_shared<partition::TableDef>(table);
  for (const auto& [node, host] : hosts_) host->update(table_);
  world_.machine("b:1").emplace<Relay>(*routers_["b:1"]);
  world_.run(partition::seal(*router_, 1, at(100)));
  const auto relay = [&](int64_t meter, format::EpochUnit epoch, int64_t seen) -> Task<> {
    BatchBuilder rows(types_of(table.schema));
    for (const auto [column, value] : {std::pair(0, meter), {1, micros(at(10))}, {2, 0}})
      rows[column].add(value);
    rows[3].add_string(fmt::format(R"({{"seen": {}}})", seen));
    const RelayRows request{
        1, "north", rows.view(), {}, format::FieldReading{.values = {.epoch = epoch}}.pack()};
    EXPECT_THAT(or_throw(co_await router_->rpc().call("b:1", request, 4s)).outcomes, ElementsAre(kLate));
  };
  std::vector<Task<>> calls;
  calls.push_back(relay(1, format::EpochUnit::kSeconds, 2'000'000'000));
  calls.push_back(relay(2, format::EpochUnit::kMillis, 1'900'000'000'000));
  world_.run(when_all(router_->runtime(), std::move(calls)));

  table.schema.push_back({"seen", {TypeId::kTimestamp}});
  std::map<int64_t, int64_t> seen;
  for (const partition::Snapshot& view : views()) {
    const partition::LateRecords late = read_late_records(*table_, view, {}, kBeginningOfTime, 1 << 20);
    const Batch moved = with_fields_moved(table, late.records, late.matchings);
    for (size_t row = 0; row < moved.rows; ++row)
      seen[moved.columns[0].as<int64_t>()[row]] = moved.columns[4].as<int64_t>()[row];
  }
  EXPECT_THAT(seen, ElementsAre(std::pair(1, 2'000'000'000'000'000), std::pair(2, 1'900'000'000'000'000)));
}

}  // namespace
}  // namespace millrace::feed
