#include "cluster_sim/loss.h"

#include <list>

#include "catalog/replication/rejoin.h"
#include "cluster_sim/faults.h"
#include "cluster_sim/sql_clients.h"

namespace millrace::simulation {
namespace {

constexpr Duration kPatience = 60s;
constexpr Duration kStep = 5s;  // Of event time.
constexpr Timestamp kBeforeAllWindows = Scenario::kFirstEventTime - 1min;

// The metrics that move as a recovery gets on.
constexpr std::array<std::string_view, 4> kMoments = {"recovery_plans_stored_total", "recoveries_total",
                                                      "raft_elections_total",
                                                      "raft_membership_changes_total"};

using Windows = std::map<Timestamp, WindowRows>;  // By end. Only those that have rows.

// Keeps the last window version of each closed window, and resumes by its cursor.
struct Listener {
  const ViewSpec& view;
  Seat seat;
  std::string cursor;
  Windows windows;
};

class Loss {
 public:
  Loss(Stage& stage, Timestamp watermark, const std::optional<Publications>& publications)
      : stage_(stage), watermark_(watermark), publications_(publications) {}

  // The processes hold tasks that refer to this.
  ~Loss() {
    for (size_t index = 0; index < stage_.nodes.size(); ++index) stage_.nodes.machine(index).kill();
  }

  void play() {
    for (size_t index = 0; index < stage_.nodes.size(); ++index) stage_.nodes.start(index);
    for (const ViewSpec& view : stage_.scenario.views) listeners_.push_back({view, Seat(stage_)});
    await_health();
    for (const Reading& reading : scan()) safe_[reading.key] = sent_[reading.key] = reading.load;
    write_steps(true);
    await_health();
    wait(2s);
    strike();
    await_health();
    write_steps(true);
    watermark_ += 30s;
    seal();
    judge();
    ++stage_.counters["losses_accepted"];
  }

 private:
  void strike() {
    std::vector<size_t> voters = draw_voters();
    std::ranges::rotate(voters, voters.begin() + stage_.random.below(voters.size()));
    const bool only_reboots = stage_.random.chance(0.25);
    const bool survivor_is_behind = stage_.random.chance(0.7);
    if (survivor_is_behind) stage_.nodes.machine(voters[0]).kill();
    write_steps(only_reboots);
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

  void insert(Timestamp time, bool is_safe) {
    std::vector<std::string> rows;
    for (int32_t meter = 0; meter < stage_.scenario.meters; ++meter) {
      const auto load = static_cast<int32_t>(stage_.random.below(Scenario::kLoadMax));
      sent_[{time, meter}] = load;
      if (is_safe) safe_[{time, meter}] = load;
      rows.push_back(fmt::format("({}, {}, {}, {})", meter, literal(time), meter % Scenario::kFeeders, load));
    }
    sql(fmt::format("INSERT INTO readings (meter, ts, feeder, load) VALUES {}", fmt::join(rows, ", ")));
  }

  void seal() { sql(fmt::format("CALL seal('readings', {})", literal(watermark_))); }

  void write_steps(bool is_safe) {
    for (uint64_t steps = 1 + stage_.random.below(3); steps > 0; --steps) {
      insert(watermark_ + 1s, is_safe);
      watermark_ += kStep;
      seal();
    }
  }

  void restate() {
    const Timestamp time = watermark_ - kStep * (1 + stage_.random.below(4)) + 2s;
    insert(time, false);
    sql(fmt::format("CALL restate('readings', {}, {})", literal(time), literal(time + 1s)));
  }

  std::vector<Reading> scan() { return readings_in(sql("SELECT meter, ts, load FROM readings")); }

  void judge() {
    Model model(stage_.scenario, stage_.world);
    for (const Reading& reading : scan()) {
      const auto sent = sent_.extract(reading.key);
      require(sent && sent.mapped() == reading.load, "meter {} at {} is there twice, or was never sent",
              reading.key.meter, show(reading.key.time));
      safe_.erase(reading.key);
      model.offer(reading, false);
      model.on_outcome(reading, partition::Outcome::kSaved);
    }
    require(safe_.empty(), "{} records that the survivors had are gone", safe_.size());
    stage_.counters["records_given_up"] += std::ssize(sent_);

    for (const Listener& listener : listeners_) {
      const ViewSpec& view = listener.view;
      Windows expected;
      for (Timestamp end = floor_to(kBeforeAllWindows, view.slide); end <= watermark_; end += view.slide) {
        WindowRows rows = *model.window(view, end);
        if (!rows.empty()) expected[end] = std::move(rows);
      }
      Windows read;
      for (const Batch& batch : sql("SELECT * FROM " + view.name)) {
        for (size_t row = 0; row < batch.rows; ++row)
          add_row(read[timestamp(batch.columns[1].as<int64_t>()[row])], batch, row);
      }
      expect_same(read, expected, "reading " + view.name);
      std::ignore = is_reached([&] { return listener.windows == expected; });
      expect_same(listener.windows, expected, "the subscriber of " + view.name);
    }
    const auto wrong = [&] { return publications_ ? publications_->difference(model, watermark_) : ""; };
    std::ignore = is_reached([&] { return wrong().empty(); });
    require(wrong().empty(), "after the loss, {} differs from the table", wrong());
  }

  static void expect_same(const Windows& got, const Windows& expected, std::string_view who) {
    const auto [one, other] = std::ranges::mismatch(got, expected);
    const Timestamp end = std::min(one == got.end() ? kEndOfTime : one->first,
                                   other == expected.end() ? kEndOfTime : other->first);
    if (end == kEndOfTime) return;
    throw Error(sqlstate::kInternal, "after the loss, {} differs from the table in the window ending at {}",
                who, show(end));
  }

  Task<> listen(Listener& listener, node::Node& node, const sim::Machine& machine, window::ViewPtr view) {
    window::SubscribeRequest request{
        .views = {view}, .emit = window::Emit::kFinal, .from = kBeforeAllWindows};
    if (!listener.cursor.empty()) request.after = {listener.cursor};
    WindowRows rows;
    try {
      for (const auto subscription = node.windows.subscribe(std::move(request));;) {
        const std::vector<window::EventPtr> events = co_await subscription->next();
        if (!machine.running()) co_return;
        for (const window::EventPtr& event : events) {
          if (event->type != window::Event::Type::kWindow) continue;
          for (size_t row = 0; row < event->rows.rows; ++row) add_row(rows, event->rows, row);
          if (event->more) continue;
          spdlog::debug("{} has a {} window ending at {}, of {} rows", view->name, name_of(event->status),
                        show(event->window.end), rows.size());
          if (!event->cursor.empty()) listener.cursor = event->cursor;
          if (event->status != window::Status::kFinal && event->status != window::Status::kRestated) {
            rows.clear();
            continue;
          }
          listener.windows.erase(event->window.end);
          if (!rows.empty()) listener.windows[event->window.end] = std::exchange(rows, {});
        }
      }
    } catch (const Error& error) {
      if (machine.running()) stage_.fail("a subscription failed: " + error.message());
    }
  }

  void seat_listeners() {
    for (Listener& listener : listeners_) {
      if (!listener.seat.keep()) continue;
      const size_t at = listener.seat.node();
      node::Node& node = *stage_.nodes.node(at);
      const window::ViewPtr view = catalog::find(node.catalog.state()->views, listener.view.name);
      if (!view) {
        listener.seat.leave();
        continue;
      }
      stage_.nodes.spawn(at, [this, &listener, &node, at, view] {
        return listen(listener, node, stage_.nodes.machine(at), view);
      });
    }
  }

  // Until it has had an answer. Late rows are one.
  std::vector<Batch> sql(const std::string& text) {
    spdlog::debug("{}", text.substr(0, 100));
    std::optional<std::vector<Batch>> answer;
    bool is_asking = false;
    std::string failure;
    const auto ask = [&](size_t at) -> Task<> {
      try {
        answer = co_await run_sql(*stage_.nodes.node(at), text);
      } catch (const Error& error) {
        if (error.code() == "22000") answer.emplace();
        failure = error.message();
      }
      is_asking = false;
    };
    const bool is_answered = is_reached([&] {
      if (const auto at = answer || is_asking ? std::nullopt : stage_.draw_node()) {
        is_asking = true;
        stage_.nodes.spawn(*at, [&ask, at] { return ask(*at); });
      }
      return answer.has_value();
    });
    require(is_answered, "{} had no answer: {}{}", text.substr(0, 60), failure, stage_.nodes.trouble());
    return std::move(*answer);
  }

  void await_health() {
    const std::string troubles = run("`status --wait`", stage_.operators.await_health(kPatience - 10s));
    require(troubles.empty(), "`status --wait` failed:{}{}", troubles, stage_.nodes.trouble());
  }

  std::string run(std::string_view what, Task<std::string> command) {
    std::optional<std::string> outcome;
    const auto keep = [&]() -> Task<> { outcome = co_await command; };
    TaskScope running;
    running.spawn(keep());
    run_until(what, [&] { return outcome.has_value(); });
    return *outcome;
  }

  void wait(Duration time) {
    run_until("time to pass",
              [&, end = stage_.world.elapsed() + time] { return stage_.world.elapsed() >= end; });
  }

  void run_until(std::string_view what, const std::function<bool()>& done) {
    if (!is_reached(done))
      throw Error(sqlstate::kInternal, "waited in vain for {}{}", what, stage_.nodes.trouble());
  }

  bool is_reached(const std::function<bool()>& done) {
    for (const Duration deadline = stage_.world.elapsed() + kPatience; !done();) {
      if (stage_.world.elapsed() > deadline) return false;
      seat_listeners();
      stage_.world.run_for(100ms);
      require(stage_.failure.empty(), "stopping");
    }
    return true;
  }

  Stage& stage_;
  Timestamp watermark_;
  const std::optional<Publications>& publications_;
  std::map<Key, int32_t> sent_;
  std::map<Key, int32_t> safe_;  // Those that no loss may take.
  std::list<Listener> listeners_;
};

}  // namespace

void suffer_loss(Stage& stage, Timestamp watermark, const std::optional<Publications>& publications) {
  std::ranges::fill(stage.sound_since, Duration::zero());
  Loss(stage, watermark, publications).play();
}

}  // namespace millrace::simulation
