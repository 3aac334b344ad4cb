#include "cluster_sim/lag.h"

namespace millrace::simulation {
namespace {

// The views are new, and their pane sets are being widened.
constexpr Duration kWarmUp = 15s;
constexpr Duration kSpellMax = 40s;
// Finals are timed again once a spell's backlog could have been worked off so many times as fast as it grew.
constexpr int kCatchUpSpeed = 2;
// For tails, and for leaders and mergers that take over. Each shard may have it scanned once more, if they
// are out of step.
constexpr int64_t kScansPerRecord = 5;
// For each change that may take an extreme from its stretch, or give it another row of a dimension.
constexpr int64_t kScansPerChange = 2;
// No pane of a steady run is longer.
constexpr Duration kStretch = 10s;

}  // namespace

Lag::Lag(Stage& stage)
    : stage_(stage),
      ends_at_(stage.world.elapsed() + stage.scenario.duration - 1s),
      caught_up_at_(stage.world.elapsed() + kWarmUp),
      next_at_(caught_up_at_ + stage.random.between(0s, 15s)) {
  std::ranges::fill(stage.sound_since, caught_up_at_);
}

void Lag::tick() {
  const Duration now = stage_.world.elapsed();
  if (now < next_at_) return;
  if (lagging_) return end_spell();
  if (stage_.scenario.has_spells && now + 1s < ends_at_) begin_spell();
}

// Every final waits for every node, so none is timed meanwhile. That node's clients move to others.
void Lag::begin_spell() {
  sim::Random& random = stage_.random;
  lagging_ = random.below(stage_.nodes.size());
  sim::Machine& machine = stage_.nodes.machine(*lagging_);
  const Duration now = stage_.world.elapsed();
  const Duration length = std::min(random.between(1s, random.chance(0.5) ? 8s : kSpellMax), ends_at_ - now);
  next_at_ = now + length;
  caught_up_at_ = std::max(caught_up_at_, next_at_) + length / kCatchUpSpeed;
  distance_before_ = machine.distance;
  if (random.chance(0.5)) {
    spdlog::warn("n{} has no processors for {} ms", *lagging_, length / 1ms);
    machine.runtime().metrics()[Scenario::kStolenMicros] += length / 1us;
    ++stage_.counters["spells_without_processors"];
  } else {
    machine.distance = random.between(100ms, 300ms);
    spdlog::warn("n{} is {} ms away for {} ms", *lagging_, machine.distance / 1ms, length / 1ms);
    ++stage_.counters["spells_far_away"];
  }
  std::ranges::fill(stage_.sound_since, caught_up_at_);
  stage_.sound_since[*lagging_].reset();
}

void Lag::end_spell() {
  spdlog::warn("n{} lags no more", *lagging_);
  stage_.nodes.machine(*lagging_).distance = distance_before_;
  stage_.sound_since[*lagging_] = caught_up_at_;
  lagging_.reset();
  next_at_ = stage_.world.elapsed() + stage_.random.between(5s, 30s);
}

int64_t Lag::scans_allowed() const {
  const Model& model = stage_.model;
  const Scenario& scenario = stage_.scenario;
  std::map<Timestamp, int64_t> corrections;  // By their stretch.
  for (const auto& [key, history] : model.readings.within({}))
    corrections[floor_to(key.time, kStretch)] += std::ssize(history) - 1;

  int64_t scans = 0;
  for (const Key& key : std::views::keys(model.readings.within({}))) {
    const int64_t erasures =
        std::ranges::count_if(model.erasures(), [&](const Erasure& one) { return key.time < one.before; });
    int64_t moves = scenario.has_dimensions ? erasures : 0;
    for (const Ledger* dimension : {&model.wiring, &model.districts}) {
      for (const auto& history : std::views::values(dimension->within({.end = key.time + 1us})))
        moves += std::ranges::count_if(history, [&](const Timing& one) { return one.sent_at > loaded_at_; });
    }
    const int64_t removals = scenario.has_extremes ? corrections[floor_to(key.time, kStretch)] + erasures : 0;
    // The mergers drop the old panes that a dimension's change has outdated, and each view reads that time.
    scans += kScansPerRecord + scenario.shards_max +
             kScansPerChange * (removals + moves * std::ssize(scenario.views));
  }
  return scans;
}

void Lag::check_work() const {
  Counters counters = stage_.nodes.counters();
  // A query must have a small dimension's latest version, which no cut may name yet.
  const bool may_dispute = stage_.scenario.has_analysts && stage_.scenario.has_dimensions;
  require(may_dispute || counters["window_disputes_recomputed_total"] == 0,
          "windows were computed from the table {} times because shards differed",
          counters["window_disputes_recomputed_total"]);
  require(counters["window_records_scanned_total"] <= scans_allowed(),
          "{} records were scanned, though the table's {} and their changes allow only {}",
          counters["window_records_scanned_total"], std::ranges::distance(stage_.model.readings.within({})),
          scans_allowed());
}

}  // namespace millrace::simulation
