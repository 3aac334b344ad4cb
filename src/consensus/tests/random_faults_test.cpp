// Random faults under load, then healing. MILLRACE_SEEDS=FIRST:COUNT runs other seeds.
#include <gmock/gmock.h>

#include "consensus/tests/cluster.h"

namespace millrace::consensus {
namespace {

constexpr size_t kNodes = 5;
constexpr uint32_t kGroups = 3;

class Trial {
 public:
  explicit Trial(uint64_t seed)
      : cluster({.seed = seed,
                 .nodes = kNodes,
                 .groups = kGroups,
                 .host = {.log_bytes_max = 96 << 10, .segment_bytes = 24 << 10}}),
        random_(cluster.world.random()) {
    cluster.world.conditions.latency_max = random_.between(100us, 20ms);
    cluster.world.conditions.job_delay_max = random_.between(100us, 20ms);
    cluster.world.conditions.break_chance = random_.chance(0.3) ? 0.003 : 0;
  }

  void run() {
    const Duration fault_gap = random_.between(50ms, 1s);
    while (cluster.world.elapsed() < 20s) {
      const Duration gap = random_.between(0us, 60ms);
      cluster.world.run_for(gap);
      use(random_.below(kNodes), random_.below(kGroups));
      if (random_.between(0us, fault_gap) < gap) strike(random_.below(kNodes));
    }
    cluster.world.conditions.break_chance = 0;
    mend();
    // A write that failed before the mending halts its node only when the job ends.
    cluster.world.run_for(5s);
    mend();
  }

  Cluster cluster;

 private:
  void use(size_t node, uint32_t group) {
    if (cluster.up(node) && random_.chance(0.1)) cluster.inform(node, group);
    if (random_.chance(0.7)) node = cluster.leader(group).value_or(node);
    if (!cluster.up(node)) return;
    // The first group never may, the last always, and the replicas of the other disagree.
    for (size_t any = 0; any < kNodes; ++any) {
      if (cluster.up(any)) cluster.group(any, group).set_may_rest(group + (any + writes_ / 50) % 2 >= 2);
    }
    // Posted, so that a paused node acts on stale beliefs the moment that it resumes.
    cluster.machine(node).runtime().post([this, node, group] {
      cluster.machine(node).emplace<TaskScope>().spawn(random_.chance(0.7) ? write(node, group)
                                                                           : read(node, group));
    });
  }

  Task<> write(size_t node, uint32_t group) {
    co_await cluster.ledger(node, group)
        .write(std::to_string(++writes_) + std::string(random_.below(300), '.'));
  }

  Task<> read(size_t node, uint32_t group) {
    History& history = cluster.history(group);
    const size_t committed = history.commands.size();
    if (!co_await cluster.group(node, group).read_index()) co_return;
    if (cluster.ledger(node, group).commands().size() < committed)
      history.violations.emplace_back("a stale read");
  }

  // The promise covers one forgetful disk at a time, so another may fail only once the last has been made
  // good.
  bool may_harm_disk(size_t node) {
    if (harmed_ && harmed_ != node) return false;
    harmed_ = node;
    return true;
  }

  void strike(size_t node) {
    sim::Machine& machine = cluster.machine(node);
    const Address other = Cluster::address((node + 1 + random_.below(kNodes - 1)) % kNodes);
    const std::vector<std::function<void()>> faults = {
        [&] { machine.kill(); },
        [&] { machine.lose_power(); },
        [&] { machine.lose_power_at_write(1 + random_.below(20)); },
        [&] {
          if (machine.running()) machine.pause();
        },
        [&] { cluster.world.isolate(machine.address()); },
        [&] { cluster.world.cut(machine.address(), other); },
        [&] { cluster.world.break_link(machine.address(), other); },
        [&] { machine.disk_faults.latency = random_.between(1ms, 200ms); },
        [&] { machine.disk_faults.write_failure_chance = 0.05; },
        [&] { copies_[node] = machine.copy_disk(); },
        [&] {
          if (may_harm_disk(node)) machine.restore_disk(copies_[node]);
        },
        [&] {
          // Most of a segment is padding, so only many bits hit an entry that a follower has yet to get.
          for (int flips = random_.chance(0.5) ? 1 : 200; flips > 0 && may_harm_disk(node); --flips)
            machine.flip_bit("log/");
        },
        [&] {
          if (may_harm_disk(node)) machine.disk_faults.read_failure_chance = 0.2;
        },
        [&] {
          if (may_harm_disk(node)) machine.flip_bit("ledger");
        },
        [&] {
          for (size_t all = 0; all < kNodes; ++all) cluster.machine(all).lose_power();
        },
        [&] { move_replica(); },
        [&] { move_replica(); },
        [&] { cluster.lay_floor(random_.below(kGroups)); },
        [&] {
          if (cluster.up(node)) cluster.group(node, random_.below(kGroups)).transfer_leadership(other);
        },
        [&] { cluster.start(node); },
    };
    random_.chance(0.3) ? mend() : random_.pick(faults)();
  }

  // To any node, also back to a former one, and also in the middle of another move.
  void move_replica() {
    const auto group = static_cast<uint32_t>(random_.below(kGroups));
    cluster.lay_floor(group);
    std::vector<size_t> voters = cluster.voters(group);
    const size_t newcomer = random_.below(kNodes);
    if (std::ranges::count(voters, newcomer) == 0) random_.pick(voters) = newcomer;
    cluster.set_voters(group, voters);
  }

  void mend() {
    cluster.world.heal();
    for (size_t node = 0; node < kNodes; ++node) {
      sim::Machine& machine = cluster.machine(node);
      machine.disk_faults = {};
      machine.lose_power_at_write(0);
      cluster.up(node) ? machine.resume() : cluster.start(node);
    }
  }

  sim::Random& random_;
  std::array<sim::Volume, kNodes> copies_;
  std::optional<size_t> harmed_;
  uint64_t writes_ = 0;
};

TEST(RandomFaults, ReplicasAgreeAndRecover) {
  uint64_t first = 0;
  uint64_t count = 400;
  if (const char* seeds = std::getenv("MILLRACE_SEEDS")) {
    char colon = 0;
    std::istringstream(seeds) >> first >> colon >> count;
  }
  std::map<std::string, int64_t> reached;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    Trial trial(seed);
    trial.run();
    Cluster& cluster = trial.cluster;
    EXPECT_TRUE(cluster.converge(60s)) << cluster.describe();
    for (uint32_t group = 0; group < kGroups; ++group) {
      EXPECT_TRUE(cluster.write("last", group));
      EXPECT_THAT(cluster.history(group).violations, testing::IsEmpty());
    }
    EXPECT_EQ(cluster.metrics()["raft_divergences_total"], 0);
    for (const auto& [name, value] : cluster.metrics()) reached[name] += value;
  }
  if (count < 400) return;
  for (const char* name :
       {"log_damaged_total", "log_entries_damaged_total", "log_entries_moved_total",
        "log_starts_behind_witness_total", "raft_log_truncations_total", "raft_rebases_total",
        "raft_membership_changes_total", "raft_handovers_total", "raft_rebuilds_total",
        "raft_recoveries_total", "raft_snapshots_installed_total", "raft_snapshots_failed_total"}) {
    EXPECT_GT(reached[name], 0) << name;
  }
}

}  // namespace
}  // namespace millrace::consensus
