// Random operations, faults and crashes, checked against a map.
#include <random>

#include "lsm/rows/logged_rows.h"
#include "lsm/tests/harness.h"

namespace millrace::lsm {
namespace {

class Trial {
 public:
  explicit Trial(uint64_t seed)
      : world_(seed),
        random_(seed),
        rereads_(seed % 3 != 0),
        options_{.memory_bytes = seed % 4 == 0 ? size_t{40} << 10 : size_t{64} << 20},
        first_(world_, "a:1", Tuning::tiny(), options_),
        second_(world_, "b:1", Tuning::tiny(), options_) {
    second_.source = "a:1";
  }

  void run() {
    for (int step = 0; step < 400 && !testing::Test::HasFailure(); ++step) {
      act();
      if (!replica_->machine.running()) recover();
      if (!follower().machine.running()) follower().restart();
      if (below(4) != 0) feed_follower();
    }
    calm_disks();
    check_scan();
    replica_->restart();
    replay(false);
    feed_follower();
    replica_->persist();
    world_.run_for(5min);
    check_scan();
    EXPECT_EQ(replica_->component_files(), tree().stats().components);
    EXPECT_EQ(tree().stats().merge_backlog_bytes, 0);
    EXPECT_EQ(follower().component_files(), follower().tree->stats().components);
    EXPECT_EQ(first_.damage_reports + second_.damage_reports, 0);
  }

  std::map<std::string, int64_t> reached;

 private:
  struct Entry {
    Batch rows;
    size_t columns;
    Timestamp cutoff;
  };
  struct Held {
    Record record;
    Position position;
  };

  Tree& tree() const { return *replica_->tree; }
  Replica& follower() { return replica_ == &first_ ? second_ : first_; }
  uint64_t below(uint64_t limit) { return random_() % limit; }

  void act() {
    const uint64_t choice = below(104);
    if (choice == 100) return fail_over();
    if (choice == 101) return follower().machine.lose_power_at_write(1 + below(12));
    if (choice == 102) return follower().tree->persist_through(below(log_.size() + 2));
    if (choice == 103) return world_.break_link("a:1", "b:1");
    if (choice < 35) return admit();
    if (choice < 55) return commit();
    if (choice < 70)
      return world_.run_for(below(20) == 0 ? Duration(150s)
                                           : Duration(below(below(3) == 0 ? 2'000'000 : 3000)));
    if (choice < 80) return check_scan();
    if (choice < 84) return tree().flush_before(timestamp(now_ - below(30) * kSecond));
    if (choice < 88) return tree().persist_through(below(log_.size() + 2));
    if (choice < 90) return discard();
    if (choice < 92) return replica_->machine.lose_power_at_write(1 + below(12));
    if (choice < 93) return below(2) == 0 ? replica_->machine.kill() : replica_->machine.lose_power();
    if (choice < 94) return install_on_follower();
    if (choice < 96) {
      replica_->machine.disk_faults.write_failure_chance = below(3) == 0 ? 0.2 : 0;
    } else if (choice < 97 && log_.size() > 20) {
      tree().widen(kWideTypes);
    } else if (choice < 98) {
      next_cutoff_ = std::max(next_cutoff_, timestamp(now_ - (300 + below(5000)) * kSecond));
    }
  }

  Record random_record(size_t columns) {
    if (below(6) == 0 && !offered_.empty()) {
      Record again =
          offered_[offered_.size() - 1 - below(std::min<size_t>(offered_.size(), below(2) == 0 ? 20 : 5000))];
      if (below(3) == 0) again.value = below(3);
      if (columns < 4) again.added.reset();
      return again;
    }
    const int64_t offset = below(12) == 0 ? below(200'000) - 190'000 : below(5) == 0 ? -below(30) : 0;
    Record record{fmt::format("sensor-{}", below(60)), now_ + offset * kSecond};
    if (below(8) != 0) record.value = below(1000);
    if (columns > 3 && below(2) == 0) record.added = below(5);
    return offered_.emplace_back(record);
  }

  void admit() {
    now_ += below(below(10) == 0 ? 900 : 5) * kSecond;
    const size_t columns = below(4) == 0 ? 3 : tree().shape().types.size();
    Records records;
    for (size_t left = below(40); left > 0; --left) {
      if (Record record = random_record(columns); record.time >= micros(next_cutoff_))
        records.push_back(std::move(record));
    }
    const Batch batch = batch_of(records, columns);
    const Arrival arrival = arrival_of(batch, below(batch.rows + 1));
    AdmitRules rules;
    if (below(4) == 0) rules.insertable.begin = timestamp(now_ - 15 * kSecond);
    std::vector<Verdict> verdicts(batch.rows);
    for (Rows rows = all_rows(batch.rows); !rows.empty();) {
      if (staged_through_ == log_.size() || below(2) == 0) ++staged_through_;
      std::vector<Offer> offers;
      for (uint32_t frame = 0; frame < arrival.frames().size(); ++frame) {
        const RowSpan in_frame(std::ranges::lower_bound(rows, arrival.first_row(frame)),
                               std::ranges::lower_bound(rows, arrival.first_row(frame + 1)));
        offers.push_back({&arrival, frame, in_frame, rules, verdicts});
      }
      if (const Bytes staged = tree().admit(staged_through_, offers); !staged.empty()) {
        const LoggedRows logged = decode_logged(staged);
        EXPECT_EQ(count_logged(staged.view()), logged.rows.size());
        staged_.emplace(staged_through_, logged.batch.take(logged.rows));
      }
      std::erase_if(rows, [&](uint32_t row) {
        return verdicts[row] != Verdict::kUnknown && check(records[row], verdicts[row], rules);
      });
      const Snapshot snapshot = tree().disk_snapshot();
      if (below(4) == 0) world_.run_for(5ms);
      if (!replica_->machine.running()) return;
      const std::vector<Verdict> found = snapshot.find(batch.take(rows));
      Rows absent;
      for (size_t i = 0; i < rows.size(); ++i) {
        ++reached[found[i] == Verdict::kAbsent ? "absent from disk" : "found on disk"];
        found[i] == Verdict::kAbsent ? absent.push_back(rows[i])
                                     : void(check(records[rows[i]], found[i], rules));
      }
      rows = absent;
      rules.searched = snapshot.generation();
    }
  }

  bool check(const Record& record, Verdict verdict, const AdmitRules& rules) {
    if (const auto held = model_.find(record.key()); held != model_.end()) {
      EXPECT_EQ(verdict, held->second.record == record ? Verdict::kSame : Verdict::kDifferent);
    } else if (rules.insertable.contains(timestamp(record.time))) {
      EXPECT_EQ(verdict, Verdict::kInserted);
      model_[record.key()] = {record, staged_through_};
    } else {
      EXPECT_EQ(verdict, Verdict::kAbsent);
    }
    return true;
  }

  static Bytes note_at(Position position) { return position == 0 ? Bytes() : to_bytes(position); }

  void commit() {
    const Position position = log_.size() + 1;
    staged_through_ = std::max(staged_through_, position);
    BatchBuilder rows(tree().shape().types);
    while (const auto staged = staged_.extract(position)) rows.append(staged.mapped());
    log_.push_back({rows.view(), tree().shape().types.size(), next_cutoff_});
    tree().drop_before(next_cutoff_);
    tree().commit(position, note_at(position));
  }

  void forget_staged() {
    std::erase_if(model_, [this](const auto& held) { return held.second.position > log_.size(); });
    staged_through_ = log_.size();
    staged_.clear();
  }

  void discard() {
    tree().discard_staged();
    forget_staged();
  }

  void recover() {
    const Position promised = durable_seen_;
    for (const auto& [name, count] : replica_->machine.runtime().metrics().read()) reached[name] += count;
    replica_->machine.disk_faults = {};
    replica_->machine.lose_power_at_write(0);
    replica_->restart();
    EXPECT_GE(tree().durable_position(), promised);
    replay(true);
  }

  void replay(bool with_pauses) {
    forget_staged();
    durable_seen_ = tree().durable_position();
    EXPECT_EQ(tree().note(), note_at(tree().durable_position()));
    for (Position position = tree().durable_position() + 1; position <= log_.size(); ++position) {
      const Entry& entry = log_[position - 1];
      tree().widen(std::span(kWideTypes).first(entry.columns));
      tree().append(position, entry.rows);
      tree().drop_before(entry.cutoff);
      tree().commit(position, note_at(position));
      if (below(5) == 0) tree().persist_through(position);
      if (with_pauses && below(5) == 0) world_.run_for(10ms);
    }
    check_scan();
  }

  void feed_follower() {
    Tree& tree = *follower().tree;
    if (rereads_) tree.set_log(std::bind_front(&Trial::reread, this, std::ref(follower().machine.runtime())));
    tree.expect_to_lead(below(2) == 0);
    for (Position position = tree.position() + 1; position <= log_.size(); ++position) {
      tree.defer(position, to_bytes(log_[position - 1].rows).view(), note_at(position));
      tree.drop_before(log_[position - 1].cutoff);
    }
    EXPECT_EQ(tree.note(), note_at(log_.size()));
    EXPECT_LE(tree.durable_position(), log_.size());
    if (next_cutoff_ == kBeginningOfTime) EXPECT_EQ(tree.stats().records, this->tree().stats().records);
  }

  Task<std::vector<std::pair<Position, Bytes>>> reread(Runtime& runtime, Position first, Position last) {
    co_await sleep(runtime, 1ms);
    std::vector<std::pair<Position, Bytes>> entries;
    for (size_t left = below(5); first <= last && left > 0; --left, ++first)
      entries.emplace_back(first, to_bytes(log_[first - 1].rows));
    co_return entries;
  }

  void calm_disks() {
    for (Replica* replica : {&first_, &second_}) {
      replica->machine.disk_faults = {};
      replica->machine.lose_power_at_write(0);
    }
  }

  void install_on_follower() {
    calm_disks();
    const Export sent = tree().export_durable();
    world_.run(follower().tree->install(sent.meta, follower().receive(sent, below(2) == 0)));
    EXPECT_EQ(follower().tree->durable_position(), sent.position);
  }

  void fail_over() {
    calm_disks();
    discard();
    feed_follower();
    replica_->source = follower().machine.address();
    replica_ = &follower();
    replica_->source.reset();
    if (rereads_ || below(2) == 0) world_.run(tree().catch_up());
    durable_seen_ = 0;
    check_scan();
  }

  void check_scan() {
    EXPECT_GE(tree().durable_position(), durable_seen_);
    durable_seen_ = tree().durable_position();
    const Snapshot snapshot = tree().snapshot();
    ScanSpec spec{.columns = all_rows(tree().shape().types.size())};
    if (below(2) == 0) spec.time.begin = timestamp(now_ - below(below(2) == 0 ? 40 : 4000) * kSecond);
    if (below(2) == 0) spec.time.end = timestamp(now_ - below(30) * kSecond);
    if (const Position after = log_.size() - below(std::min<size_t>(log_.size(), 6) + 1);
        below(2) == 0 && snapshot.can_scan_after(after, spec.time)) {
      spec.after = after;
      ++reached["scan after a position"];
    }
    const Record bound = random_record(3);
    const uint32_t bounded = below(4);
    if (bounded == 1 || (bounded == 2 && bound.value)) {
      const Column value = batch_of({bound}).columns[bounded];
      spec.bounds.push_back({bounded, value, value});
    }
    const auto out_of_bounds = [&](const Record& record) {
      return !spec.bounds.empty() &&
             (bounded == 1 ? record.sensor != bound.sensor : record.value != bound.value);
    };

    Records expected;
    const Timestamp cutoff = log_.empty() ? kBeginningOfTime : log_.back().cutoff;
    for (const auto& [key, held] : model_) {
      const Timestamp time = timestamp(held.record.time);
      if (held.position > spec.after.value_or(0) && held.position <= log_.size() &&
          spec.time.contains(time) && time >= cutoff && !out_of_bounds(held.record)) {
        expected.push_back(held.record);
        EXPECT_TRUE(snapshot.extent(spec.time).value_or(TimeRange{time, time}).contains(time));
      }
    }
    Records found = scan(snapshot, spec);
    std::erase_if(found, out_of_bounds);
    EXPECT_EQ(found, expected);
  }

  sim::World world_;
  std::mt19937_64 random_;
  bool rereads_;
  sim::MachineOptions options_;
  Replica first_;
  Replica second_;
  Replica* replica_ = &first_;
  std::vector<Entry> log_;
  std::map<std::pair<std::string, int64_t>, Held> model_;
  Records offered_;
  std::multimap<Position, Batch> staged_;
  Position staged_through_ = 0;
  Position durable_seen_ = 0;
  int64_t now_ = 1000 * kSecond;
  Timestamp next_cutoff_ = kBeginningOfTime;
};

TEST(Tree, AgreesWithAMapThroughCrashes) {
  const char* seeds = std::getenv("MILLRACE_SEEDS");
  std::map<std::string, int64_t> reached;
  for (uint64_t seed = 0; seed < (seeds != nullptr ? std::stoull(seeds) : 60) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed);
    trial.run();
    for (const auto& [name, count] : trial.reached) reached[name] += count;
  }
  for (const char* path :
       {"absent from disk", "found on disk", "scan after a position", "lsm_merges_total",
        "lsm_adoptions_total", "lsm_copied_bytes_total", "lsm_installs_total", "lsm_pressure_flushes_total",
        "lsm_failed_writes_total", "lsm_entries_reread_total", "lsm_expired_components_total"}) {
    EXPECT_GT(reached[path], 0) << path;
  }
}

}  // namespace
}  // namespace millrace::lsm
