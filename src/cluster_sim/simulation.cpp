#include "cluster_sim/simulation.h"

#include <list>

#include "cluster_sim/backups.h"
#include "cluster_sim/column_adder.h"
#include "cluster_sim/corrector.h"
#include "cluster_sim/faults.h"
#include "cluster_sim/loss.h"
#include "cluster_sim/publications.h"
#include "cluster_sim/retention_changer.h"
#include "cluster_sim/sql_clients.h"
#include "cluster_sim/subscriber.h"
#include "cluster_sim/topology.h"

namespace millrace::simulation {
namespace {

constexpr Duration kTick = 100ms;
// For each step after the healing.
constexpr Duration kPatience = 60s;
// Past the end of every window that has records.
constexpr Duration kLongestWindow = 30s;
constexpr Duration kChangeDelayMax = 60s;
constexpr double kBackupChance = 0.3;
constexpr double kLossChance = 0.2;

class Run {
 public:
  explicit Run(uint64_t seed) : stage_(seed) {
    if (seed % 3 == 0) corrector_.emplace(stage_);
    if (seed % 3 == 1) topology_.emplace(stage_);
    if (seed % 2 == 1) publications_.emplace(stage_);
  }

  // The processes hold tasks that refer to the clients, so they end first.
  ~Run() {
    for (size_t index = 0; index < stage_.nodes.size(); ++index) stage_.nodes.machine(index).kill();
  }

  Verdict play() {
    stage_.check([&] {
      set_up();
      run_for(stage_.scenario.duration);
      faults_->heal();
      finish_work();
      judge();
      if (!stage_.scenario.retention && stage_.random.chance(kLossChance))
        suffer_loss(stage_, last_end_ + kLongestWindow, publications_);
    });
    Verdict verdict{stage_.failure, stage_.scenario.describe(), stage_.counters, stage_.random.next()};
    verdict.counters.merge(stage_.nodes.counters());
    return verdict;
  }

 private:
  void set_up() {
    stage_.operators.found_cluster();
    require(stage_.world.run_until([&] { return stage_.nodes.node(0)->ready(); }),
            "the cluster did not form");

    std::vector<std::string> statements = {stage_.scenario.create_statement(), ColumnAdder::kCreateStatement};
    if (stage_.scenario.retention) statements.emplace_back(RetentionChanger::kCreateStatement);
    for (size_t feed = 0; feed < stage_.scenario.feeds; ++feed) {
      statements.push_back(fmt::format("CALL open_feed('readings', '{}')", Feeds::name(feed)));
    }
    statements.push_back(stage_.scenario.views.front().create_statement());
    if (corrector_) std::ranges::copy(Corrector::create_statements(), std::back_inserter(statements));
    if (topology_) std::ranges::copy(Topology::create_statements(), std::back_inserter(statements));
    if (publications_) std::ranges::copy(publications_->create_statements(), std::back_inserter(statements));
    for (const std::string& statement : statements)
      stage_.world.run(run_sql(*stage_.nodes.node(0), statement));

    for (const ViewSpec& view : stage_.scenario.views) subscribers_.emplace_back(stage_, view);
    subscribers_.emplace_back(stage_, stage_.random.pick(stage_.scenario.views));
    faults_.emplace(stage_);
    if (stage_.random.chance(kBackupChance)) backups_.emplace(stage_);
  }

  void finish_work() {
    run_until("the restore", kPatience, [&] { return !backups_ || backups_->finished(); });
    run_until("every replica to be at work", kPatience, [&] { return stage_.nodes.trouble().empty(); });
    run_until("damage to be repaired", kPatience,
              [&] { return (stage_.nodes.damage() + stage_.nodes.trouble()).empty(); });
    await_health();
    run_until("the administrator to finish", kPatience, [&] { return sql_.finished(); });
    last_end_ = floor_to(stage_.scenario.event_time(stage_.world.elapsed()), 1s) + kLongestWindow;
    feeds_.finish(last_end_ + kLongestWindow);
    run_until("the feeds to finish", kPatience, [&] { return feeds_.finished(); });
    changed_until_ = stage_.world.elapsed();
    run_until("the last finals", kPatience, [&] {
      return std::ranges::all_of(subscribers_,
                                 [&](const Subscriber& one) { return one.final_through() >= last_end_; });
    });
  }

  void await_health() {
    std::optional<std::string> troubles;
    const auto ask = [&]() -> Task<> { troubles = co_await stage_.operators.await_health(kPatience); };
    TaskScope asking;
    asking.spawn(ask());
    run_until("`status --wait` to end", 2 * kPatience, [&] { return troubles.has_value(); });
    require(troubles->empty(), "`status --wait` failed:{}{}", *troubles, stage_.nodes.trouble());
  }

  void judge() {
    const TimeRange all{Scenario::kFirstEventTime - 1min, last_end_};
    read_somewhere([&](size_t at) { return sql_.scan(at, all.begin); });
    stage_.model.close();
    for (const Subscriber& subscriber : subscribers_) await_changes(subscriber);
    if (publications_) await_publications(*publications_);
    read_somewhere(
        [&](size_t at) { return sql_.aggregate(at, std::max(all.begin, stage_.model.kept_from())); });
    read_somewhere([&](size_t at) { return column_adder_.read_back(at); });
    if (corrector_) read_somewhere([&](size_t at) { return corrector_->read_back(at); });
    if (corrector_) read_somewhere([&](size_t at) { return corrector_->check_purge(at); });
    if (topology_) read_somewhere([&](size_t at) { return topology_->read_back(at); });
    for (const ViewSpec& view : stage_.scenario.views) {
      read_somewhere([&](size_t at) { return sql_.read_view(at, view, all); });
    }
    read_restored();
    // Followers must hold the same records as the leaders that were just read.
    const Model::Moment closed_at = stage_.model.now();
    faults_.reset();
    stage_.on_cue = [](Stage::Cue) {};
    stage_.nodes.machine(stage_.random.below(stage_.nodes.size())).kill();
    read_somewhere([&](size_t at) { return sql_.scan(at, std::max(all.begin, stage_.model.kept_from())); });
    require(stage_.model.now() == closed_at, "a second reading of the table found more records");
    read_restored();

    sql_.judge_all();
    for (const Subscriber& subscriber : subscribers_) subscriber.judge_all();
  }

  void read_restored() {
    if (backups_) read_somewhere([&](size_t at) { return backups_->read_back(at); });
  }

  void await_changes(const Subscriber& subscriber) {
    const Duration deadline = changed_until_ + kChangeDelayMax;
    while (const std::optional<Timestamp> end = subscriber.outdated(last_end_)) {
      if (stage_.world.elapsed() > deadline) subscriber.judge_all();
      require(stage_.world.elapsed() <= deadline,
              "a subscriber never had the last word on the window of {} ending at {}", subscriber.view().name,
              show(*end));
      run_for(1s);
    }
  }

  void await_publications(const Publications& publications) {
    for (std::string wrong; !(wrong = publications.difference(stage_.model, last_end_)).empty(); run_for(1s))
      require(stage_.world.elapsed() <= changed_until_ + kChangeDelayMax, "{} never had the last word",
              wrong);
    publications.judge_all();
  }

  void run_for(Duration time) {
    run_until("time to pass", time + kTick,
              [&, end = stage_.world.elapsed() + time] { return stage_.world.elapsed() >= end; });
  }

  void read_somewhere(const std::function<Task<bool>(size_t at)>& read) {
    bool answered = false;
    std::optional<Duration> asked_at;
    const auto ask = [&](size_t at) -> Task<> {
      answered = co_await read(at);
      asked_at.reset();
    };
    run_until("an answer", kPatience, [&] {
      if (const auto at = answered || asked_at ? std::nullopt : stage_.draw_node()) {
        asked_at = stage_.world.elapsed();
        stage_.nodes.spawn(*at, [&ask, at] { return ask(*at); });
      }
      return answered;
    });
  }

  // Throws if a promise is broken meanwhile, or if `done` does not come true in time.
  void run_until(std::string_view what, Duration limit, const std::function<bool()>& done) {
    for (const Duration deadline = stage_.world.elapsed() + limit; !done();) {
      if (stage_.world.elapsed() > deadline) {
        throw Error(sqlstate::kInternal, "waited in vain for {}{}{}", what, stage_.nodes.trouble(),
                    stage_.nodes.damage());
      }
      if (faults_) faults_->tick();
      feeds_.tick();
      sql_.tick();
      column_adder_.tick();
      if (corrector_) corrector_->tick();
      if (topology_) topology_->tick();
      if (publications_) publications_->tick();
      if (stage_.scenario.retention) retention_changer_.tick();
      for (Subscriber& subscriber : subscribers_) subscriber.tick();
      const auto watch = [&] {
        if (faults_) faults_->watch();
        retention_changer_.watch();
        return false;
      };
      stage_.world.run_until(watch, kTick);
      stage_.nodes.check_log_sizes();
      stage_.nodes.check_agreement();
      stage_.nodes.check_voters();
      require(stage_.failure.empty(), "stopping");
    }
  }

  Stage stage_;
  Feeds feeds_{stage_};
  SqlClients sql_{stage_, feeds_};
  ColumnAdder column_adder_{stage_};
  std::optional<Corrector> corrector_;
  std::optional<Topology> topology_;
  std::optional<Publications> publications_;
  RetentionChanger retention_changer_{stage_};
  std::list<Subscriber> subscribers_;
  std::optional<Faults> faults_;
  std::optional<Backups> backups_;
  Timestamp last_end_;
  Duration changed_until_{};  // When the last record had been saved.
};

}  // namespace

Verdict simulate(uint64_t seed) { return Run(seed).play(); }

}  // namespace millrace::simulation
