// The part of Faults that strikes disks and power.
#include "cluster_sim/faults.h"

namespace millrace::simulation {
namespace {

// Parts of the paths that the log, flushes and merges write to. The first is in all.
constexpr std::array kCrashSites = {"", "log/", ".component", "manifest"};

}  // namespace

// As an operator might replace disks one after another, the moment that the cluster says that it is whole.
Task<> Faults::keep_choosing_bad_disks() {
  for (;; co_await stage_.operators.wait(100ms)) {
    if (plot_.size() > 0 || (!just_wiped_ && !stage_.random.chance(0.1))) continue;
    if (!co_await await_repair() || plot_.size() > 0) continue;
    const size_t aimed = aim();
    make_bad_disk(aimed != bad_disk_ ? aimed : other_than(bad_disk_));
    if (std::exchange(just_damaged_, false)) ++stage_.counters["damage_repaired_under_faults"];
    if (!std::exchange(just_wiped_, false)) continue;
    ++stage_.counters["disks_wiped_in_turn"];
    wipe_disk(bad_disk_);
  }
}

// A disk that was changed while its node was down goes bad only as the node starts.
Task<bool> Faults::await_repair() {
  const std::tuple before(bad_disk_, harms_, repairs_);
  if (harms_ == 0) co_return true;
  const bool still_bad = !stage_.nodes.node(bad_disk_) || !stage_.nodes.damage().empty() ||
                         machine(bad_disk_).disk_faults.read_failure_chance > 0;
  if (still_bad || !(co_await stage_.operators.await_health(10s)).empty()) co_return false;
  // The answer says nothing of a harm that was done since the question.
  if (before == std::tuple(bad_disk_, harms_, repairs_)) {
    harms_ = 0;
    ++repairs_;
  }
  co_return harms_ == 0;
}

// Its copy may be from long ago, before any number of moves.
void Faults::make_bad_disk(size_t node) {
  spdlog::warn("n{} may now have a bad disk", node);
  bad_disk_ = node;
  if (!copies_.contains(node) || stage_.random.chance(0.5)) copy_disk(node);
}

void Faults::forget(size_t /*node*/) {
  const uint64_t way = stage_.random.below(3);
  if (way == 0 && old_machines_.contains(bad_disk_)) return return_to_old_machine(bad_disk_);
  way == 1 ? restore_disk(bad_disk_) : wipe_disk(bad_disk_);
}

void Faults::lose_power(size_t node) {
  machine(node).lose_power();
  afflict(node);
}

void Faults::arm_crash(size_t node, const std::string& site) {
  const auto count = [this, site] {
    ++stage_.counters["crashes_writing_" + (site.empty() ? "anything" : site)];
  };
  machine(node).disk_faults.crash = {.writes_before = stage_.random.below(site.empty() ? 40 : 8),
                                     .path_part = site,
                                     .power_lost = stage_.random.chance(0.6),
                                     .on_crash = count};
}

void Faults::crash_in_write(size_t node) {
  arm_crash(node, stage_.random.pick(kCrashSites));
  afflict(node, [this, node] { machine(node).disk_faults.crash.reset(); });
}

void Faults::black_out(size_t /*node*/) {
  for (size_t node = 0; node < stage_.nodes.size(); ++node) lose_power(node);
}

// A job runs at one instant, so only a crash inside one finds anything unsynced.
void Faults::black_out_in_writes(size_t /*node*/) {
  const auto left = std::make_shared<size_t>(stage_.nodes.size());
  const auto count = [this, left] {
    if (--*left == 0) ++stage_.counters["writes_torn_on_all_nodes"];
  };
  for (size_t node = 0; node < stage_.nodes.size(); ++node) {
    machine(node).disk_faults.crash = {.writes_before = 1, .power_lost = true, .on_crash = count};
    afflict(node, [this, node] { machine(node).lose_power(); }, 300ms);
  }
}

void Faults::black_out_and_wipe(size_t node) {
  black_out(node);
  ++harms_;
  machine(bad_disk_).wipe_disk();
}

void Faults::slow_disk(size_t node) {
  machine(node).disk_faults.latency = stage_.random.between(1ms, stage_.random.chance(0.2) ? 3s : 300ms);
  afflict(node, [this, node] { machine(node).disk_faults.latency = {}; });
}

// All at once, or leaving a little room for the node to use up.
void Faults::fill_disk(size_t node) {
  const uint64_t room =
      stage_.random.chance(0.3) ? 0 : stage_.random.below(stage_.scenario.log_bytes_max / 8);
  machine(node).disk_faults.capacity_bytes = machine(node).volume().used_bytes() + room;
  afflict(node, [this, node] { machine(node).disk_faults.capacity_bytes.reset(); });
}

void Faults::fill_all_disks(size_t /*node*/) {
  for (size_t node = 0; node < stage_.nodes.size(); ++node) fill_disk(node);
}

void Faults::fail_writes(size_t node) {
  machine(node).disk_faults.write_failure_chance = stage_.random.chance(0.5) ? 0.02 : 0.2;
  afflict(node, [this, node] { machine(node).disk_faults.write_failure_chance = 0; });
}

// The log can still be written, so it must not grow for ever.
void Faults::jam_tables(size_t node) {
  machine(node).disk_faults.unwritable_prefix = "tables/";
  afflict(
      node, [this, node] { machine(node).disk_faults.unwritable_prefix.reset(); },
      stage_.random.between(1s, 30s));
}

void Faults::jam_all_tables(size_t /*node*/) {
  for (size_t node = 0; node < stage_.nodes.size(); ++node) jam_tables(node);
}

void Faults::fail_reads(size_t /*node*/) {
  ++harms_;
  machine(bad_disk_).disk_faults.read_failure_chance = 0.2;
  afflict(bad_disk_, [this, node = bad_disk_] { machine(node).disk_faults.read_failure_chance = 0; });
}

void Faults::note_damage(std::string_view how, const std::optional<std::string>& path) {
  if (!path) return;
  spdlog::warn("n{}'s {} has {}", bad_disk_, *path, how);
  ++harms_;
  just_damaged_ = true;
  for (const char* kind : {"log/", ".component", "manifest", "clock", "catalog"}) {
    if (path->contains(kind)) ++stage_.counters[fmt::format("damage_to_{}", kind)];
  }
}

void Faults::flip_bit(size_t /*node*/) {
  for (size_t flips = 1 + stage_.random.below(4); flips > 0; --flips)
    note_damage("a flipped bit", machine(bad_disk_).flip_bit());
  if (stage_.random.chance(0.5)) kill(bad_disk_);
}

void Faults::cut_file_short(size_t /*node*/) {
  note_damage("lost its end", machine(bad_disk_).cut_file_short());
  if (stage_.random.chance(0.5)) kill(bad_disk_);
}

// Only in a component: a node that cannot read any other file refuses to start.
void Faults::spoil_sector(size_t /*node*/) {
  note_damage("a bad sector", machine(bad_disk_).spoil_sector(".component"));
}

void Faults::wipe_disk(size_t /*node*/) {
  spdlog::warn("n{}'s disk is wiped", bad_disk_);
  ++harms_;
  just_wiped_ = stage_.random.chance(0.7);
  machine(bad_disk_).wipe_disk();
  if (stage_.random.chance(0.3)) arm_crash(bad_disk_, "incoming/");  // As it catches up.
  afflict(bad_disk_, [] {}, draw_restart_delay());
}

void Faults::copy_disk(size_t /*node*/) { copies_[bad_disk_] = machine(bad_disk_).take_image(); }

// The hypervisor tells of it. Peers alone would not do here, since they too lose their memory.
void Faults::roll_back_machine(size_t /*node*/) {
  spdlog::warn("n{} is rolled back with its memory", bad_disk_);
  ++harms_;
  machine(bad_disk_).roll_back(copies_.at(bad_disk_));
  ++machine(bad_disk_).generation;
  stage_.nodes.note_old_disk(bad_disk_);
  afflict(bad_disk_, [] {}, draw_restart_delay());
}

void Faults::restore_disk(size_t /*node*/) {
  const bool reboots = stage_.random.chance(0.5);
  spdlog::warn("n{}'s disk is old{}", bad_disk_, reboots ? ", after a reboot" : "");
  ++stage_.counters[reboots ? "old_disks_with_reboot" : "old_disks_without_reboot"];
  ++harms_;
  if (reboots) machine(bad_disk_).lose_power();
  machine(bad_disk_).restore_disk(copies_.at(bad_disk_).disk);
  stage_.nodes.note_old_disk(bad_disk_);
  afflict(bad_disk_, [] {}, draw_restart_delay());
}

// The node is stopped, and started with its data on a machine that has no witness.
void Faults::change_machine(size_t /*node*/) {
  spdlog::warn("n{} moves to a new machine", bad_disk_);
  sim::Machine& machine = this->machine(bad_disk_);
  machine.kill();
  old_machines_[bad_disk_] = machine.take_image();
  machine.roll_back({.disk = machine.copy_disk()});
  afflict(bad_disk_, [] {}, draw_restart_delay());
}

// Its disk is old there, and so is its witness. The machine that it leaves is the old one from then on.
void Faults::return_to_old_machine(size_t /*node*/) {
  if (!old_machines_.contains(bad_disk_)) return;
  spdlog::warn("n{} returns to its old machine", bad_disk_);
  ++stage_.counters["returns_to_an_old_machine"];
  ++harms_;
  sim::Machine& machine = this->machine(bad_disk_);
  machine.kill();
  machine.roll_back(std::exchange(old_machines_[bad_disk_], machine.take_image()));
  stage_.nodes.note_old_disk(bad_disk_);
  afflict(bad_disk_, [] {}, draw_restart_delay());
}

// Mostly short, so that the node is back while the rest of a plot lasts.
Duration Faults::draw_restart_delay() {
  return stage_.random.between(0s, stage_.random.chance(0.7) ? 500ms : 8s);
}

void Faults::swap_majority(size_t /*node*/) { begin_plot(plot_swap_majority(&Faults::forget)); }

void Faults::swap_majority_on_old_machine(size_t /*node*/) {
  begin_plot(plot_swap_majority_on_old_machine());
}

// One node misses some writes. Then, just as it returns, another that has them forgets them, and the rest go
// down.
Task<> Faults::plot_swap_majority(void (Faults::*forget)(size_t node)) {
  const size_t behind = other_than(bad_disk_);
  copy_disk(bad_disk_);
  std::shared_ptr<void> away = keep_away(behind);
  co_await stage_.operators.wait(stage_.random.between(0s, 4s));
  (this->*forget)(bad_disk_);
  for (size_t node = 0; node < stage_.nodes.size(); ++node) {
    if (node != behind && node != bad_disk_) kill(node);
  }
}

Task<> Faults::plot_swap_majority_on_old_machine() {
  change_machine(bad_disk_);
  co_await stage_.operators.wait(stage_.random.between(0s, 3s));
  co_await plot_swap_majority(&Faults::return_to_old_machine);
}

void Faults::wake_leader_to_a_forgetful_follower(size_t /*node*/) {
  begin_plot(plot_wake_leader_to_a_forgetful_follower());
}

// A leader sleeps through its replacement. One of the two that deposed it forgets that, and the other is cut
// off from both as it wakes.
Task<> Faults::plot_wake_leader_to_a_forgetful_follower() {
  if (!co_await await_repair()) co_return;
  const auto partition = static_cast<partition::PartitionId>(stage_.random.below(stage_.scenario.partitions));
  const std::optional<size_t> leader = stage_.nodes.leader_of({Scenario::kTable, partition});
  if (!leader) co_return;
  std::vector<size_t> followers = holders_of(partition);
  std::erase(followers, *leader);
  shuffle(followers);
  const size_t forgetful = followers[0];
  const size_t other = followers[1];
  make_bad_disk(forgetful);
  copy_disk(forgetful);

  const Duration asleep = stage_.random.between(1500ms, 4s);
  cut({{other, *leader}}, *leader, asleep + 4s);
  cut({{forgetful, *leader}}, *leader, asleep);
  stage_.nodes.pause(*leader);
  afflict(*leader, [this, leader] { wake_to_reads(*leader); }, asleep + stage_.random.between(500ms, 1s));
  co_await stage_.operators.wait(asleep - 100ms);
  cut({{other, forgetful}}, forgetful, 4s);
  forget(forgetful);
  ++stage_.counters["deposed_leaders_with_a_forgetful_follower"];
}

}  // namespace millrace::simulation
