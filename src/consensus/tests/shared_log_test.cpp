#include "consensus/log/shared_log.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::consensus {
namespace {

constexpr GroupId kFirst{1, 0};
constexpr GroupId kSecond{1, 1};

class SharedLogTest : public testing::Test {
 protected:
  SharedLogTest() {
    restart();
    for (const GroupId id : {kFirst, kSecond}) log->group(id).set_term(1);
    first_lineage = log->lineage();
    sync();
  }

  void restart() {
    machine.start();
    log = &machine.emplace<SharedLog>(machine.runtime(), 16 << 10, [](GroupId) {});
  }

  void sync() {
    for (const GroupId id : {kFirst, kSecond}) log->note_change(id, log->group(id));
    log->write();
    world.run_for(100ms);
  }

  void append(GroupId id, std::string_view data, Term term = 1) {
    log->group(id).append({term, Entry::Kind::kCommand, Bytes::copy_of(data)});
  }

  std::string read(GroupId id) {
    const GroupLog& group = log->group(id);
    std::string all;
    for (const Entry& entry :
         world.run(log->load(id, group.base().last.index + 1, group.last_index())).entries) {
      all += entry.data.view();
    }
    return all;
  }

  void damage(std::string_view text) {
    for (const auto& [path, inode] : machine.volume().files()) {
      if (const size_t at = inode->bytes().find(text); at != std::string::npos) inode->flip_bit(at * 8);
    }
  }

  Lineage lineage(GroupId id) { return log->lineage() + log->group(id).ballot().lapse; }

  sim::World world;
  sim::Machine& machine = world.add_node("a:1");
  SharedLog* log = nullptr;
  Lineage first_lineage = kNoLineage;
};

TEST_F(SharedLogTest, ALaterEntryVoidsThoseFromItsIndexOn) {
  for (const char* data : {"a", "b", "c"}) append(kFirst, data);
  sync();
  log->group(kFirst).truncate_from(2);
  append(kFirst, "x");
  sync();
  restart();
  EXPECT_EQ(read(kFirst), "ax");
  EXPECT_EQ(lineage(kFirst), first_lineage);
}

TEST_F(SharedLogTest, MoreThanOneFrameHoldsIsWrittenInSeveral) {
  const std::string large(5 << 20, 'x');
  for (int i = 0; i < 3; ++i) append(kFirst, large);
  append(kSecond, "small");
  sync();
  restart();
  EXPECT_EQ(read(kFirst).size(), 3 * large.size());
  EXPECT_EQ(read(kSecond), "small");
}

TEST_F(SharedLogTest, ATornWriteIsNotDamage) {
  append(kFirst, "kept");
  sync();
  const Bytes witness = *machine.runtime().disk().read_witness();
  append(kFirst, "torn");
  sync();
  machine.runtime().disk().write_witness(witness.view());
  damage("torn");
  for (int starts = 0; starts < 2; ++starts) {
    restart();
    EXPECT_EQ(read(kFirst), "kept");
    EXPECT_EQ(lineage(kFirst), first_lineage);
  }
}

// Whether the witness is still there after it. A new container has none, but the same page cache.
class FailedSyncTest : public SharedLogTest, public testing::WithParamInterface<bool> {};

INSTANTIATE_TEST_SUITE_P(KeepsWitness, FailedSyncTest, testing::Bool());

TEST_P(FailedSyncTest, ItsFrameIsDurableOnceARestartHasTakenIt) {
  const Bytes witness = *machine.runtime().disk().read_witness();
  append(kFirst, "cached");
  sync();
  machine.runtime().disk().write_witness(witness.view());
  if (!GetParam()) machine.witness().reset();
  sim::Inode& segment = *machine.volume().files().rbegin()->second;
  const uint64_t offset = segment.bytes().size() - kDirectAlignment;
  const std::string frame = segment.bytes().substr(offset);
  segment.cut_short(offset);
  segment.write(offset, frame);
  segment.fail_sync();

  restart();
  ASSERT_EQ(read(kFirst), "cached");
  machine.lose_power();
  restart();
  EXPECT_EQ(read(kFirst), "cached");
}

TEST_F(SharedLogTest, DamageCostsOnlyTheEntriesThatDependOnItAndIsReportedOnce) {
  for (const auto& [id, data] :
       {std::pair{kFirst, "one"}, {kFirst, "two"}, {kSecond, "other"}, {kFirst, "three"}}) {
    append(id, data);
    sync();
  }
  damage("two");
  restart();
  EXPECT_EQ(machine.runtime().metrics()["log_damaged_total"], 1);
  EXPECT_EQ(read(kFirst), "one");
  EXPECT_EQ(read(kSecond), "other");
  EXPECT_NE(lineage(kSecond), first_lineage);
  restart();
  EXPECT_EQ(machine.runtime().metrics()["log_damaged_total"], 0);
}

TEST_F(SharedLogTest, ReleasingASegmentMovesWhatIsLiveAndReusesTheFile) {
  append(kSecond, "idle");
  for (int round = 0; round < 40; ++round) {
    append(kFirst, "busy");
    sync();
    GroupLog& busy = log->group(kFirst);
    busy.commit_through(busy.last_index());
    busy.compact_through(busy.last_index() - 1);
    if (log->oldest_segment() != nullptr) EXPECT_FALSE(world.run(log->release_oldest_segment()));
  }
  EXPECT_LE(machine.volume().list(kLogDirectory).size(), 3);
  restart();
  EXPECT_EQ(log->group(kFirst).last_index(), 40);
  EXPECT_EQ(read(kSecond), "idle");
  EXPECT_EQ(lineage(kSecond), first_lineage);
}

TEST_F(SharedLogTest, AClearedGroupKeepsItsBallotAndLineage) {
  append(kFirst, "gone");
  log->group(kFirst).set_vote("b:1");
  log->group(kFirst).raise_floor({1, 1});
  sync();
  log->clear(kFirst);
  sync();
  restart();
  const GroupLog& cleared = log->group(kFirst);
  EXPECT_EQ(cleared.last_index(), 0);
  EXPECT_EQ(std::tie(cleared.ballot().term, cleared.ballot().vote, cleared.ballot().floor),
            std::tuple(1, "b:1", EntryId{1, 1}));
  EXPECT_EQ(lineage(kFirst), first_lineage);
}

TEST_F(SharedLogTest, AForgottenGroupComesBackUnderAnotherLineageButALaterTableDoesNot) {
  log->forget(kFirst);
  world.run_for(100ms);
  for (int starts = 0; starts < 2; ++starts) restart();
  EXPECT_NE(lineage(kFirst), first_lineage);
  EXPECT_EQ(lineage(kSecond), first_lineage);
  EXPECT_EQ(lineage({2, 0}), first_lineage);
}

TEST_F(SharedLogTest, ANewerFormatIsRefused) {
  const auto& inode = machine.volume().files().begin()->second;
  auto header = Reader(Bytes::copy_of(inode->bytes())).get<FrameHeader>();
  ++header.version;
  header.checksum = checksum(to_bytes(header).view().substr(sizeof header.checksum));
  inode->write(0, to_bytes(header).view());
  try {
    restart();
    ADD_FAILURE() << "it was opened";
  } catch (const Error& error) {
    EXPECT_EQ(error.message(), fmt::format("the log has format {}, and this release reads up to {}",
                                           newest_layout() + 1, newest_layout()));
  }
}

}  // namespace
}  // namespace millrace::consensus
