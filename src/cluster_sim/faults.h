// Strikes the cluster: at random, at the nodes that matter most, and at the moments that matter most.
#pragma once

#include "cluster_sim/stage.h"

namespace millrace::simulation {

class Faults {
 public:
  explicit Faults(Stage& stage);

  void tick();
  // Cheap. Call it after every event, for ambushes that wait for a flush, a merge or a snapshot.
  void watch();
  // Ends every fault, and starts no more. Nodes that are down are still restarted.
  void heal();
  // Strikes once, even after heal(), with a fault that harms no disk's contents.
  void disturb(size_t node) { begin(draw(kHarmless), node); }
  // A node that is down is not restarted until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> keep_down(size_t node);

 private:
  struct Fault {
    std::string_view name;
    void (Faults::*begin)(size_t node);
    uint64_t weight;
  };

  // Strikes the first node whose metric moves.
  struct Ambush {
    std::string_view metric;
    std::vector<std::pair<const Metrics::Value*, int64_t>> watched;  // By node, with the value last seen.
  };

  static const std::vector<Fault> kMild;
  static const std::vector<Fault> kWild;
  static const std::vector<Fault> kHarmless;
  static const std::vector<Fault> kMoves;
  static const std::vector<Fault> kWildMoves;

  size_t aim();
  const Fault& draw(const std::vector<Fault>& faults);
  // False if no fault may begin now.
  bool strike(size_t node);
  void begin(const Fault& fault, size_t node);
  void on_cue(Stage::Cue cue);
  void lay_ambush();
  void renew_ambushes();
  // Marks the node as faulty, and schedules the end of the fault.
  void afflict(size_t node, Callback undo = [] {}, std::optional<Duration> length = {});
  void relieve(size_t node);
  // The node is down or paused until the result is destroyed.
  [[nodiscard]] std::shared_ptr<void> keep_away(size_t node);
  // A plot is a fault of many steps. One runs at a time, and it alone chooses the bad disk meanwhile.
  void begin_plot(Task<> plot);
  Task<> run_plot(Task<> plot);
  size_t other_than(size_t node);
  void shuffle(std::vector<size_t>& nodes);
  sim::Machine& machine(size_t node) { return stage_.nodes.machine(node); }
  void end_faults_due(Duration now);

  void kill(size_t node);
  void pause(size_t node);
  void isolate(size_t node);
  void deafen(size_t node);
  void mute(size_t node);
  void cut_one_link(size_t node);
  void lose_messages(size_t node);
  void delay_messages(size_t node);
  void strand_leader(size_t node);
  void wake_to_reads(size_t node);
  void freeze(size_t node);
  void shut_down(size_t node);
  void roll_back_machine(size_t node);
  void skew_clock(size_t node);
  void overload(size_t node);
  void cut(std::vector<std::pair<size_t, size_t>> links, size_t node, std::optional<Duration> length = {});
  void apply_cuts();

  // disk_faults.cpp
  Task<> keep_choosing_bad_disks();
  // Whether another disk may now go bad.
  Task<bool> await_repair();
  void make_bad_disk(size_t node);
  // Gives that node an empty or old disk, or its old machine.
  void forget(size_t node);
  Duration draw_restart_delay();
  void arm_crash(size_t node, const std::string& site);
  void note_damage(std::string_view how, const std::optional<std::string>& path);
  void lose_power(size_t node);
  void crash_in_write(size_t node);
  void black_out(size_t node);
  void black_out_in_writes(size_t node);
  void black_out_and_wipe(size_t node);
  void slow_disk(size_t node);
  void fill_disk(size_t node);
  void fill_all_disks(size_t node);
  void fail_writes(size_t node);
  void jam_tables(size_t node);
  void jam_all_tables(size_t node);
  void fail_reads(size_t node);
  void flip_bit(size_t node);
  void cut_file_short(size_t node);
  void spoil_sector(size_t node);
  void wipe_disk(size_t node);
  void copy_disk(size_t node);
  void restore_disk(size_t node);
  void change_machine(size_t node);
  void return_to_old_machine(size_t node);
  void swap_majority(size_t node);
  void swap_majority_on_old_machine(size_t node);
  void wake_leader_to_a_forgetful_follower(size_t node);
  Task<> plot_wake_leader_to_a_forgetful_follower();
  Task<> plot_swap_majority(void (Faults::*forget)(size_t node));
  Task<> plot_swap_majority_on_old_machine();

  // moves.cpp
  void grow(size_t node);
  void drain(size_t node);
  void remove(size_t node);
  void move_there_and_back(size_t node);
  void outlive_newcomers(size_t node);
  Task<> drain_for_a_while(size_t node);
  Task<> remove_and_start_again(size_t node);
  Task<> plot_move_there_and_back();
  Task<> plot_outlive_newcomers();
  Task<bool> set_state(size_t node, catalog::NodeState state);
  Task<bool> move_replica(partition::PartitionId partition, size_t from, size_t to);
  std::vector<size_t> holders_of(partition::PartitionId partition) const;
  // False if that takes longer than a move should.
  Task<bool> await(std::function<bool()> done);

  Stage& stage_;
  Duration next_at_;
  Duration calm_until_{};  // Or until an ambush is sprung.
  std::map<std::string_view, Ambush> ambushes_;
  std::multimap<Duration, std::pair<size_t, Callback>> endings_;
  std::vector<size_t> afflictions_;
  std::multiset<std::pair<size_t, size_t>> cuts_;
  Duration next_move_at_;
  std::map<size_t, sim::Machine::Image> copies_;        // By node.
  std::map<size_t, sim::Machine::Image> old_machines_;  // By node.
  // The promises cover one bad disk at a time, and one wrong clock.
  size_t bad_disk_;
  uint64_t harms_ = 0;  // To it, since the cluster was last healthy.
  uint64_t repairs_ = 0;
  bool just_wiped_ = false;
  bool just_damaged_ = false;
  const size_t bad_clock_;
  TaskScope errands_;
  TaskScope plot_;
};

}  // namespace millrace::simulation
