#include "cluster_sim/simulation.h"

#include <list>

#include "cluster_sim/alterer.h"
#include "cluster_sim/backups.h"
#include "cluster_sim/column_adder.h"
#include "cluster_sim/corrector.h"
#include "cluster_sim/eraser.h"
#include "cluster_sim/faults.h"
#include "cluster_sim/feeds.h"
#include "cluster_sim/lag.h"
#include "cluster_sim/lake.h"
#include "cluster_sim/leap.h"
#include "cluster_sim/long_writes.h"
#include "cluster_sim/loss.h"
#include "cluster_sim/publications.h"
#include "cluster_sim/retention_changer.h"
#include "cluster_sim/retention_watcher.h"
#include "cluster_sim/sql_clients.h"
#include "cluster_sim/statements.h"
#include "cluster_sim/subscriber.h"

namespace millrace::simulation {
namespace {

constexpr Duration kTick = 100ms;
// For each step after the healing.
constexpr Duration kPatience = 60s;
// VACUUM waits for savers that rest three times as long as they work.
constexpr Duration kSaversPatience = 10min;
// A page takes a round trip, and is read once to compare its window and once to send it.
constexpr Duration kPageTime = 20ms;
// Past the end of every window that has records.
constexpr Duration kLongestWindow = 30s;
constexpr double kBackupChance = 0.3;
constexpr double kLossChance = 0.2;
constexpr double kLeapChance = 0.1;

class Run {
 public:
  explicit Run(uint64_t seed) : stage_(seed) {
    for (Ledger* ledger : stage_.model.ledgers()) {
      if (ledger->table().is_dimension || stage_.scenario.corrects) correctors_.emplace_back(stage_, *ledger);
    }
    if (stage_.scenario.published) publications_.emplace(stage_);
    if (stage_.scenario.has_lake) lake_.emplace(stage_);
  }

  // The processes hold tasks that refer to the clients, so they end first.
  ~Run() {
    for (size_t index = 0; index < stage_.nodes.size(); ++index) stage_.nodes.machine(index).kill();
  }

  Verdict play() {
    stage_.check([&] {
      set_up();
      run_for(stage_.scenario.duration);
      stage_.heal();
      if (faults_) faults_->heal();
      finish_work();
      judge();
      retention_watcher_.reset();
      if (stage_.scenario.steady) return;
      if (backups_ && !backups_->restores_beside()) {
        backups_->restore_in_place(last_end_ + kLongestWindow);
      } else if (stage_.random.chance(kLossChance)) {
        suffer_loss(stage_, last_end_ + kLongestWindow, std::bind_front(&Run::outdated_copy, this));
      } else if (stage_.random.chance(kLeapChance)) {
        suffer_leap(stage_, last_end_ + kLongestWindow);
      }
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

    std::vector<std::string> statements = stage_.scenario.table_statements();
    statements.emplace_back(ColumnAdder::kCreateStatement);
    if (stage_.scenario.retention) statements.emplace_back(RetentionChanger::kCreateStatement);
    for (size_t feed = 0; feed < stage_.scenario.feeds; ++feed) {
      statements.push_back(fmt::format("CALL open_feed('readings', '{}')", Feeds::name(feed)));
    }
    const auto first_views = std::span(stage_.scenario.views).first(stage_.scenario.first_views);
    for (const ViewSpec& view : first_views) statements.push_back(view.create_statement());
    if (publications_) std::ranges::copy(publications_->create_statements(), std::back_inserter(statements));
    if (lake_) statements.push_back(lake_->create_statement());
    for (const std::string& statement : statements)
      stage_.world.run(run_sql(*stage_.nodes.node(0), statement));
    or_throw(stage_.world.run(stage_.nodes.node(0)->catalog.change(
        catalog::AddShards{Scenario::kTable, stage_.scenario.first_shards})));
    if (lake_) lake_->note_created();
    for (const ViewSpec& view : first_views) stage_.model.note_created(view.name);
    for (Corrector& corrector : correctors_) stage_.world.run(corrector.load(0));
    if (stage_.scenario.retention) retention_watcher_.emplace(stage_);

    for (const ViewSpec& view : stage_.scenario.views) subscribers_.emplace_back(stage_, view);
    subscribers_.emplace_back(stage_, stage_.random.pick(stage_.scenario.views));
    stage_.nodes.set_handicaps(stage_.scenario.handicaps);
    if (stage_.scenario.steady) return void(lag_.emplace(stage_));
    faults_.emplace(stage_);
    if (stage_.random.chance(kBackupChance)) backups_.emplace(stage_);
  }

  void finish_work() {
    run_until("the restore", kPatience, [&] { return !backups_ || backups_->finished(); });
    run_until("every replica to be at work", kPatience, [&] { return stage_.nodes.trouble().empty(); });
    run_until("damage to be repaired", kPatience,
              [&] { return (stage_.nodes.damage() + stage_.nodes.trouble()).empty(); });
    await_health();
    stage_.healthy_at = stage_.world.elapsed();
    run_until("the administrator to finish", kPatience,
              [&] { return sql_.finished() && alterer_.finished(); });
    run_until("the erasures", kPatience, [&] { return eraser_.finished(); });
    run_until("the corrections", kPatience,
              [&] { return std::ranges::all_of(correctors_, &Corrector::finished); });
    run_until("the long writes", kPatience, [&] { return long_writes_.finished(); });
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
    const TimeRange all{Scenario::kBeforeAllWindows, last_end_};
    read_somewhere([&](size_t at) { return sql_.scan(at, all.begin); });
    for (Ledger* ledger : stage_.model.ledgers()) {
      if (ledger->table().is_dimension)
        read_somewhere([&](size_t at) { return sql_.scan_dimension(at, *ledger); });
      ledger->close();
    }
    for (const Subscriber& subscriber : subscribers_) {
      await_last_word(kChangeDelayMax, [&] {
        return subscriber.outdated(stage_.model.now(), !subscriber.reads_records_in_pages());
      });
    }
    if (lag_) {
      lag_->check_work();
      return judge_sightings();
    }
    await_last_word(kChangeDelayMax, [&] { return outdated_copy(last_end_); });
    const auto pages = std::ranges::distance(stage_.model.readings.within({})) /
                       static_cast<int64_t>(stage_.scenario.view_tuning.page_rows);
    for (const Subscriber& subscriber :
         subscribers_ | std::views::filter(&Subscriber::reads_records_in_pages))
      await_last_word(kChangeDelayMax + pages * kPageTime,
                      [&] { return subscriber.outdated(stage_.model.now(), true); });
    read_somewhere(
        [&](size_t at) { return sql_.aggregate(at, std::max(all.begin, stage_.model.kept_from())); });
    read_somewhere([&](size_t at) { return column_adder_.read_back(at); });
    const Moment erased_by = std::min(stage_.model.now(), backups_ ? backups_->restore_began() : kNever);
    if (stage_.scenario.erases)
      read_somewhere([&](size_t at) { return eraser_.check_purge(at, erased_by); }, kSaversPatience);
    for (const ViewSpec& view : stage_.scenario.views) {
      read_somewhere([&](size_t at) { return sql_.read_view(at, view, all); });
      if (view.aggregates == ViewSpec::Aggregates::kMany && !view.rows_max)
        read_somewhere([&](size_t at) { return sql_.recompute_view(at, view); });
    }
    read_restored();
    // Followers must hold the same records as the leaders that were just read.
    faults_.reset();
    stage_.on_cue = [](Stage::Cue) {};
    const size_t killed = stage_.random.below(stage_.nodes.size());
    stage_.nodes.machine(killed).kill();
    stage_.sound_since[killed].reset();
    read_somewhere([&](size_t at) { return sql_.scan(at, std::max(all.begin, stage_.model.kept_from())); });
    read_restored();
    judge_sightings();
  }

  // Empty if every destination has all that is known of the time before `through`.
  std::string outdated_copy(Timestamp through) const {
    const std::string fault = publications_ ? publications_->outdated(stage_.model.now(), through) : "";
    return fault.empty() && lake_ ? lake_->outdated(stage_.model.now(), through) : fault;
  }

  void judge_sightings() const {
    sql_.judge_all();
    if (publications_) publications_->judge_all();
    for (const Subscriber& subscriber : subscribers_) subscriber.judge_all();
  }

  void read_restored() {
    if (backups_ && backups_->restores_beside())
      read_somewhere([&](size_t at) { return backups_->read_back(at); });
  }

  void await_last_word(Duration delay_max, const std::function<std::string()>& fault) {
    for (std::string found; !(found = fault()).empty(); run_for(1s)) {
      if (stage_.world.elapsed() <= changed_until_ + delay_max) continue;
      judge_sightings();
      require(false, "the last word never came: {}", found);
    }
  }

  void run_for(Duration time) {
    run_until("time to pass", time + kTick,
              [&, end = stage_.world.elapsed() + time] { return stage_.world.elapsed() >= end; });
  }

  void read_somewhere(const std::function<Task<bool>(size_t at)>& read, Duration patience = kPatience) {
    bool answered = false;
    std::optional<Duration> asked_at;
    const auto ask = [&](size_t at) -> Task<> {
      answered = co_await read(at);
      asked_at.reset();
    };
    run_until("an answer", patience, [&] {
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
      if (lag_) lag_->tick();
      feeds_.tick();
      long_writes_.tick();
      sql_.tick();
      if (!lag_) column_adder_.tick();
      for (Corrector& corrector : correctors_) corrector.tick();
      eraser_.tick();
      alterer_.tick();
      if (publications_) publications_->tick();
      if (lake_) lake_->tick();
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
  LongWrites long_writes_{stage_};
  SqlClients sql_{stage_};
  ColumnAdder column_adder_{stage_};
  std::list<Corrector> correctors_;
  Eraser eraser_{stage_};
  Alterer alterer_{stage_};
  std::optional<RetentionWatcher> retention_watcher_;
  std::optional<Publications> publications_;
  std::optional<Lake> lake_;
  RetentionChanger retention_changer_{stage_};
  std::list<Subscriber> subscribers_;
  std::optional<Faults> faults_;
  std::optional<Lag> lag_;
  std::optional<Backups> backups_;
  Timestamp last_end_;
  Duration changed_until_{};  // When the last record had been saved.
};

}  // namespace

Verdict simulate(uint64_t seed) { return Run(seed).play(); }

}  // namespace millrace::simulation
