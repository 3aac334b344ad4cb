#include "window/overload/governor.h"

#include <spdlog/spdlog.h>

#include "base/bugs.h"
#include "base/unexpected.h"
#include "window/merging/protocol.h"

namespace millrace::window {
namespace {

constexpr Duration kTick = 1s;
// A table's records are counted only while its sets use this much of a processor, and for a while after.
constexpr double kNoticeable = 0.1;
constexpr Duration kPacedFor = 30s;
constexpr Duration kSetForgottenAfter = 30s;
constexpr Duration kAnswerGoodFor = 3s;
// A node with at most this part of a table's partitions is one of many, so others may have room for them.
constexpr size_t kManyLeaders = 8;
constexpr Duration kHandsOnFor = 2min;

}  // namespace

Governor::Governor(const Context& context) : context_(context), triage_(context.runtime.worker_count()) {
  tasks_.spawn(keep_running(context_.runtime, [this] { return run(); }));
}

Task<> Governor::run() {
  for (Instant last = context_.runtime.now();;) {
    co_await sleep(context_.runtime, kTick);
    const Instant now = context_.runtime.now();
    auto& costs = context_.costs->by_table;
    std::vector<Triage::Load> loads;
    for (const auto& [id, sets] : costs) measure(id, now - last, loads);
    // One that is behind alone is dear or slow, and would be so on any node.
    const auto is_running = [](const Triage::Load& load) { return !load.is_suspended; };
    if (2 * std::ranges::count(loads, true, &Triage::Load::is_behind) >
        std::ranges::count_if(loads, is_running))
      context_.runtime.metrics()["window_sets_behind_micros_total"] += (now - last) / 1us;
    last = now;
    std::erase_if(costs, [](const auto& table) { return table.second.empty(); });
    std::erase_if(tables_, [&](const auto& table) { return !costs.contains(table.first); });

    for (const auto& [table, set] : triage_.judge(now, loads)) tables_.at(table).wanted.insert(set);
    for (auto& [id, table] : tables_) {
      if (table.telling.size() == 0 && (triage_.drops_revisions(id) || !held(id).empty()))
        table.telling.spawn(guarded(context_.runtime, tell_mergers(id, table)));
    }
  }
}

void Governor::measure(partition::TableId id, Duration elapsed, std::vector<Triage::Load>& loads) {
  const Instant now = context_.runtime.now();
  Table& table = tables_[id];
  if (now - table.heard_at > kAnswerGoodFor) table.suspended.clear();
  const TablePace pace = table.pace.pace();
  auto& costs = context_.costs->by_table.at(id);
  double all_used = 0;
  for (const auto& [set_id, cost] : costs) {
    Set& set = table.sets.try_emplace(set_id, Price(), now).first->second;
    const SetCost::Spent spent = cost->take_spent();
    const double used = in_seconds(spent.scanning + spent.merging + spent.revising) / in_seconds(elapsed);
    all_used += used;
    if (cost->is_behind(now)) table.paced_until = now + kPacedFor;
    set.price.note(spent);
    cost->set_suspended(table.suspended.contains(set_id));
    const bool is_held = cost->is_suspended() && triage_.held().contains({id, set_id});
    if (used > 0 || cost->has_job() || is_held) set.worked_at = now;
    if (now - set.worked_at > kSetForgottenAfter) continue;
    loads.push_back({.set = {id, set_id},
                     .needed = set.price.processors_at(pace),
                     .used = used,
                     .used_for_revisions = in_seconds(spent.revising) / in_seconds(elapsed),
                     .is_behind = cost->is_behind(now),
                     .is_suspended = cost->is_suspended(),
                     .speed = pace.event_seconds,
                     .may_hand_on = now < table.hands_on_until});
  }
  std::erase_if(table.sets, [&](const auto& set) {
    return now - set.second.worked_at > kSetForgottenAfter && costs.at(set.first).use_count() == 1 &&
           costs.erase(set.first) > 0;
  });

  if (all_used >= kNoticeable || !table.suspended.empty()) table.paced_until = now + kPacedFor;
  if (table.counting.size() > 0) return;
  if (now < table.paced_until)
    return table.counting.spawn(guarded(context_.runtime, count_records(id, table)));
  table.pace = {};
  table.positions.clear();
  table.has_counted = false;
}

// Those that live scans must read. Late records cost what restating them does, and are not among them.
Task<> Governor::count_records(partition::TableId id, Table& table) const {
  try {
    const auto partitions = context_.router.table(id)->partition_ids();
    const partition::Views views = co_await context_.partitions.read(id, partitions, {});
    const Instant now = context_.runtime.now();
    const partition::ClockReading& clock = context_.partitions.clock(id)->reading();
    const Timestamp event_time = std::max(clock.event_time.value_or(kBeginningOfTime), clock.marks.seal());
    std::vector<std::pair<lsm::Snapshot, lsm::ScanSpec>> scans;
    const auto before = std::exchange(table.positions, {});
    for (const partition::Snapshot& view : views.served) {
      table.positions[view.partition] = view.position;
      const TimeRange open{.begin = view.header.seal};
      const auto after = before.find(view.partition);
      if (after != before.end() && view.records.can_scan_after(after->second, open))
        scans.emplace_back(view.records, lsm::ScanSpec{.time = open, .after = after->second});
    }
    if (std::exchange(table.has_counted, true) && views.served.size() * kManyLeaders <= partitions.size() &&
        !std::ranges::equal(std::views::keys(before), std::views::keys(table.positions)))
      table.hands_on_until = now + kHandsOnFor;
    if (!scans.empty()) {
      table.records_per_partition = co_await offload(context_.runtime, Priority::kPane, [scans] {
        uint64_t records = 0;
        for (const auto& [snapshot, spec] : scans) {
          for (const std::unique_ptr<lsm::Cursor>& cursor : snapshot.scan(spec)) {
            while (const std::optional<Batch> batch = cursor->next()) records += batch->rows;
          }
        }
        return records / scans.size();
      });
    }
    table.pace.note(now, event_time, table.records_per_partition * views.served.size());
  } catch (const Error& error) {
    note_if_unexpected(context_.runtime.metrics(), error, {sqlstate::kUndefinedTable});
    table.pace = {};  // The table has been dropped.
  }
}

std::set<PaneSetId> Governor::held(partition::TableId table) const {
  std::set<PaneSetId> sets;
  const std::set<Triage::Key>& all = triage_.held();
  for (auto next = all.lower_bound({table, {}}); next != all.end() && next->first == table; ++next)
    sets.insert(next->second);
  return sets;
}

Task<> Governor::tell_mergers(partition::TableId id, Table& table) {
  try {
    const auto count = static_cast<uint32_t>(context_.router.table(id)->shards.size());
    if (count == 0) co_return;
    ShedLoad request{{id}, triage_.drops_revisions(id), held(id), std::exchange(table.wanted, {})};
    for (const PaneSetId set : request.held)
      request.processor_times[set] = context_.costs->of(id, set)->take_unreported();
    const auto tell = [&](uint32_t shard) {
      return partition::ask_role(context_.router, id, partition::shard_group(shard), kTick, kWaitMax,
                                 [&request, shard, count] {
                                   ShedLoad own = request;
                                   own.role.shard = {shard, count};
                                   return own;
                                 });
    };
    if (std::optional<std::set<PaneSetId>> suspended = co_await tell(0)) {
      table.suspended = std::move(*suspended);
      table.heard_at = context_.runtime.now();
    }
    for (const PaneSetId set : std::exchange(request.wanted, {})) {
      if (table.suspended.contains(set)) triage_.hold({id, set});
    }
    for (const PaneSetId set : table.suspended) context_.costs->of(id, set)->set_suspended(true);
    request.held = held(id);
    request.processor_times.clear();
    co_await for_each_index(context_.runtime, count - 1, count, [&](size_t other) -> Task<> {
      std::ignore = co_await tell(static_cast<uint32_t>(other) + 1);
    });
  } catch (const Error& error) {
    spdlog::debug("the mergers could not be told of the load: {}", error.message());
  }
}

}  // namespace millrace::window
