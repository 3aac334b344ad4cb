#include "cluster_sim/retention_changer.h"

#include "cluster_sim/statements.h"
#include "column/builder.h"

namespace millrace::simulation {
namespace {

constexpr Duration kShortRetention = 2s;
constexpr Duration kClockError = 500ms;

}  // namespace

void RetentionChanger::tick() {
  note_slowest_clock();
  if (stage_.healed) return;
  take_step();
  const std::optional<size_t> at = stage_.draw_node();
  if (!at || phase_ == Phase::kShortening || phase_ == Phase::kChecking) return;
  const Duration age = phase_ == Phase::kShort ? 0s : kShortRetention + stage_.random.between(0s, 3s);
  // Few, so that there are gaps between the last cutoff and the next.
  if (phase_ == Phase::kShort && !stage_.random.chance(0.1)) return;
  stage_.nodes.spawn(*at, [this, at, time = stage_.world.wall_time() - age] { return write(*at, time); });
}

// A node has the time from the table's clock, and is behind by as long as that word took.
void RetentionChanger::note_slowest_clock() {
  for (size_t at = 0; at < stage_.nodes.size(); ++at) {
    node::Node* node = stage_.nodes.node(at);
    const partition::TablePtr table =
        node ? find_by_path(node->catalog.state()->tables, "expiring") : nullptr;
    const auto holds = [&](partition::PartitionId id) {
      return node->groups.find({table->id, id}) != nullptr;
    };
    // Any other node judges no record, and asking would make it follow the clock.
    if (!table || std::ranges::none_of(table->partition_ids(), holds)) continue;
    const partition::ClusterTime time = node->partitions.clock(table->id)->time();
    if (!time.is_known()) continue;
    for (auto& [id, slowest] : slowest_clock_during_) slowest = std::min(slowest, time.earliest);
  }
}

void RetentionChanger::take_step() {
  if (phase_ == Phase::kShort || phase_ == Phase::kLong) {
    if (stage_.world.elapsed() >= phase_ends_at_)
      enter(phase_ == Phase::kShort ? Phase::kLengthening : Phase::kChecking);
    return;
  }
  if (busy_ && stage_.nodes.node(busy_->first) && stage_.nodes.run(busy_->first) == busy_->second) return;
  const std::optional<size_t> at = stage_.draw_node();
  if (!at) return;
  busy_ = {*at, stage_.nodes.run(*at)};
  stage_.nodes.spawn(*at, [this, at] { return run_step(*at); });
}

Task<> RetentionChanger::run_step(size_t at) {
  const sim::Machine& machine = stage_.nodes.machine(at);
  if (phase_ == Phase::kChecking) {
    if (co_await read_back(at)) enter(Phase::kShortening);
  } else {
    const bool shortens = phase_ == Phase::kShortening;
    const Duration retention = shortens ? kShortRetention : 24h;
    const std::string sql =
        fmt::format("ALTER TABLE expiring SET (retention = '{} seconds')", retention / 1s);
    if (co_await attempt_sql(stage_, at, sql)) {
      enter(shortens ? Phase::kShort : Phase::kLong);
      if (!shortens) co_await note_survivors(at);
    }
  }
  if (machine.running()) busy_.reset();
}

void RetentionChanger::enter(Phase phase) {
  phase_ = phase;
  phase_ends_at_ = stage_.world.elapsed() + stage_.random.between(2s, phase == Phase::kShort ? 8s : 3s);
  if (phase != Phase::kShortening) return;
  ++round_;
  must_stay_.clear();
}

Task<> RetentionChanger::write(size_t at, Timestamp time) {
  node::Node& node = *stage_.nodes.node(at);
  const partition::TablePtr table = find_by_path(node.catalog.state()->tables, "expiring");
  if (!table || phase_ == Phase::kShortening) co_return;  // A pause can put the write off to the next round.
  const int32_t id = next_id_++;
  BatchBuilder record(types_of(table->schema));
  record[0].add(id);
  record[1].add(micros(time));
  const uint64_t round = round_;
  const bool is_long = phase_ == Phase::kLong;
  slowest_clock_during_[id] = stage_.world.wall_time();
  note_slowest_clock();
  const Duration sent_at = stage_.world.elapsed();
  try {
    feed::Request request = node.feeds.begin(table, "");
    const partition::Outcome outcome = (co_await request.write(record.view(), 4s)).front();
    note_slowest_clock();
    const Timestamp judged_at = slowest_clock_during_.extract(id).mapped();
    const bool needs_the_longer = is_long || time < judged_at - kShortRetention - kClockError;
    if (outcome != partition::Outcome::kSaved || !needs_the_longer || round != round_) co_return;
    must_stay_.insert(id);
    ++stage_.counters["saved_by_a_longer_retention"];
  } catch (const Error& error) {
    if (stage_.nodes.node(at) == &node) stage_.judge_error("a write of an old record", error, sent_at);
  }
}

// What is there once the longer retention has returned must stay, whichever retention and clock took it.
Task<> RetentionChanger::note_survivors(size_t at) {
  const uint64_t round = round_;
  const auto answer = co_await attempt_sql(stage_, at, "SELECT id FROM expiring");
  if (!answer || round != round_) co_return;
  for (const Batch& batch : answer->batches) {
    for (const int32_t id : batch.columns[0].as<int32_t>())
      stage_.counters["survived_a_shorter_retention"] += must_stay_.insert(id).second ? 1 : 0;
  }
}

Task<bool> RetentionChanger::read_back(size_t at) {
  std::set<int32_t> missing = must_stay_;
  const auto answer = co_await attempt_sql(stage_, at, "SELECT id FROM expiring");
  if (!answer) co_return false;
  for (const Batch& batch : answer->batches) {
    for (const int32_t id : batch.columns[0].as<int32_t>()) missing.erase(id);
  }
  if (!missing.empty())
    stage_.fail(fmt::format("record {} was saved under a longer retention, and is gone", *missing.begin()));
  co_return true;
}

}  // namespace millrace::simulation
