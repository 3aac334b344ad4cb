#include "simulation/faults.h"

#include "catalog/change.h"

namespace millrace::simulation {
namespace {

// The table that the scenario creates first.
constexpr partition::TableId kTable = 1;
// Between mild faults, for the cluster to be whole again.
constexpr Duration kRespite = 6s;

}  // namespace

const std::vector<Faults::Fault> Faults::kMild = {
    {"kill", &Faults::kill},     {"pause", &Faults::pause}, {"isolate", &Faults::isolate},
    {"deafen", &Faults::deafen}, {"mute", &Faults::mute},   {"cut_one_link", &Faults::cut_one_link}};

const std::vector<Faults::Fault> Faults::kWild = {
    {"kill", &Faults::kill},
    {"kill", &Faults::kill},
    {"pause", &Faults::pause},
    {"pause", &Faults::pause},
    {"isolate", &Faults::isolate},
    {"deafen", &Faults::deafen},
    {"mute", &Faults::mute},
    {"cut_one_link", &Faults::cut_one_link},
    {"lose_messages", &Faults::lose_messages},
    {"delay_messages", &Faults::delay_messages},
    {"lose_power", &Faults::lose_power},
    {"lose_power_in_write", &Faults::lose_power_in_write},
    {"black_out", &Faults::black_out},
    {"black_out_and_wipe", &Faults::black_out_and_wipe},
    {"slow_disk", &Faults::slow_disk},
    {"fill_disk", &Faults::fill_disk},
    {"fail_writes", &Faults::fail_writes},
    {"fail_reads", &Faults::fail_reads},
    {"flip_bit", &Faults::flip_bit},
    {"flip_bit", &Faults::flip_bit},
    {"wipe_disk", &Faults::wipe_disk},
    {"copy_disk", &Faults::copy_disk},
    {"restore_disk", &Faults::restore_disk},
    {"swap_majority", &Faults::swap_majority},
    {"strand_leader", &Faults::strand_leader},
    {"skew_clock", &Faults::skew_clock},
};

Faults::Faults(Stage& stage)
    : stage_(stage),
      next_at_(stage.world.elapsed() + stage.random.between(0s, stage.scenario.fault_gap)),
      afflictions_(stage.nodes.size()),
      bad_disk_(stage.random.below(stage.nodes.size())),
      bad_clock_(stage.random.below(stage.nodes.size())) {
  stage.on_cue = [this](Stage::Cue cue) { on_cue(cue); };
  copy_disk(bad_disk_);
}

void Faults::tick() {
  const Duration now = stage_.world.elapsed();
  end_faults_due(now);
  stage_.nodes.note_ended_processes();
  for (size_t node = 0; node < stage_.nodes.size(); ++node) {
    if (machine(node).running() || afflictions_[node] > 0) continue;
    spdlog::warn("starting n{}", node);
    stage_.nodes.start(node);
    stage_.sound_since[node] = now;
  }
  if (stage_.healed) return;
  choose_another_bad_disk();
  if (now < next_at_) return;
  next_at_ = now + stage_.random.between(0s, 2 * stage_.scenario.fault_gap);
  stage_.random.chance(0.25) ? lay_ambush() : strike(aim());
}

// As an operator might replace disks one after another, the moment that the cluster says that it is whole.
void Faults::choose_another_bad_disk() {
  if (stage_.scenario.mild || has_flipped_bits_ || !endings_.empty() || !stage_.nodes.trouble().empty())
    return;
  const bool was_wiped = std::exchange(just_wiped_, false);
  if (!was_wiped && !stage_.random.chance(0.1)) return;
  bad_disk_ = other_than(bad_disk_);
  copy_disk(bad_disk_);
  if (!was_wiped) return;
  ++stage_.counters["disks_wiped_in_turn"];
  wipe_disk(bad_disk_);
}

void Faults::heal() {
  spdlog::warn("healing");
  stage_.healed = true;
  ambush_.reset();
  end_faults_due(Duration::max());
}

void Faults::end_faults_due(Duration now) {
  while (!endings_.empty() && endings_.begin()->first <= now) {
    auto [node, undo] = std::move(endings_.extract(endings_.begin()).mapped());
    spdlog::warn("a fault of n{} ends", node);
    undo();
    if (--afflictions_[node] == 0) stage_.sound_since[node] = stage_.world.elapsed();
  }
}

size_t Faults::aim() {
  const Deployment& nodes = stage_.nodes;
  const auto partition = static_cast<uint32_t>(stage_.random.below(stage_.scenario.partitions));
  const std::array<std::optional<size_t>, 6> targets = {nodes.leader_of({kTable, partition}),
                                                        nodes.leader_of({kTable, partition::kClock}),
                                                        nodes.leader_of({catalog::kKeepers, 0}),
                                                        nodes.index_of(stage_.merger),
                                                        stage_.client_node,
                                                        std::nullopt};
  return stage_.random.pick(targets).value_or(stage_.random.below(nodes.size()));
}

void Faults::strike(size_t node) {
  const bool mild = stage_.scenario.mild;
  const auto is_rested = [&](std::optional<Duration> since) {
    return since && (since == 0s || stage_.world.elapsed() - *since > kRespite);
  };
  if (stage_.healed || (mild && !std::ranges::all_of(stage_.sound_since, is_rested))) return;
  const Fault& fault = stage_.random.pick(mild ? kMild : kWild);
  const bool cuts_partly =
      fault.begin == &Faults::deafen || fault.begin == &Faults::mute || fault.begin == &Faults::cut_one_link;
  spdlog::warn("fault {} aimed at n{}", fault.name, node);
  ++stage_.counters[fmt::format("fault_{}", fault.name)];
  (this->*fault.begin)(node);
  if (cuts_partly && !endings_.empty()) stage_.partial_cut_ends_at = endings_.rbegin()->first;
  stage_.nodes.note_ended_processes();
}

// A cue comes from inside a process, which a fault may destroy, so the fault follows as an event of its own.
void Faults::on_cue(Stage::Cue cue) {
  const bool acknowledged = cue == Stage::Cue::kAcknowledged;
  if (!stage_.random.chance(acknowledged ? 0.01 : 0.3)) return;
  stage_.world.schedule(acknowledged ? 0s : stage_.random.between(0s, 30ms), [this] { strike(aim()); });
}

void Faults::lay_ambush() {
  static constexpr std::array kMoments = {"lsm_flushes_total",
                                          "lsm_merges_total",
                                          "lsm_expired_components_total",
                                          "raft_rebases_total",
                                          "raft_snapshot_bytes_fetched_total",
                                          "raft_elections_total",
                                          "raft_membership_changes_total",
                                          "log_segments_released_total"};
  const size_t node = aim();
  const Metrics::Value& metric = machine(node).runtime().metrics()[stage_.random.pick(kMoments)];
  ambush_ = {node, &metric, metric};
}

void Faults::watch() {
  if (!ambush_ || *ambush_->metric == ambush_->before) return;
  ++stage_.counters["ambushes"];
  strike(std::exchange(ambush_, std::nullopt)->node);
}

void Faults::afflict(size_t node, Callback undo, std::optional<Duration> length) {
  if (!length) length = stage_.random.between(0s, stage_.random.chance(0.3) ? 1s : 8s);
  ++afflictions_[node];
  stage_.sound_since[node].reset();
  endings_.emplace(stage_.world.elapsed() + *length, std::pair(node, std::move(undo)));
}

size_t Faults::other_than(size_t node) {
  return (node + 1 + stage_.random.below(stage_.nodes.size() - 1)) % stage_.nodes.size();
}

void Faults::kill(size_t node) {
  machine(node).kill();
  afflict(node);
}

void Faults::pause(size_t node) {
  stage_.nodes.pause(node);
  afflict(node, [this, node] { stage_.nodes.resume(node); });
}

void Faults::apply_cuts() {
  stage_.world.heal();
  for (const auto& [from, to] : cuts_)
    stage_.world.cut(stage_.nodes.addresses()[from], stage_.nodes.addresses()[to]);
}

// Clients outside the cluster still reach the node, which makes a deposed leader dangerous.
void Faults::cut(std::vector<std::pair<size_t, size_t>> links, size_t node, std::optional<Duration> length) {
  cuts_.insert(links.begin(), links.end());
  apply_cuts();
  const auto mend = [this, links] {
    for (const auto& link : links) cuts_.erase(cuts_.find(link));
    apply_cuts();
  };
  afflict(node, mend, length);
}

void Faults::isolate(size_t node) {
  std::vector<std::pair<size_t, size_t>> links;
  for (size_t other = 0; other < stage_.nodes.size(); ++other)
    links.insert(links.end(), {{node, other}, {other, node}});
  cut(std::move(links), node);
}

void Faults::deafen(size_t node) {
  std::vector<std::pair<size_t, size_t>> links(stage_.nodes.size());
  for (size_t other = 0; other < links.size(); ++other) links[other] = {other, node};
  cut(std::move(links), node);
}

void Faults::mute(size_t node) {
  std::vector<std::pair<size_t, size_t>> links(stage_.nodes.size());
  for (size_t other = 0; other < links.size(); ++other) links[other] = {node, other};
  cut(std::move(links), node);
}

void Faults::cut_one_link(size_t node) {
  const size_t other = other_than(node);
  stage_.random.chance(0.5) ? cut({{node, other}}, node) : cut({{node, other}, {other, node}}, node);
}

void Faults::lose_messages(size_t node) {
  stage_.world.conditions.break_chance = 0.02;
  afflict(node, [this] { stage_.world.conditions.break_chance = 0; });
}

void Faults::delay_messages(size_t node) {
  stage_.world.conditions.latency_max = stage_.random.between(50ms, 1500ms);
  afflict(node, [this] { stage_.world.conditions.latency_max = stage_.scenario.conditions.latency_max; });
}

void Faults::lose_power(size_t node) {
  machine(node).lose_power();
  afflict(node);
}

void Faults::lose_power_in_write(size_t node) {
  machine(node).lose_power_at_write(1 + stage_.random.below(40));
  afflict(node, [this, node] { machine(node).lose_power_at_write(0); });
}

void Faults::black_out(size_t /*node*/) {
  for (size_t node = 0; node < stage_.nodes.size(); ++node) lose_power(node);
}

void Faults::black_out_and_wipe(size_t node) {
  black_out(node);
  machine(bad_disk_).wipe_disk();
}

void Faults::slow_disk(size_t node) {
  machine(node).disk_faults.latency = stage_.random.between(1ms, 300ms);
  afflict(node, [this, node] { machine(node).disk_faults.latency = {}; });
}

void Faults::fill_disk(size_t node) {
  machine(node).disk_faults.full = true;
  afflict(node, [this, node] { machine(node).disk_faults.full = false; });
}

void Faults::fail_writes(size_t node) {
  machine(node).disk_faults.write_failure_chance = 0.02;
  afflict(node, [this, node] { machine(node).disk_faults.write_failure_chance = 0; });
}

void Faults::fail_reads(size_t /*node*/) {
  machine(bad_disk_).disk_faults.read_failure_chance = 0.2;
  afflict(bad_disk_, [this] { machine(bad_disk_).disk_faults.read_failure_chance = 0; });
}

void Faults::flip_bit(size_t /*node*/) {
  has_flipped_bits_ = true;
  for (size_t flips = 1 + stage_.random.below(4); flips > 0; --flips) {
    spdlog::warn("a bit flips in n{}'s {}", bad_disk_, machine(bad_disk_).flip_bit().value_or("nothing"));
  }
  if (stage_.random.chance(0.5)) kill(bad_disk_);
}

void Faults::wipe_disk(size_t /*node*/) {
  spdlog::warn("n{}'s disk is wiped", bad_disk_);
  just_wiped_ = stage_.random.chance(0.7);
  machine(bad_disk_).wipe_disk();
  afflict(bad_disk_);
}

void Faults::copy_disk(size_t /*node*/) { copy_ = machine(bad_disk_).copy_disk(); }

void Faults::restore_disk(size_t /*node*/) {
  if (stage_.random.chance(0.5)) machine(bad_disk_).lose_power();
  machine(bad_disk_).restore_disk(copy_);
  afflict(bad_disk_);
}

// One node misses some writes. Then, just as it returns, another that has them forgets them, and the rest go
// down.
void Faults::swap_majority(size_t /*node*/) {
  const size_t behind = other_than(bad_disk_);
  copy_disk(bad_disk_);
  machine(behind).kill();
  afflict(behind, [this, behind] {
    if (stage_.healed) return;
    machine(bad_disk_).restore_disk(stage_.random.chance(0.5) ? copy_.copy() : sim::Volume());
    for (size_t node = 0; node < stage_.nodes.size(); ++node) {
      if (node != behind && node != bad_disk_) kill(node);
    }
  });
}

// A leader sleeps through its replacement, and wakes cut off from its followers alone, to be asked for
// records.
void Faults::strand_leader(size_t /*node*/) {
  const consensus::GroupId group{kTable,
                                 static_cast<uint32_t>(stage_.random.below(stage_.scenario.partitions))};
  const std::optional<size_t> leader = stage_.nodes.leader_of(group);
  if (!leader) return;
  std::vector<std::pair<size_t, size_t>> links;
  for (const Address& voter : stage_.nodes.node(*leader)->groups.find(group)->members().voters) {
    links.emplace_back(*stage_.nodes.index_of(voter), *leader);
  }
  cut(std::move(links), *leader, 4s);
  stage_.nodes.pause(*leader);
  const auto wake = [this, leader] {
    stage_.nodes.resume(*leader);
    stage_.read_everywhere();
  };
  afflict(*leader, wake, stage_.random.between(1500ms, 3s));
}

void Faults::skew_clock(size_t /*node*/) {
  const Duration error = stage_.random.between(1s, stage_.random.chance(0.5) ? 1min : 48h);
  machine(bad_clock_).clock_offset = stage_.random.chance(0.5) ? error : -error;
  afflict(bad_clock_, [this] { machine(bad_clock_).clock_offset = {}; });
}

}  // namespace millrace::simulation
