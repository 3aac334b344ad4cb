#include "cluster_sim/loss.h"

#include "catalog/replication/rejoin.h"
#include "cluster_sim/epilogue.h"
#include "cluster_sim/faults.h"

namespace millrace::simulation {
namespace {

// The metrics that move as a recovery gets on.
constexpr std::array<std::string_view, 4> kMoments = {"recovery_plans_stored_total", "recoveries_total",
                                                      "raft_elections_total",
                                                      "raft_membership_changes_total"};

class Loss : Epilogue {
 public:
  Loss(Stage& stage, Timestamp watermark) : Epilogue(stage, watermark) {}

  void play(const OutdatedCopy& outdated_copy) {
    const Timestamp first = watermark_;
    subscribe();
    await_health();
    write_steps(true);
    await_health();
    wait(2s);
    strike();
    await_health();
    write_steps(true);
    judge_views();
    await_last_word([&] { return outdated_copy(watermark_); });
    for (const auto& [key, history] : stage_.model.readings.within({first}))
      stage_.counters["records_given_up"] += history.front().tries == 0 ? 1 : 0;
    ++stage_.counters["losses_accepted"];
  }

 private:
  void strike() {
    std::vector<size_t> voters = draw_voters();
    std::ranges::rotate(voters, voters.begin() + stage_.random.below(voters.size()));
    const bool only_reboots = stage_.random.chance(0.25);
    const bool survivor_is_behind = stage_.random.chance(0.7);
    if (survivor_is_behind) stage_.nodes.machine(voters[0]).kill();
    const Timestamp last_safe = watermark_ - kStep + 1s;
    write_steps(only_reboots);
    if (stage_.scenario.corrects) correct(last_safe);
    if (stage_.scenario.has_dimensions) rewire(last_safe);
    if (stage_.random.chance(0.5)) restate();
    wait(stage_.random.between(0s, stage_.random.chance(0.7) ? 1s : 15s));

    std::vector<size_t> away;
    if (only_reboots) {
      spdlog::warn("n{} reboots", voters[2]);
      stage_.nodes.machine(voters[2]).lose_power();
      stage_.nodes.start(voters[2]);
    }
    for (const size_t index : std::span(voters).subspan(1, only_reboots ? 1 : 2)) {
      const bool keeps_disk = stage_.random.chance(0.4);
      spdlog::warn("n{} is lost{}", index, keeps_disk ? ", and keeps its disk" : "");
      keeps_disk ? stage_.nodes.machine(index).kill() : stage_.nodes.machine(index).wipe_disk();
      away.push_back(index);
    }
    if (survivor_is_behind) stage_.nodes.start(voters[0]);
    // Those that return empty are survivors like any other.
    std::erase_if(away, [&](size_t index) {
      const bool returns = stage_.nodes.machine(index).volume().files().empty() && stage_.random.chance(0.3);
      if (returns) stage_.nodes.start(index);
      return returns;
    });
    wait(stage_.random.between(2s, 10s));
    recover(away);
    bring_back(away, stage_.nodes.node(voters[0])->rpc.cluster());
    stage_.nodes.check_agreement();
  }

  void recover(const std::vector<size_t>& away) {
    std::set<Address> give_up;
    for (const size_t index : away) give_up.insert(stage_.nodes.addresses()[index]);
    if (stage_.random.chance(0.6)) recover_amid_faults(away, give_up);
    const std::string complaint = run("`recover`", stage_.operators.accept_loss(give_up));
    require(complaint.empty(), "`recover` failed:\n{}{}", complaint, stage_.nodes.trouble());
  }

  // Faults strike as the survivors take up the plan and as their groups elect. The command may be killed too.
  void recover_amid_faults(const std::vector<size_t>& away, const std::set<Address>& give_up) {
    Faults faults(stage_);
    faults.heal();
    std::vector<std::shared_ptr<void>> down;
    down.reserve(away.size());
    for (const size_t index : away) down.push_back(faults.keep_down(index));
    const auto run_for = [&](Duration time, const std::function<bool()>& done) {
      for (const Duration end = stage_.world.elapsed() + time; stage_.world.elapsed() < end && !done();) {
        faults.tick();
        seat_listeners();
        stage_.world.run_until(done, std::min<Duration>(100ms, end - stage_.world.elapsed()));
      }
    };
    for (uint64_t tries = 1 + stage_.random.below(3); tries > 0; --tries) {
      const auto command = [&]() -> Task<> { std::ignore = co_await stage_.operators.accept_loss(give_up); };
      const std::string_view moment = stage_.random.pick(kMoments);
      const int64_t before = count(moment);
      TaskScope running;
      running.spawn(command());
      run_for(20s, [&] { return running.size() == 0 || count(moment) != before; });
      run_for(stage_.random.between(0s, stage_.random.chance(0.5) ? 2ms : 300ms), [] { return false; });
      if (stage_.random.chance(0.3)) running.cancel();
      const size_t index = stage_.random.below(stage_.nodes.size());
      if (std::ranges::count(away, index) == 0) faults.disturb(index);
      ++stage_.counters["recoveries_disturbed"];
      run_for(stage_.random.between(0s, 10s), [] { return false; });
    }
    faults.heal();
    run_for(5s, [] { return false; });
    stage_.on_cue = [](Stage::Cue) {};
  }

  int64_t count(std::string_view metric) {
    int64_t total = 0;
    for (size_t index = 0; index < stage_.nodes.size(); ++index)
      total += stage_.nodes.machine(index).runtime().metrics()[metric];
    return total;
  }

  // One with the disk of an earlier incarnation must stop. No client is seated meanwhile.
  void bring_back(const std::vector<size_t>& away, Rpc::ClusterTag incarnation) {
    std::vector<size_t> old;
    for (const size_t index : away) {
      stage_.nodes.start(index);
      const Rpc::ClusterTag own = stage_.nodes.node(index)->rpc.cluster();
      if (own != 0 && own != incarnation) old.push_back(index);
      if (own == 0) {
        std::ignore = stage_.world.run_until([&] { return stage_.nodes.node(index)->ready(); }, 10s);
        if (stage_.nodes.node(index)->rpc.cluster() != incarnation) old.push_back(index);
      }
    }
    for (const size_t index : old) {
      require(
          stage_.world.run_until([&] { return stage_.nodes.node(index)->catalog.stop().has_value(); }, 20s),
          "n{} was given up, and does not stop", index);
    }
    for (const size_t index : old) {
      sim::Machine& machine = stage_.nodes.machine(index);
      machine.start();
      stage_.world.run(catalog::set_aside_to_rejoin(machine.runtime(), stage_.nodes.addresses()));
      require(machine.volume().files().contains("set-aside-1/catalog"), "n{} has set nothing aside", index);
      stage_.nodes.start(index);
      ++stage_.counters["nodes_rejoined"];
    }
  }

  std::vector<size_t> draw_voters() {
    const auto partition = static_cast<uint32_t>(stage_.random.below(stage_.scenario.partitions));
    const std::array<consensus::GroupId, 3> groups = {
        {{Scenario::kTable, partition}, {Scenario::kTable, partition::kClock}, {catalog::kKeepers, 0}}};
    const consensus::GroupId group = stage_.random.pick(groups);
    run_until("a leader", [&] { return stage_.nodes.leader_of(group).has_value(); });
    std::vector<size_t> voters;
    const node::Node& leader = *stage_.nodes.node(*stage_.nodes.leader_of(group));
    for (const Address& voter : leader.groups.find(group)->members().voters)
      voters.push_back(*stage_.nodes.index_of(voter));
    require(voters.size() == 3, "a healthy group has {} voters", voters.size());
    return voters;
  }

  void correct(Timestamp time) {
    Ledger& readings = stage_.model.readings;
    const Row row = readings.offer_next_version({time, 1}, Scenario::kLoadMax);
    sql(edit_statement(kReadings, row.key, 1, row));
    readings.offer_deletion({time, 2}, 1);
    sql(edit_statement(kReadings, {time, 2}, 1, std::nullopt));
  }

  void rewire(Timestamp time) {
    for (Ledger* dimension : {&stage_.model.wiring, &stage_.model.districts}) {
      const auto value = static_cast<int32_t>(stage_.random.below(dimension->table().values));
      dimension->offer_next_version({time, 1}, value);
      sql(fmt::format("INSERT INTO {} VALUES (1, {}, {}, 1)", dimension->table().name, literal(time), value));
    }
  }

  void restate() {
    const Timestamp time = watermark_ - kStep * (1 + stage_.random.below(4)) + 2s;
    insert(time, false);
    sql(fmt::format("CALL restate('readings', {}, {})", literal(time), literal(time + 1s)));
  }
};

}  // namespace

void suffer_loss(Stage& stage, Timestamp watermark, const OutdatedCopy& outdated_copy) {
  Loss(stage, watermark).play(outdated_copy);
}

}  // namespace millrace::simulation
