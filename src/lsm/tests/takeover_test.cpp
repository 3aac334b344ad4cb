// A follower takes over many unflushed rows, which its memory may not hold.
#include <random>

#include "lsm/tests/harness.h"

namespace millrace::lsm {
namespace {

constexpr size_t kSmallBytes = 100 << 10;

class Takeover {
 public:
  explicit Takeover(uint64_t seed, size_t memory_bytes = 4 * kSmallBytes)
      : world_(seed), random_(seed), follower(world_, "b:1", Tuning::tiny(), {.memory_bytes = memory_bytes}) {
    follower.source = "a:1";
  }

  // The leader keeps most rows in memory. It flushes a few, so that its checkpoint reaches far into the log.
  void load() {
    for (int entry = 0; entry < 300; ++entry) {
      Records& records = log_.emplace_back();
      for (int i = 0; i < 40; ++i) {
        const auto second = static_cast<int64_t>(i == 0 ? random_() % 100'000 : random_() % 200);
        records.push_back({fmt::format("sensor {} of entry {}", i, entry), second * kSecond, entry});
      }
      written.insert(written.end(), records.begin(), records.end());
      leader_.write(records);
      feed();
      world_.run_for(10ms);
    }
    world_.run_for(10s);
    leader_.machine.kill();
    follower.source.reset();
  }

  // Returns the most memory that the tree held.
  size_t catch_up_for(Duration time) {
    TaskScope& scope = follower.machine.emplace<TaskScope>();
    scope.spawn(follower.tree->catch_up());
    size_t peak = 0;
    const auto has_ended = [&] {
      peak = std::max<size_t>(peak, follower.tree->stats().memory_bytes);
      return scope.size() == 0;
    };
    std::ignore = world_.run_until(has_ended, time);
    return peak;
  }

  void abandon_after(Duration time) {
    TaskScope scope;
    scope.spawn(follower.tree->catch_up());
    world_.run_for(time);
    EXPECT_EQ(scope.size(), 1);
  }

  void crash() {
    follower.machine.lose_power();
    follower.restart();
    feed();
  }

 private:
  void feed() {
    Tree& tree = *follower.tree;
    tree.set_log(std::bind_front(&Takeover::reread, this));
    tree.expect_to_lead(false);
    for (Position position = tree.position() + 1; position <= log_.size(); ++position)
      tree.defer(position, to_bytes(batch_of(log_[position - 1])).view());
  }

  Task<std::vector<std::pair<Position, Bytes>>> reread(Position first, Position /*last*/) {
    co_await sleep(follower.machine.runtime(), 100us);
    co_return {{first, to_bytes(batch_of(log_[first - 1]))}};
  }

  sim::World world_;
  std::mt19937_64 random_;
  std::vector<Records> log_;
  Replica leader_{world_, "a:1", Tuning::tiny()};

 public:
  Replica follower;
  Records written;
};

TEST(Takeover, FlushesAsItReplays) {
  Takeover takeover(1);
  takeover.load();
  EXPECT_LT(takeover.catch_up_for(1min), 2 * kSmallBytes);
  EXPECT_GT(takeover.follower.metric("lsm_replay_flushes_total"), 1);
  EXPECT_EQ(scan(takeover.follower.tree->snapshot()), sorted(takeover.written));
}

TEST(Takeover, IsLeftToWorkersAndCanBeAbandonedAtAnyPoint) {
  Takeover takeover(1, 64 << 20);
  takeover.load();
  for (int attempt = 0; attempt < 8; ++attempt) takeover.abandon_after(attempt * 1ms);
  takeover.catch_up_for(1min);
  EXPECT_GT(takeover.follower.metric("lsm_entries_replayed_on_workers_total"), 250);
  EXPECT_EQ(scan(takeover.follower.tree->snapshot()), sorted(takeover.written));
  EXPECT_EQ(takeover.follower.tree->stats().records, takeover.written.size());
}

TEST(Takeover, TheOtherFollowerCopiesANewLeadersFlushThoughNoMoreEntriesCome) {
  sim::World world;
  Replica heir(world, "a:1", Tuning::tiny());
  Replica other(world, "b:1", Tuning::tiny());
  Records records;
  for (int sensor = 0; sensor < 1000; ++sensor) records.push_back({std::to_string(sensor), kSecond});
  other.tree->defer(1, to_bytes(batch_of(records)).view());
  world.run_for(1s);
  other.source = "a:1";
  heir.write(records);
  heir.tree->flush_before(timestamp(10 * kSecond));
  world.run_for(15s);
  EXPECT_GT(other.metric("lsm_adoptions_total"), 0);
}

TEST(Takeover, KeepsEachRowOnceThroughCrashes) {
  for (int seed = 0; seed < 12; ++seed) {
    Takeover takeover(seed);
    takeover.load();
    for (int crashes = 0; crashes < 3; ++crashes) {
      takeover.catch_up_for((seed + 1) * 7ms);
      takeover.crash();
    }
    takeover.catch_up_for(1min);
    EXPECT_EQ(scan(takeover.follower.tree->snapshot()), sorted(takeover.written)) << seed;
    EXPECT_EQ(takeover.follower.tree->stats().records, takeover.written.size()) << seed;
  }
}

}  // namespace
}  // namespace millrace::lsm
