#include "audit/log.h"

#include <gtest/gtest.h>

#include <numeric>

#include "audit/attempt.h"
#include "audit/listing.h"
#include "column/builder.h"
#include "sim_runtime/world.h"

namespace millrace::audit {
namespace {

constexpr size_t kObject = 6;
constexpr size_t kOutcome = 8;
constexpr size_t kCount = 10;
constexpr Duration kScrubEvery = 3h;

class FixedCatalog final : public catalog::Service {
 public:
  explicit FixedCatalog(Runtime& runtime) : changes_(runtime) {}

  std::shared_ptr<const catalog::State> state() const override { return state_; }
  Signal& changes() override { return changes_; }
  Task<Result<>> sync() override { co_return {}; }
  Task<Result<>> change(catalog::Change /*change*/) override { co_return {}; }

 private:
  std::shared_ptr<const catalog::State> state_ = std::make_shared<catalog::State>(catalog::State{
      .cluster = 1, .nodes = {{"n0:1"}, {"n1:1"}, {"n2:1"}, {"n3:1"}}, .keepers = {"n0:1", "n1:1", "n2:1"}});
  Signal changes_;
};

struct Process {
  Process(Runtime& runtime, RunOnDisk run_on_disk, uint64_t section_bytes)
      : rpc(runtime),
        catalog(runtime),
        log(rpc, catalog, std::move(run_on_disk), {section_bytes, kScrubEvery}) {}

  Rpc rpc;
  FixedCatalog catalog;
  Log log;
};

Task<> nothing() { co_return; }

class AuditLogTest : public testing::Test {
 protected:
  static constexpr size_t kNodes = 4;

  AuditLogTest() {
    for (size_t i = 0; i < kNodes; ++i) machines[i] = &world.add_node(fmt::format("n{}:1", i));
    for (size_t i = 0; i < kNodes; ++i) start(i);
  }

  void start(size_t node) {
    machines[node]->start();
    Runtime& runtime = machines[node]->runtime();
    nodes[node] = &machines[node]->emplace<Process>(
        runtime, std::bind_front(&AuditLogTest::run_on_disk, this, std::ref(runtime)), kRoom);
  }

  Task<> run_on_disk(Runtime& runtime, std::function<void()> job) const {
    while (world.elapsed() < stalled_until) co_await sleep(runtime, 100ms);
    co_await offload(runtime, Priority::kLog, std::move(job));
  }

  void change(size_t node, const std::string& table) {
    world.run(audited(&nodes[node]->log, {"ann"}, {{"DROP TABLE", table}}, nothing()));
  }

  // Oldest first.
  Batch rows() {
    const auto next = list_rows(nodes[0]->rpc, nodes[0]->catalog, "ann");
    BatchBuilder all(types_of(columns()));
    while (const std::optional<Batch> some = world.run(next())) {
      all.append(*some);
      most_at_once = std::max<size_t>(most_at_once, some->rows);
    }
    const Batch found = all.view();
    std::vector<uint32_t> order(found.rows);
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {},
                      [&](uint32_t row) { return std::pair(found.columns[0].as<int64_t>()[row], row); });
    BatchBuilder sorted(types_of(columns()));
    sorted.append(found, order);
    return sorted.view();
  }

  size_t successes() {
    const Batch all = rows();
    return std::ranges::count_if(std::views::iota(size_t{0}, all.rows),
                                 [&](size_t row) { return all.columns[kOutcome].string(row) == "ok"; });
  }

  uint64_t bytes_on(size_t node) {
    Disk& disk = machines[node]->runtime().disk();
    uint64_t bytes = 0;
    for (const std::string& name : disk.list("audit"))
      bytes += disk.open("audit/" + name, OpenMode::kRead)->size();
    return bytes;
  }

  static constexpr uint64_t kRoom = 512 << 10;
  Duration stalled_until{};
  size_t most_at_once = 0;
  sim::World world;
  std::array<sim::Machine*, kNodes> machines{};
  std::array<Process*, kNodes> nodes{};
};

TEST_F(AuditLogTest, AnAcknowledgedRowOutlastsAPowerCutThatTakesADisk) {
  // Each round makes a segment, and a section has room for 128.
  for (size_t round = 1; round <= 128; ++round) {
    change(round % kNodes, fmt::format("t{}", round));
    for (sim::Machine* machine : machines) machine->lose_power();
    sim::Machine& victim = *machines[round / kNodes % kNodes];
    if (round % 3 == 0) {
      victim.flip_bit("audit");
    } else {
      victim.wipe_disk();
    }
    for (size_t i = 0; i < kNodes; ++i) start(i);
    world.run_for(10s);
    ASSERT_EQ(successes(), round);
  }
}

TEST_F(AuditLogTest, AnotherNodeStandsInForKeepersThatAreDown) {
  machines[1]->lose_power();
  machines[2]->lose_power();
  change(0, "t");
  machines[0]->lose_power();
  machines[0]->wipe_disk();
  start(0);
  EXPECT_EQ(successes(), 1);
}

TEST_F(AuditLogTest, AChangeIsRefusedWithoutDisksAndItsRowIsSavedLater) {
  for (sim::Machine* machine : machines) machine->disk_faults.unwritable_prefix = "audit";
  EXPECT_THROW(change(3, "t"), Error);
  EXPECT_LT(world.elapsed(), 9s);
  EXPECT_EQ(bytes_on(0), 0);
  for (sim::Machine* machine : machines) machine->disk_faults = {};
  world.run_for(10s);
  machines[3]->wipe_disk();
  ASSERT_EQ(rows().rows, 1);
  EXPECT_EQ(rows().columns[kOutcome].string(0), "failed");
}

TEST_F(AuditLogTest, OneHangingDiskDelaysNoChange) {
  machines[0]->disk_faults.latency = 1h;
  world.run_for(20s);
  const Duration began = world.elapsed();
  for (size_t i = 0; i < 100; ++i) change(i % kNodes, "t");
  EXPECT_LT(world.elapsed() - began, 2s);
  EXPECT_EQ(successes(), 100);
}

TEST_F(AuditLogTest, AFloodFromManyAddressesIsCountedInFewRows) {
  constexpr int64_t kTries = 100'000;
  for (int64_t i = 0; i < kTries; ++i) {
    nodes[1]->log.note_failed_login({fmt::format("user{}", i), fmt::format("host{}", i)},
                                    Error(sqlstate::kWrongPassword, "no"));
    world.run_for(30ms);
  }
  world.run_for(Log::kFoldTime);
  machines[1]->wipe_disk();
  const Batch all = rows();
  ASSERT_EQ(all.rows, Log::kFoldsMax + 1);
  EXPECT_EQ(all.columns[kCount].as<int64_t>()[Log::kFoldsMax], kTries - Log::kFoldsMax);
  EXPECT_LT(bytes_on(0), 100'000);
}

TEST_F(AuditLogTest, EditsPushOutOnlyOlderEdits) {
  change(0, "first");
  for (int i = 0; i < 20'000; ++i) {
    Attempt(nodes[i % kNodes]->log, {"ann"}, {"UPDATE", std::to_string(i)}, true).succeed();
    world.run_for(200us);
  }
  world.run_for(1s);
  for (size_t i = 0; i < kNodes; ++i) EXPECT_LE(bytes_on(i), kRoom + 4096);
  const Batch all = rows();
  EXPECT_EQ(all.columns[kObject].string(0), "first");
  EXPECT_NE(all.columns[kObject].string(1), "0");
  EXPECT_EQ(all.columns[kObject].string(all.rows - 1), "19999");
  EXPECT_LT(most_at_once, all.rows / 2);
}

TEST_F(AuditLogTest, AUserPushesOutOnlyTheirOwnRows) {
  change(0, "first");
  for (int i = 0; i < 20'000; ++i) {
    Attempt(nodes[i % kNodes]->log, {"bob"}, {"DROP VIEW", std::to_string(i)}).succeed();
    world.run_for(200us);
  }
  world.run_for(1s);
  for (sim::Machine* machine : machines) machine->lose_power();
  for (size_t i = 0; i < kNodes; ++i) start(i);
  for (size_t i = 0; i < kNodes; ++i) EXPECT_LE(bytes_on(i), kRoom + 4096);
  EXPECT_EQ(rows().columns[kObject].string(0), "first");
}

TEST_F(AuditLogTest, AChangeWaitsForDisksThatStall) {
  change(0, "first");
  world.run_for(1s);
  const auto stall = [this]() -> Task<> {
    stalled_until = world.elapsed() + 40s;
    co_return;
  };
  world.run(audited(&nodes[0]->log, {"ann"}, {{"DROP TABLE", "second"}}, stall()));
  for (sim::Machine* machine : machines) machine->lose_power();
  machines[0]->wipe_disk();
  stalled_until = {};
  for (size_t i = 0; i < kNodes; ++i) start(i);
  EXPECT_EQ(successes(), 2);
}

TEST_F(AuditLogTest, AnIdleLogSendsNothing) {
  change(0, "t");
  world.run_for(1min);
  const uint64_t sent = world.messages_sent();
  world.run_for(2h);
  EXPECT_EQ(world.messages_sent(), sent);
}

TEST(AuditSegmentTest, AnyCutOrFlippedBitLeavesJustTheEventsBeforeIt) {
  std::string segment;
  for (uint64_t id = 1; id <= 3; ++id) append_event(segment, {.id = id, .node = "n"}, timestamp(1));
  for (size_t at = 0; at < segment.size(); ++at) {
    const size_t whole = at / (segment.size() / 3);
    EXPECT_EQ(events_of(Bytes::copy_of(segment.substr(0, at))).size(), whole);
    for (int bit = 0; bit < 8; ++bit) {
      std::string damaged = segment;
      damaged[at] = static_cast<char>(damaged[at] ^ (1 << bit));
      EXPECT_EQ(events_of(Bytes::copy_of(damaged)).size(), whole);
    }
  }
}

TEST_F(AuditLogTest, AnAnnouncedRowIsUnknownUntilItCountsASuccess) {
  Log& log = nodes[0]->log;
  const Instant closes = log.announce(Section::kEdits, {"ann"}, {"CORRECT", "t"});
  EXPECT_EQ(rows().columns[kOutcome].string(0), "unknown");
  for (int i = 0; i < 3; ++i) log.fold(Section::kEdits, {"ann"}, {"CORRECT", "t"}, Outcome::kOk, "");
  EXPECT_EQ(log.announce(Section::kEdits, {"ann"}, {"CORRECT", "t"}), closes);
  const Batch counted = rows();
  ASSERT_EQ(counted.rows, 1);
  EXPECT_EQ(counted.columns[kOutcome].string(0), "ok");
  EXPECT_EQ(counted.columns[kCount].as<int64_t>()[0], 3);
}

TEST_F(AuditLogTest, FullDisksRefuseAUsersChangeBeforeAnAdministrators) {
  change(0, "before");
  world.run_for(1s);
  for (sim::Machine* machine : machines) machine->disk_faults.capacity_bytes = machine->volume().used_bytes();
  // Each user's segment takes a spare file.
  size_t users = 0;
  for (; users < 100; ++users) {
    Attempt edit(nodes[0]->log, {std::to_string(users)}, {"UPDATE"}, true);
    try {
      world.run(Attempt::begin_all({&edit}));
    } catch (const Error&) {
      break;
    }
  }
  EXPECT_EQ(users, 24);
  change(0, "ann's segment is moved");
  for (sim::Machine* machine : machines) machine->lose_power();
  for (size_t node = 0; node < kNodes; ++node) start(node);
  EXPECT_EQ(rows().rows, 2 + users);
}

}  // namespace
}  // namespace millrace::audit
