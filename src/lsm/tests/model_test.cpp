// Random operations, faults and crashes, checked against a map.
#include <random>

#include "lsm/erasure.h"
#include "lsm/read/snapshot_state.h"
#include "lsm/rows/logged_rows.h"
#include "lsm/rows/receipts.h"
#include "lsm/tests/harness.h"

namespace millrace::lsm {
namespace {

constexpr Int128 kSecret = 12345;

class Trial {
 public:
  Trial(uint64_t seed, bool erases_wholly)
      : world_(seed),
        random_(seed),
        rereads_(seed % 3 != 0),
        corrects_(seed % 5 != 0),
        erases_(erases_wholly || seed % 7 < 4),
        erases_wholly_(erases_wholly),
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
    if (erases_) check_sweep();
    check_expiry();
  }

  std::map<std::string, int64_t> reached;

 private:
  struct Entry {
    Bytes rows;
    size_t columns;
    Timestamp cutoff;
  };
  struct Held {
    Record record;
    Position position;
    bool is_deleted = false;
  };
  struct Rule {
    std::string sensor;
    TimeRange times;
    Position position;
    bool is_whole = false;
  };
  using Key = std::pair<std::string, int64_t>;

  bool is_erased(const Key& key, Position position = UINT64_MAX) const {
    return std::ranges::any_of(rules_, [&](const Rule& rule) {
      return rule.position <= position && rule.sensor == key.first &&
             rule.times.contains(timestamp(key.second));
    });
  }

  // What the key had as of `position`. Null if nothing yet.
  const Held* held_at(const Key& key, Position position = UINT64_MAX) const {
    const auto history = model_.find(key);
    if (history == model_.end() || is_erased(key, position)) return nullptr;
    const auto later = std::ranges::upper_bound(history->second, position, {}, &Held::position);
    return later == history->second.begin() ? nullptr : &later[-1];
  }

  // A whole erasure takes its sensor's earlier tombstones too. Their versions go at once, the rest in a
  // sweep.
  bool is_forgotten(const Record& record, const Held* held) const {
    return held != nullptr && held->is_deleted && std::ranges::any_of(rules_, [&](const Rule& rule) {
             return rule.is_whole && rule.sensor == record.sensor && held->position < rule.position &&
                    rule.position <= log_.size();
           });
  }

  Tree& tree() const { return *replica_->tree; }
  Replica& follower() { return replica_ == &first_ ? second_ : first_; }
  uint64_t below(uint64_t limit) { return random_() % limit; }

  // Nothing is left of tombstones, in files or in the count of records.
  void check_expiry() {
    tree().drop_before(timestamp(now_ + 100'000 * kSecond));
    world_.run_for(1min);
    replica_->write({{"last", now_ + 100'000 * kSecond}});
    replica_->persist();
    world_.run_for(5min);
    EXPECT_LE(tree().stats().components - tree().snapshot().state().receipts->size(), 1);
    EXPECT_EQ(tree().stats().records, 1);
  }

  void erase(std::optional<Rule> rule, bool begins_sweep) {
    while (log_.size() < staged_through_) commit();
    Erasure erasure{.begins_sweep = begins_sweep};
    ++staged_through_;
    if (rule) {
      const RuleTerms terms{rule->times, timestamp(now_)};
      rules_.push_back({rule->sensor, rule->times, staged_through_, terms.is_whole()});
      BatchBuilder rows(RuleTerms::after({kWideTypes[1]}));
      rows[0].add_string(rule->sensor);
      terms.add_to(rows, 1);
      erasure.rules = {{.key = {1}, .secret = kSecret}, rows.view()};
      for_each_covered(tree().snapshot(), erasure.rules, 2, [&](const Batch& covered) {
        erasure.rows += covered.rows;
        erasure.touched.push_back(extent_of(covered.columns[0]));
      });
      reached["rows erased"] += static_cast<int64_t>(erasure.rows);
    }
    corrections_[staged_through_] = tree().erase(staged_through_, std::move(erasure));
  }

  // As a leader does it: the sensor's later rows get tombstones first.
  void erase_wholly() {
    const std::string sensor = random_record(3).sensor;
    BatchBuilder hidden(std::vector{kWideTypes[1], kWideTypes[0], kWideTypes[2]});
    ++staged_through_;
    for (auto& [key, history] : model_) {
      const Held* held = key.first == sensor && key.second >= now_ ? held_at(key) : nullptr;
      if (held == nullptr || held->is_deleted) continue;
      hidden[0].add_string(sensor);
      hidden[1].add(key.second);
      hidden[2].add<int64_t>(held->record.value.value_or(0));
      history.push_back({held->record, staged_through_, true});
    }
    corrections_[staged_through_] =
        tree().correct(staged_through_, batch_of({}, tree().shape().types.size()), hidden.view());
    erase(Rule{sensor, {.end = timestamp(now_)}}, below(3) == 0);
  }

  void erase_some() {
    if (erases_wholly_) return erase_wholly();
    TimeRange times{
        .end = timestamp(now_ + (20 - static_cast<int64_t>(below(below(2) == 0 ? 40 : 2000))) * kSecond)};
    if (below(4) == 0) times.begin = times.end - 15s;
    erase(Rule{random_record(3).sensor, times}, below(3) == 0);
  }

  static std::vector<std::string> files_with(const Replica& replica, std::string_view text) {
    std::vector<std::string> paths;
    for (const auto& [path, file] : replica.machine.volume().files()) {
      if (!path.starts_with("incoming/") && file->bytes().contains(text)) paths.push_back(path);
    }
    return paths;
  }

  // No other sensor's name begins with this one's.
  void check_sweep() {
    reached["files with an erased key"] += std::ssize(files_with(first_, "sensor-7"));
    erase(Rule{"sensor-7"}, true);
    commit();
    feed_follower();
    EXPECT_TRUE(world_.run_until([this] { return !tree().is_sweeping(); }));
    for (int tries = 0; tries < 100 && !follower().tree->finish_sweep(log_.size()); ++tries)
      world_.run_for(1s);
    world_.run_for(5s);
    check_scan();
    for (const Replica* replica : {&first_, &second_}) {
      EXPECT_EQ(files_with(*replica, "sensor-7"), std::vector<std::string>());
      const Snapshot snapshot = replica->tree->disk_snapshot();
      EXPECT_TRUE(rules_of(snapshot).empty());
      EXPECT_EQ(receipts_of(snapshot).rows, rules_.size());
      ErasedKeys keys(kSecret);
      keys.add(receipts_of(snapshot));
      const Batch offered = batch_of(offered_);
      Rows expected = all_rows(offered.rows);
      std::erase_if(expected, [this](uint32_t row) { return !is_erased(offered_[row].key()); });
      EXPECT_EQ(keys.among(project(offered, Rows{1}), offered.columns[0]), expected);
    }
  }

  void act() {
    if (erases_ && below(20) == 0) return erase_some();
    const uint64_t choice = below(corrects_ ? 118 : 104);
    if (choice >= 104) return correct();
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
    } else if (choice < 98 && corrections_.empty()) {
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
      if (Record record = random_record(columns);
          record.time >= micros(next_cutoff_) && !is_erased(record.key()))
        records.push_back(std::move(record));
    }
    const Batch batch = batch_of(records, columns);
    const Arrival arrival = arrival_of(batch, below(batch.rows + 1));
    AdmitRules rules;
    if (below(4) == 0) rules.insertable.begin = timestamp(now_ - 15 * kSecond);
    std::vector<Verdict> verdicts(batch.rows);
    for (Rows rows = all_rows(batch.rows); !rows.empty();) {
      if (staged_through_ == log_.size() || corrections_.contains(staged_through_) || below(2) == 0)
        ++staged_through_;
      std::vector<Offer> offers;
      for (uint32_t frame = 0; frame < arrival.frames().size(); ++frame) {
        const RowSpan in_frame(std::ranges::lower_bound(rows, arrival.first_row(frame)),
                               std::ranges::lower_bound(rows, arrival.first_row(frame + 1)));
        offers.push_back({&arrival, frame, in_frame, rules, verdicts});
      }
      if (const Bytes staged = tree().admit(staged_through_, offers); !staged.empty()) {
        const LoggedRows logged = decode_logged(staged);
        EXPECT_EQ(count_logged(staged.view()).added, logged.rows.size());
        staged_.emplace(staged_through_, logged.batch.take(logged.rows));
      }
      std::erase_if(rows, [&](uint32_t row) {
        return verdicts[row] != Verdict::kUnknown && check(records[row], verdicts[row], rules);
      });
      const Snapshot snapshot = tree().disk_snapshot();
      if (below(4) == 0) world_.run_for(5ms);
      if (!replica_->machine.running()) return;
      const std::vector<Verdict> found = find(snapshot, batch.take(rows));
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
    if (const Held* held = held_at(record.key());
        held != nullptr && (verdict == Verdict::kHidden || !is_forgotten(record, held))) {
      if (verdict != Verdict::kHidden || model_[record.key()].size() == 1)
        EXPECT_EQ(verdict, verdict_of(record, held));
    } else if (rules.insertable.contains(timestamp(record.time))) {
      EXPECT_EQ(verdict, Verdict::kInserted);
      model_[record.key()].push_back({record, staged_through_});
    } else {
      EXPECT_EQ(verdict, Verdict::kAbsent);
    }
    return true;
  }

  static Verdict verdict_of(const Record& record, const Held* held) {
    if (held == nullptr) return Verdict::kAbsent;
    return held->is_deleted         ? Verdict::kHidden
           : held->record == record ? Verdict::kSame
                                    : Verdict::kDifferent;
  }

  // Scattered keys, or a stretch of those that came together.
  Records keys_to_correct(size_t columns) {
    std::map<Key, Record> records;
    size_t next = below(offered_.size() + 1);
    const bool is_stretch = below(3) == 0;
    for (size_t left = below(is_stretch ? 150 : 20); left > 0 && !offered_.empty(); --left) {
      const size_t recent =
          offered_.size() - 1 - below(std::min<size_t>(offered_.size(), below(2) == 0 ? 60 : 5000));
      Record record = offered_[is_stretch ? next++ % offered_.size() : recent];
      if (below(4) != 0) record.value = below(1000);
      if (columns < 4) record.added.reset();
      if (record.time >= micros(next_cutoff_)) records[record.key()] = record;
    }
    const auto values = std::views::values(records);
    return {values.begin(), values.end()};
  }

  // Replaces, deletes or revives some keys, going by a search that other changes may have overtaken.
  void correct() {
    const size_t columns = tree().shape().types.size();
    const Records records = keys_to_correct(columns);
    const Probe probe{batch_of(records, columns), {}, true};
    std::vector<Finding> findings(records.size());
    if (below(4) != 0) findings = tree().disk_snapshot().find(probe);
    if (below(4) == 0) {
      correct();
      while (log_.size() < staged_through_ && replica_->machine.running()) commit();
      world_.run_for(20ms);
    }
    if (!replica_->machine.running()) return;
    const Position last_met = tree().look_up(probe, findings);

    const bool may_share = staged_.contains(staged_through_) && !corrections_.contains(staged_through_);
    if (may_share) ++reached[last_met < staged_through_ ? "shared an entry" : "met its own entry"];
    if (!may_share || last_met == staged_through_) ++staged_through_;
    Records added;
    BatchBuilder hidden(std::vector{kWideTypes[1], kWideTypes[0], kWideTypes[2]});
    for (size_t i = 0; i < records.size(); ++i) {
      ++reached[findings[i].verdict == Verdict::kUnknown ? "searched again" : "looked up"];
      if (findings[i].verdict == Verdict::kUnknown) continue;
      const Record& record = records[i];
      const Held* held = held_at(record.key());
      // A rule counts only once it is committed.
      if (is_erased(record.key()) == is_erased(record.key(), log_.size())) check(record, findings[i], held);
      if (is_erased(record.key())) continue;
      const bool has_row = held != nullptr && !held->is_deleted;
      const bool deletes = has_row && below(3) == 0;
      if (!deletes) added.push_back(record);
      if (has_row) {
        hidden[0].add_string(record.sensor);
        hidden[1].add(record.time);
        deletes ? hidden[2].add<int64_t>(record.value.value_or(0)) : hidden[2].add_null();
      }
      model_[record.key()].push_back({record, staged_through_, deletes});
    }
    corrections_[staged_through_] = tree().correct(staged_through_, batch_of(added, columns), hidden.view());
  }

  void check(const Record& record, const Finding& finding, const Held* held) {
    if (is_forgotten(record, held)) {
      ++reached[finding.verdict == Verdict::kAbsent ? "swept deletion" : "forgotten version"];
      if (finding.verdict != Verdict::kAbsent) EXPECT_EQ(finding.verdict, Verdict::kHidden);
      EXPECT_EQ(finding.deleted_version, kNoVersion);
      return;
    }
    ASSERT_EQ(finding.verdict, verdict_of(record, held));
    if (finding.verdict == Verdict::kHidden) {
      EXPECT_EQ(finding.position, held->position);
      EXPECT_EQ(finding.deleted_version, held->record.value.value_or(0));
    } else if (finding.verdict == Verdict::kDifferent) {
      Records stored;
      add_records(finding.stored->slice(finding.stored_row, finding.stored_row + 1), stored);
      EXPECT_EQ(stored, Records{held->record});
    }
  }

  static Bytes note_at(Position position) { return position == 0 ? Bytes() : to_bytes(position); }

  void commit() {
    const Position position = log_.size() + 1;
    staged_through_ = std::max(staged_through_, position);
    BatchBuilder rows(tree().shape().types);
    while (const auto staged = staged_.extract(position)) rows.append(staged.mapped());
    const auto corrections = corrections_.extract(position);
    const Bytes admitted = corrections && rows.size() == 0 ? Bytes() : to_bytes(rows.view());
    log_.push_back({join_logged(admitted, corrections ? corrections.mapped() : Bytes()),
                    tree().shape().types.size(), next_cutoff_});
    tree().drop_before(next_cutoff_);
    tree().commit(position, note_at(position));
  }

  void forget_staged() {
    for (auto& [key, history] : model_)
      std::erase_if(history, [this](const Held& held) { return held.position > log_.size(); });
    corrections_.clear();
    std::erase_if(rules_, [this](const Rule& rule) { return rule.position > log_.size(); });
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
      tree().drop_before(entry.cutoff);
      tree().defer(position, entry.rows.view(), note_at(position));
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
      tree.defer(position, log_[position - 1].rows.view(), note_at(position));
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
      entries.emplace_back(first, log_[first - 1].rows);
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
    const Record other = bounded == 3 ? random_record(3) : bound;
    if (bounded == 3) {
      const Batch both = batch_of({bound, other});
      spec.bounds.push_back({.column = 1, .among = both.columns[1].take(sorted_by(both, Rows{1}))});
    }
    const auto out_of_bounds = [&](const Record& record) {
      return !spec.bounds.empty() &&
             (bounded == 2 ? record.value != bound.value
                           : record.sensor != bound.sensor && record.sensor != other.sensor);
    };

    Records expected;
    const Timestamp cutoff = log_.empty() ? kBeginningOfTime : log_.back().cutoff;
    size_t visible = 0;
    for (const Key& key : std::views::keys(model_)) {
      const Held* held = held_at(key, log_.size());
      const Timestamp time = timestamp(key.second);
      visible += held != nullptr && !held->is_deleted ? 1 : 0;
      if (const Held* had =
              held == nullptr && spec.time.contains(time) ? held_at(key, spec.after.value_or(0)) : nullptr)
        EXPECT_TRUE(had->is_deleted || time < cutoff) << "a scan after a position would miss an erasure";
      if (held == nullptr || held->position <= spec.after.value_or(0) || !spec.time.contains(time)) continue;
      const Held* earlier = held_at(key, spec.after.value_or(0));
      EXPECT_TRUE(earlier == nullptr || earlier->is_deleted)
          << "a scan after a position would miss a tombstone";
      if (held->is_deleted || time < cutoff || out_of_bounds(held->record)) continue;
      expected.push_back(held->record);
      EXPECT_TRUE(snapshot.extent(spec.time).value_or(TimeRange{time, time}).contains(time));
    }
    if (cutoff == kBeginningOfTime) EXPECT_EQ(tree().stats().records, visible);
    Records found = scan(snapshot, spec);
    std::erase_if(found, out_of_bounds);
    Records wrong;
    std::ranges::set_symmetric_difference(found, expected, std::back_inserter(wrong));
    EXPECT_EQ(wrong, Records()) << found.size() << " found, and " << expected.size() << " expected";
  }

  sim::World world_;
  std::mt19937_64 random_;
  bool rereads_;
  bool corrects_;
  bool erases_;
  bool erases_wholly_;  // Otherwise few erasures are whole.
  sim::MachineOptions options_;
  Replica first_;
  Replica second_;
  Replica* replica_ = &first_;
  std::vector<Entry> log_;
  std::map<Key, std::vector<Held>> model_;  // Oldest first.
  Records offered_;
  std::vector<Rule> rules_;
  std::multimap<Position, Batch> staged_;
  std::map<Position, Bytes> corrections_;  // Staged.
  Position staged_through_ = 0;
  Position durable_seen_ = 0;
  int64_t now_ = 1000 * kSecond;
  Timestamp next_cutoff_ = kBeginningOfTime;
};

// Returns how often each path was reached.
std::map<std::string, int64_t> run_trials(uint64_t usual_seeds, bool erases_wholly) {
  const char* seeds = std::getenv("MILLRACE_SEEDS");
  std::map<std::string, int64_t> reached;
  for (uint64_t seed = 0;
       seed < (seeds != nullptr ? std::stoull(seeds) : usual_seeds) && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Trial trial(seed, erases_wholly);
    trial.run();
    for (const auto& [name, count] : trial.reached) reached[name] += count;
  }
  return reached;
}

TEST(Tree, AgreesWithAMapThroughCrashes) {
  std::map<std::string, int64_t> reached = run_trials(60, false);
  for (const char* path : {"absent from disk",
                           "found on disk",
                           "scan after a position",
                           "lsm_merges_total",
                           "lsm_adoptions_total",
                           "lsm_copied_bytes_total",
                           "lsm_installs_total",
                           "lsm_pressure_flushes_total",
                           "lsm_failed_writes_total",
                           "lsm_entries_reread_total",
                           "lsm_expired_components_total",
                           "looked up",
                           "searched again",
                           "lsm_tombstones_flushed_total",
                           "lsm_hidden_rows_merged_total",
                           "rows erased",
                           "lsm_swept_components_total",
                           "files with an erased key",
                           "shared an entry",
                           "met its own entry"}) {
    EXPECT_GT(reached[path], 0) << path;
  }
}

TEST(Tree, ForgetsTheDeletionsOfAWhollyErasedKey) {
  std::map<std::string, int64_t> reached = run_trials(30, true);
  for (const char* path : {"forgotten version", "swept deletion"}) EXPECT_GT(reached[path], 0) << path;
}

}  // namespace
}  // namespace millrace::lsm
