// What the clients and the faults of one run share.
#pragma once

#include <spdlog/spdlog.h>

#include "cluster_sim/deployment.h"
#include "cluster_sim/model.h"
#include "cluster_sim/operator.h"

namespace millrace::simulation {

struct Stage {
  // Moments at which a fault does the most harm.
  enum class Cue : uint8_t { kAcknowledged, kChangingSchema };

  // After a mild fault, for the cluster to be whole again.
  static constexpr Duration kRespite = 6s;

  explicit Stage(uint64_t seed) : world(seed), scenario(Scenario::of_seed(seed, random)) {
    world.conditions = scenario.conditions;
  }

  // Runs a check, and keeps the first broken promise.
  void check(const std::function<void()>& checks) {
    try {
      checks();
    } catch (const Error& error) {
      fail(error.message());
    }
  }

  void fail(const std::string& why) {
    spdlog::critical("{}", why);
    if (failure.empty()) failure = fmt::format("at {} ms: {}", world.elapsed() / 1ms, why);
  }

  // Clients make no more changes, no fault begins, and no node has a handicap.
  void heal() {
    spdlog::warn("healing");
    healed = true;
    healed_at = world.elapsed();
    nodes.set_handicaps({});
  }

  // Whether a fault, or what it leaves behind, may have struck a request that was sent then.
  bool was_disturbed(Duration sent_at) const {
    const auto was_sound = [&](std::optional<Duration> since) {
      return since && (since == 0s || sent_at - *since > kRespite);
    };
    return (!scenario.mild && sent_at < healthy_at) || !std::ranges::all_of(sound_since, was_sound);
  }

  // Fails the run, unless a fault explains the error.
  void judge_error(std::string_view what, const Error& error, Duration sent_at) {
    // An open window's pages wait on disk, which may be full.
    if (scenario.has_pages() && !scenario.mild && error.is(SpillSpace::kDiskFull) && was_disturbed(sent_at))
      return;
    // A node that is cut off from the catalog may not know of a view yet.
    const bool is_of_faults = error.is(sqlstate::kUnavailable) || error.is(sqlstate::kUndefinedTable) ||
                              (!scenario.mild && (error.is(sqlstate::kIo) || error.is(sqlstate::kDamaged)));
    if (!is_of_faults || !was_disturbed(sent_at))
      fail(fmt::format("{} failed with {}: {}", what, error.code(), error.message()));
  }

  // For a change: near the watermark, near retention's cutoff, or anywhere.
  Timestamp draw_event_time() {
    const Timestamp now = scenario.event_time(world.elapsed());
    const Timestamp cutoff = std::max(model.gone_before(model.now()), Scenario::kFirstEventTime);
    if (scenario.retention && random.chance(0.3)) return cutoff + random.between(-8s, 12s);
    if (random.chance(0.6)) return now + random.between(-8s, 3s);
    return now - random.between(0s, now - Scenario::kFirstEventTime + 10s);
  }

  // A node that is running and ready, if one is drawn.
  std::optional<size_t> draw_node() {
    const size_t index = random.below(nodes.size());
    return nodes.node(index) && !nodes.paused(index) && nodes.node(index)->ready() ? std::optional(index)
                                                                                   : std::nullopt;
  }

  sim::World world;
  sim::Random& random = world.random();
  const Scenario scenario;
  Model model{scenario, world};
  Deployment nodes{world, scenario};
  Operator operators{world, nodes};

  bool has_begun_long_write = false;
  std::function<void(Cue)> on_cue = [](Cue) {};
  // A VACUUM of `readings` that began then has returned.
  std::function<void(Moment)> on_vacuumed = [](Moment) {};
  // Has every node read the latest records now.
  std::function<void()> read_everywhere = [] {};
  // Where the last client settled, and where the first view was last merged.
  size_t client_node = 0;
  Address merger;
  // When each node was last under a fault, if it is not now.
  std::vector<std::optional<Duration>> sound_since{scenario.nodes, Duration::zero()};
  std::set<size_t> deafened;  // The nodes whose latest fault let them send, but not hear.
  // The least progress that all feeds have recorded, by when they had, or else by when a write on a deaf node
  // stopped holding it back.
  std::map<Timestamp, Duration> watermarks;
  // A running write can keep the watermark behind that progress. This has each watermark at which one did,
  // and when a subscriber was last told so.
  std::map<Timestamp, Duration> held_by_writes;
  std::map<Timestamp, Duration> told_watermarks;  // When a subscriber was first told of each.
  bool healed = false;
  Duration healed_at = Duration::max();
  Duration healthy_at = Duration::max();  // When `status --wait` returned after that.
  Counters counters;
  std::string failure;
};

// A client's seat on a node. The client moves when the node's process ends, or after some time when it is
// faulty. What it had started there runs on meanwhile, as a request does whose sender has given up.
class Seat {
 public:
  explicit Seat(Stage& stage) : stage_(stage) {}

  // Returns true if the client has just been seated anew.
  bool keep() {
    const bool alive = node_ && stage_.nodes.node(*node_) && stage_.nodes.run(*node_) == run_;
    if (alive && (stage_.sound_since[*node_] || !stage_.random.chance(0.05))) return false;
    node_ = stage_.draw_node();
    ++number_;
    if (!node_) return false;
    run_ = stage_.nodes.run(*node_);
    stage_.client_node = *node_;
    return true;
  }

  void leave() { node_.reset(); }
  size_t node() const { return *node_; }
  // Changes whenever the client moves.
  uint64_t number() const { return number_; }

 private:
  Stage& stage_;
  std::optional<size_t> node_;
  uint64_t run_ = 0;
  uint64_t number_ = 0;
};

}  // namespace millrace::simulation
