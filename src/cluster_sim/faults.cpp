#include "cluster_sim/faults.h"

#include "window/merging/protocol.h"

#include "base/handle.h"
#include "catalog/model/change.h"

namespace millrace::simulation {
namespace {

constexpr partition::TableId kTable = Scenario::kTable;

// What an ambush can wait for, and the metric that moves as it begins.
constexpr std::array<std::pair<std::string_view, std::string_view>, 10> kMoments = {{
    {"retention", "lsm_expired_components_total"},
    {"scan_on_follower", "query_portions_accepted_total"},
    {"flush", "lsm_flushes_started_total"},
    {"manifest_change", "lsm_flushes_total"},
    {"merge", "lsm_merges_started_total"},
    {"rebase", "raft_rebases_total"},
    {"catch_up", "raft_snapshot_bytes_fetched_total"},
    {"election", "raft_elections_total"},
    {"membership_change", "raft_membership_changes_total"},
    {"segment_release", "log_segments_released_total"},
}};

// Does what a node does that is short of processors: has some pane sets suspended, and revisions dropped.
Task<> shed_load(Stage& stage, size_t at, Duration until) {
  partition::Router& router = stage.nodes.node(at)->router;
  const auto ask = [&](uint32_t shard, auto request) {
    return partition::ask_role(router, Scenario::kTable, partition::shard_group(shard), 1s, 2s,
                               [request] { return request; });
  };
  try {
    const auto layout = co_await ask(0, window::GetLayout{Scenario::kTable});
    if (!layout) co_return;
    window::ShedLoad request{.drops_revisions = true};
    for (const auto& [id, set] : window::Layout::parse(layout->changes).sets) {
      if (stage.random.chance(0.7)) request.held.insert(id);
    }
    for (; !stage.healed && stage.world.elapsed() < until; co_await sleep(router.runtime(), 1s)) {
      const auto count = static_cast<uint32_t>(router.table(Scenario::kTable)->shards.size());
      for (uint32_t shard = 0; shard < count; ++shard) {
        request.role = {Scenario::kTable, window::Shard{shard, count}};
        const auto suspended = co_await ask(shard, request);
        if (suspended && !suspended->empty()) ++stage.counters["sets_suspended_for_processors"];
      }
    }
  } catch (const Error& error) {
    spdlog::debug("the mergers could not be told of the load: {}", error.message());
  }
}

}  // namespace

const std::vector<Faults::Fault> Faults::kMild = {
    {"kill", &Faults::kill, 3},     {"pause", &Faults::pause, 3}, {"isolate", &Faults::isolate, 3},
    {"deafen", &Faults::deafen, 2}, {"mute", &Faults::mute, 2},   {"cut_one_link", &Faults::cut_one_link, 2}};

const std::vector<Faults::Fault> Faults::kWild = {
    {"kill", &Faults::kill, 5},
    {"pause", &Faults::pause, 5},
    {"isolate", &Faults::isolate, 2},
    {"deafen", &Faults::deafen, 2},
    {"mute", &Faults::mute, 2},
    {"cut_one_link", &Faults::cut_one_link, 2},
    {"lose_messages", &Faults::lose_messages, 2},
    {"delay_messages", &Faults::delay_messages, 2},
    {"lose_power", &Faults::lose_power, 2},
    {"crash_in_write", &Faults::crash_in_write, 6},
    {"black_out", &Faults::black_out, 2},
    {"black_out_in_writes", &Faults::black_out_in_writes, 2},
    {"black_out_and_wipe", &Faults::black_out_and_wipe, 2},
    {"slow_disk", &Faults::slow_disk, 2},
    {"fill_disk", &Faults::fill_disk, 2},
    {"fill_all_disks", &Faults::fill_all_disks, 1},
    {"fail_writes", &Faults::fail_writes, 3},
    {"jam_tables", &Faults::jam_tables, 1},
    {"jam_all_tables", &Faults::jam_all_tables, 1},
    {"fail_reads", &Faults::fail_reads, 2},
    {"flip_bit", &Faults::flip_bit, 5},
    {"cut_file_short", &Faults::cut_file_short, 1},
    {"spoil_sector", &Faults::spoil_sector, 1},
    {"wipe_disk", &Faults::wipe_disk, 3},
    {"copy_disk", &Faults::copy_disk, 2},
    {"restore_disk", &Faults::restore_disk, 3},
    {"change_machine", &Faults::change_machine, 2},
    {"return_to_old_machine", &Faults::return_to_old_machine, 2},
    {"swap_majority", &Faults::swap_majority, 3},
    {"swap_majority_on_old_machine", &Faults::swap_majority_on_old_machine, 2},
    {"strand_leader", &Faults::strand_leader, 3},
    {"wake_leader_to_a_forgetful_follower", &Faults::wake_leader_to_a_forgetful_follower, 2},
    {"freeze", &Faults::freeze, 2},
    {"shut_down", &Faults::shut_down, 3},
    {"roll_back_machine", &Faults::roll_back_machine, 3},
    {"skew_clock", &Faults::skew_clock, 2},
    {"overload", &Faults::overload, 6},
};

const std::vector<Faults::Fault> Faults::kHarmless = {
    {"kill", &Faults::kill, 4},
    {"pause", &Faults::pause, 2},
    {"isolate", &Faults::isolate, 2},
    {"cut_one_link", &Faults::cut_one_link, 2},
    {"lose_messages", &Faults::lose_messages, 1},
    {"delay_messages", &Faults::delay_messages, 1},
    {"lose_power", &Faults::lose_power, 2},
    {"crash_in_write", &Faults::crash_in_write, 4},
    {"black_out", &Faults::black_out, 1},
    {"slow_disk", &Faults::slow_disk, 1},
    {"fail_writes", &Faults::fail_writes, 1},
};

const std::vector<Faults::Fault> Faults::kMoves = {{"grow", &Faults::grow, 1}, {"drain", &Faults::drain, 2}};

const std::vector<Faults::Fault> Faults::kWildMoves = {
    {"grow", &Faults::grow, 2},
    {"drain", &Faults::drain, 4},
    {"remove", &Faults::remove, 1},
    {"move_there_and_back", &Faults::move_there_and_back, 4},
    {"outlive_newcomers", &Faults::outlive_newcomers, 1},
};

Faults::Faults(Stage& stage)
    : stage_(stage),
      next_at_(stage.world.elapsed() + stage.random.between(0s, stage.scenario.fault_gap)),
      afflictions_(stage.nodes.size()),
      next_move_at_(stage.world.elapsed() + stage.random.between(0s, 1s)),
      bad_disk_(stage.random.below(stage.nodes.size())),
      bad_clock_(stage.random.below(stage.nodes.size())) {
  stage.on_cue = [this](Stage::Cue cue) { on_cue(cue); };
  stage.nodes.newest_catalog();  // While there are nodes to have one.
  copy_disk(bad_disk_);
  if (!stage.scenario.mild) errands_.spawn(keep_choosing_bad_disks());
  if (!stage.scenario.retention) {
    // Few scans are large enough for followers, and those are soon over.
    ambushes_.try_emplace(kMoments[1].first, Ambush{.metric = kMoments[1].second});
    return;
  }
  // Retention waits for a spell in which every partition has its majority, which constant faults seldom
  // allow.
  if (!stage.scenario.mild && stage.random.chance(0.5)) calm_until_ = stage.world.elapsed() + 70s;
  ambushes_.try_emplace(kMoments.front().first, Ambush{.metric = kMoments.front().second});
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
  if (stage_.scenario.moves && now >= std::max(next_move_at_, calm_until_)) {
    next_move_at_ = now + stage_.random.between(0s, 8s);
    begin(draw(stage_.scenario.mild ? kMoves : kWildMoves), aim());
  }
  renew_ambushes();
  if (now < std::max(next_at_, calm_until_)) return;
  next_at_ = now + stage_.random.between(0s, 2 * stage_.scenario.fault_gap);
  stage_.random.chance(0.25) ? lay_ambush() : void(strike(aim()));
}

void Faults::heal() {
  ambushes_.clear();
  plot_.cancel();
  errands_.cancel();
  for (size_t node = 0; node < stage_.nodes.size(); ++node) machine(node).disk_faults.crash.reset();
  end_faults_due(Duration::max());
}

void Faults::end_faults_due(Duration now) {
  while (!endings_.empty() && endings_.begin()->first <= now) {
    auto [node, undo] = std::move(endings_.extract(endings_.begin()).mapped());
    undo();
    relieve(node);
  }
}

size_t Faults::aim() {
  const Deployment& nodes = stage_.nodes;
  const auto partition = static_cast<uint32_t>(stage_.random.below(stage_.scenario.partitions));
  const std::array<std::pair<std::string_view, std::optional<size_t>>, 6> targets = {{
      {"partition_leader", nodes.leader_of({kTable, partition})},
      {"table_clock", nodes.leader_of({kTable, partition::kClock})},
      {"catalog", nodes.leader_of({catalog::kKeepers, 0})},
      {"merger", nodes.index_of(stage_.merger)},
      {"client_node", stage_.client_node},
      {"anyone", std::nullopt},
  }};
  const auto& [role, node] = stage_.random.pick(targets);
  if (!node) return stage_.random.below(nodes.size());
  ++stage_.counters[fmt::format("aimed_at_{}", role)];
  return *node;
}

const Faults::Fault& Faults::draw(const std::vector<Fault>& faults) {
  uint64_t total = 0;
  for (const Fault& fault : faults) total += fault.weight;
  auto fault = faults.begin();
  for (uint64_t left = stage_.random.below(total); left >= fault->weight; ++fault) left -= fault->weight;
  return *fault;
}

bool Faults::strike(size_t node) {
  const bool mild = stage_.scenario.mild;
  if (stage_.healed || (mild && stage_.was_disturbed(stage_.world.elapsed()))) return false;
  begin(draw(mild ? kMild : kWild), node);
  return true;
}

void Faults::begin(const Fault& fault, size_t node) {
  spdlog::warn("fault {} aimed at n{}", fault.name, node);
  ++stage_.counters[fmt::format("fault_{}", fault.name)];
  (this->*fault.begin)(node);
  stage_.nodes.note_ended_processes();
}

// A cue comes from inside a process, which a fault may destroy, so the fault follows as an event of its own.
void Faults::on_cue(Stage::Cue cue) {
  const bool acknowledged = cue == Stage::Cue::kAcknowledged;
  if (stage_.world.elapsed() < calm_until_ || !stage_.random.chance(acknowledged ? 0.01 : 0.3)) return;
  stage_.world.schedule(acknowledged ? 0s : stage_.random.between(0s, 30ms), [this, acknowledged] {
    if (strike(aim()))
      ++stage_.counters[acknowledged ? "struck_at_acknowledgement" : "struck_at_schema_change"];
  });
}

void Faults::lay_ambush() {
  const auto& [name, metric] = stage_.random.pick(kMoments);
  ambushes_.try_emplace(name, Ambush{.metric = metric});
}

// A process that has started since has metrics of its own.
void Faults::renew_ambushes() {
  for (auto& [name, ambush] : ambushes_) {
    ambush.watched.clear();
    for (size_t node = 0; node < stage_.nodes.size(); ++node) {
      const Metrics::Value& value = machine(node).runtime().metrics()[ambush.metric];
      ambush.watched.emplace_back(&value, value);
    }
  }
}

void Faults::watch() {
  for (const auto& [name, ambush] : ambushes_) {
    const auto moved =
        std::ranges::find_if(ambush.watched, [](const auto& seen) { return *seen.first != seen.second; });
    if (moved == ambush.watched.end()) continue;
    calm_until_ = {};
    if (strike(moved - ambush.watched.begin())) ++stage_.counters[fmt::format("struck_at_{}", name)];
    ambushes_.erase(std::string_view(name));
    return;
  }
}

void Faults::afflict(size_t node, Callback undo, std::optional<Duration> length) {
  if (!length) length = stage_.random.between(0s, stage_.random.chance(0.3) ? 1s : 8s);
  ++afflictions_[node];
  stage_.sound_since[node].reset();
  stage_.deafened.erase(node);
  endings_.emplace(stage_.world.elapsed() + *length, std::pair(node, std::move(undo)));
}

void Faults::relieve(size_t node) {
  spdlog::warn("a fault of n{} ends", node);
  if (--afflictions_[node] == 0) stage_.sound_since[node] = stage_.world.elapsed();
}

std::shared_ptr<void> Faults::keep_down(size_t node) {
  ++afflictions_[node];
  return on_release([this, node] { relieve(node); });
}

std::shared_ptr<void> Faults::keep_away(size_t node) {
  const uint64_t way = stage_.random.below(5);
  spdlog::warn("n{} is {}", node, way == 0 ? "paused" : way == 1 ? "without power" : "killed");
  way == 0 ? stage_.nodes.pause(node) : way == 1 ? machine(node).lose_power() : machine(node).kill();
  ++afflictions_[node];
  stage_.sound_since[node].reset();
  return on_release([this, node] {
    stage_.nodes.resume(node);
    relieve(node);
  });
}

void Faults::begin_plot(Task<> plot) {
  if (plot_.size() == 0) plot_.spawn(run_plot(std::move(plot)));
}

// Other faults spoil most plots, so half of them are left in peace.
Task<> Faults::run_plot(Task<> plot) {
  const Duration calm_until = calm_until_;
  if (stage_.random.chance(0.5)) calm_until_ = Duration::max();
  co_await plot;
  calm_until_ = std::min(calm_until_, calm_until);
}

void Faults::shuffle(std::vector<size_t>& nodes) {
  for (size_t left = nodes.size(); left > 1; --left)
    std::swap(nodes[left - 1], nodes[stage_.random.below(left)]);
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

// The whole machine stands still, with its clock.
void Faults::freeze(size_t node) {
  stage_.nodes.pause(node);
  afflict(node, [this, node, began = stage_.world.elapsed(), run = stage_.nodes.run(node)] {
    if (stage_.nodes.run(node) == run && machine(node).running())
      machine(node).uptime_lost += stage_.world.elapsed() - began;
    stage_.nodes.resume(node);
  });
}

// An orderly reboot, which gives the node a moment to hand its witness over.
void Faults::shut_down(size_t node) {
  node::Node* stopping = stage_.nodes.node(node);
  if (stopping == nullptr) return;
  stage_.nodes.spawn(node, [stopping] { return stopping->groups.prepare_to_stop(true); });
  afflict(node, [this, node] { machine(node).lose_power(); }, stage_.random.between(0s, 300ms));
  afflict(node);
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
  stage_.deafened.insert(node);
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
  afflict(*leader, [this, leader] { wake_to_reads(*leader); }, stage_.random.between(1500ms, 3s));
}

void Faults::wake_to_reads(size_t node) {
  stage_.nodes.resume(node);
  stage_.read_everywhere();
}

void Faults::overload(size_t node) {
  if (!stage_.nodes.node(node) || !stage_.nodes.node(node)->ready()) return;
  const Duration until = stage_.world.elapsed() + stage_.random.between(1s, 25s);
  stage_.nodes.spawn(node, [&stage = stage_, node, until] { return shed_load(stage, node, until); });
}

void Faults::skew_clock(size_t /*node*/) {
  const Duration error = stage_.random.between(1s, stage_.random.chance(0.5) ? 1min : 48h);
  machine(bad_clock_).clock_offset = stage_.random.chance(0.5) ? error : -error;
  afflict(bad_clock_, [this] { machine(bad_clock_).clock_offset = {}; });
  // Once it has restarted, it remembers no better time.
  if (stage_.random.chance(0.5) && stage_.nodes.node(bad_clock_) != nullptr) {
    machine(bad_clock_).kill();
    afflict(bad_clock_, [] {}, 100ms);
  }
}

}  // namespace millrace::simulation
