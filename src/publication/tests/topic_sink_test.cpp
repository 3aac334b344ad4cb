#include "publication/topic_sink.h"

#include <gtest/gtest.h>

#include "sim_runtime/world.h"

namespace millrace::publication {
namespace {

constexpr int64_t kWindows = 100;
constexpr int64_t kRows = 200;

// It has all rows of the windows that end at 1 to kWindows microseconds.
struct FullTopic : Topic, TopicReader, Sink::Observer {
  Task<> fence() override { co_return; }
  Task<> write(std::vector<MessageRun> /*runs*/) override { co_return; }
  Task<> commit() override { co_return; }
  Task<std::unique_ptr<TopicReader>> open_reader() override { co_return std::make_unique<FullTopic>(); }
  Task<std::optional<CleanupPolicy>> cleanup_policy() override { co_return CleanupPolicy{"compact", 24h}; }
  Task<std::vector<Offsets>> offsets() override { co_return std::vector{Offsets{0, kWindows * kRows}}; }
  Task<Fetched> read(int32_t /*partition*/, Offsets offsets) override {
    Fetched fetched{.next = offsets.first};
    for (; fetched.next < std::min(offsets.end, offsets.first + 100); ++fetched.next) {
      fetched.messages.push_back(
          {{std::to_string(fetched.next), "row"}, fmt::format("p {0} {0}", 1 + fetched.next / kRows)});
    }
    co_return fetched;
  }
  void note_answer(uint64_t /*rows*/) override {}
  void note_error(const Error& error) override { ADD_FAILURE() << error.message(); }
};

TEST(TopicSink, ALongRestatementReadsTheTopicOnlyAFewTimes) {
  sim::World world(1);
  sim::Machine& machine = world.add_node("n:1");
  machine.start();
  Runtime& runtime = machine.runtime();
  const Room room{100, std::make_shared<SpillSpace>(runtime.disk(), runtime.metrics())};
  FullTopic observer;
  TopicMark mark;
  bool has_message = false;
  TopicSink sink(runtime, std::make_unique<FullTopic>(), {"p", "t", Mode::kUpsert, true, false, room},
                 {mark, has_message}, observer);
  world.run(sink.open(timestamp(kWindows)));
  for (int64_t end = 1; end <= kWindows; ++end) {
    const TimeRange ends{timestamp(end), timestamp(end + 1)};
    ASSERT_EQ(world.run(sink.clear(ends, {})), std::set{timestamp(end)});
  }
  EXPECT_LT(runtime.metrics()["publication_read_back_messages_total"], 4 * kWindows * kRows);
}

// The window that ends at 1 microsecond has had a row and its tombstone. Compaction removes both once the row
// has been read.
struct CompactingTopic final : FullTopic {
  Task<std::unique_ptr<TopicReader>> open_reader() override { co_return std::make_unique<CompactingTopic>(); }
  Task<std::optional<CleanupPolicy>> cleanup_policy() override { co_return CleanupPolicy{"compact", 0s}; }
  Task<std::vector<Offsets>> offsets() override { co_return std::vector{Offsets{0, 2}}; }
  Task<Fetched> read(int32_t /*partition*/, Offsets offsets) override {
    Fetched fetched{.next = offsets.first + 1};
    if (offsets.first == 0 && !std::exchange(is_compacted, true))
      fetched.messages.push_back({{"key", "row"}, "p 1 1"});
    co_return fetched;
  }

  bool is_compacted = false;
};

TEST(TopicSink, DoesNotBelieveInARowWhoseTombstoneWasCompactedDuringTheReading) {
  sim::World world(1);
  sim::Machine& machine = world.add_node("n:1");
  machine.start();
  Runtime& runtime = machine.runtime();
  const Room room{1 << 20, std::make_shared<SpillSpace>(runtime.disk(), runtime.metrics())};
  FullTopic observer;
  TopicMark mark;
  bool has_message = false;
  TopicSink sink(runtime, std::make_unique<CompactingTopic>(), {"p", "t", Mode::kUpsert, true, false, room},
                 {mark, has_message}, observer);
  world.run(sink.open(timestamp(0)));
  // These are the windows whose rows would be given tombstones.
  EXPECT_EQ(world.run(sink.clear({timestamp(1), timestamp(2)}, {})), std::set<Timestamp>());
  EXPECT_EQ(runtime.metrics()["publication_read_back_messages_total"], 1);
}

// Its offsets are those of messages that no reader gets.
struct BlankTopic final : FullTopic {
  Task<std::unique_ptr<TopicReader>> open_reader() override { co_return std::make_unique<BlankTopic>(); }
  Task<Fetched> read(int32_t /*partition*/, Offsets offsets) override {
    co_return Fetched{.next = offsets.end};
  }
};

TEST(TopicSink, TakesATopicWithoutItsMessagesForAnotherOnlyIfOneMustBeThere) {
  using Offsets = std::vector<TopicReader::Offsets>;
  sim::World world(1);
  sim::Machine& machine = world.add_node("n:1");
  machine.start();
  Runtime& runtime = machine.runtime();
  const Room room{1 << 20, std::make_shared<SpillSpace>(runtime.disk(), runtime.metrics())};
  FullTopic observer;
  for (bool has_message : {false, true}) {
    // A change of a window that the cursor has passed. The mark is the same whether or not it was committed.
    TopicMark mark = TopicMark::of_unused("t", true, Offsets{{0, 0}});
    mark.note_written(Offsets{{0, 1}}, timestamp(10), timestamp(10));
    TopicSink sink(runtime, std::make_unique<BlankTopic>(), {"p", "t", Mode::kAppend, true, false, room},
                   {mark, has_message}, observer);
    world.run(sink.open(timestamp(10)));
    EXPECT_EQ(mark.lost_through, has_message ? timestamp(10) : kBeginningOfTime);
  }
}

TEST(TopicMark, KnowsANewTopicThatHasOutgrownTheOld) {
  using Offsets = std::vector<TopicReader::Offsets>;
  TopicMark mark = TopicMark::of_unused("t", false, Offsets{{0, 0}, {0, 0}});
  mark.note_written(Offsets{{0, 2}, {0, 1}}, timestamp(10), kBeginningOfTime);
  EXPECT_FALSE(mark.is_made_anew(Offsets{{0, 8}, {0, 7}}, 10));
  EXPECT_TRUE(mark.is_made_anew(Offsets{{0, 5}, {0, 5}}, 10));
}

TEST(TopicMark, DoubtsAWindowOnlyIfItsOwnMessagesAreCut) {
  using Offsets = std::vector<TopicReader::Offsets>;
  TopicMark mark = TopicMark::of_unused("t", false, Offsets{{0, 0}, {0, 0}});
  mark.note_written(Offsets{{0, 2}, {0, 1}}, timestamp(10), kBeginningOfTime);
  mark.note_written(Offsets{{3, 4}, {2, 2}}, timestamp(20), timestamp(10));
  EXPECT_FALSE(mark.is_cut_after(timestamp(10), Offsets{{3, 5}, {2, 2}}));
  EXPECT_TRUE(mark.is_cut_after(timestamp(10), Offsets{{4, 5}, {2, 2}}));
  EXPECT_FALSE(mark.is_cut_after(timestamp(20), Offsets{{5, 5}, {2, 2}}));
}

TEST(TopicMark, RemembersWhereAPartitionsLongPausesLie) {
  using Offsets = std::vector<TopicReader::Offsets>;
  TopicMark mark = TopicMark::of_unused("t", false, Offsets{{0, 0}});
  // Each transaction is a message and a marker. The fiftieth is the last before the pause.
  for (int64_t i = 1; i <= 100; ++i)
    mark.note_written(Offsets{{0, 2 * i - 1}}, timestamp(i <= 50 ? i : 1000 + i), kBeginningOfTime);
  const TopicMark::Partition& partition = mark.partitions[0];
  EXPECT_EQ(partition.last_end_before(100), timestamp(50));
  EXPECT_GE(partition.last_end_before(101), timestamp(1051));
  for (int64_t i = 1; i <= 50; ++i) EXPECT_GE(partition.last_end_before(2 * i - 1), timestamp(i));
  EXPECT_LT(partition.landmarks.size(), 10);
}

}  // namespace
}  // namespace millrace::publication
