#include "cluster_sim/long_writes.h"

#include "cluster_sim/statements.h"
#include "feed/transaction.h"
#include "partition/clock/client.h"
#include "partition/clock/holds.h"

namespace millrace::simulation {
namespace {

// The clock forgets a sender that it has not heard for 30 s.
constexpr Duration kJudgedFor = 25s;

// Stated progress fails unless the clock has heard it, and with it all of this node's writes.
Task<> report_writes(node::Node& node, partition::TablePtr table) {
  co_await node.feeds.begin(table, "").finish({feed::Progress::Kind::kStated, Scenario::kBeforeAllWindows});
}

}  // namespace

void LongWrites::tick() {
  if (!is_drawn_ || stage_.healed) return;
  sim::Random& random = stage_.random;
  const Duration now = stage_.world.elapsed();
  if (now > chain_until_ && random.chance(0.02)) chain_until_ = now + random.between(0s, 8s);
  if (const auto at = now <= chain_until_ && random.chance(0.3) ? stage_.draw_node() : std::nullopt)
    errands_.start(*at, std::bind_front(&LongWrites::write, this));
}

Task<> LongWrites::write(size_t at) {
  const sim::Machine& machine = stage_.nodes.machine(at);
  const partition::TablePtr table = find_by_path(stage_.nodes.node(at)->catalog.state()->tables, "readings");
  const Duration sent_at = stage_.world.elapsed();
  stage_.has_begun_long_write = true;
  try {
    if (table) co_await write_slowly(at, table);
  } catch (const Error& error) {
    if (machine.running()) stage_.judge_error("a long write", error, sent_at);
  }
}

Task<> LongWrites::write_slowly(size_t at, partition::TablePtr table) {
  node::Node& node = *stage_.nodes.node(at);
  sim::Machine& machine = stage_.nodes.machine(at);
  sim::Random& random = stage_.random;
  const Duration began = stage_.world.elapsed();
  // A write whose rows are known is held only at those. Any other may go back to where the watermark was.
  std::optional<Row> known;
  if (random.chance(0.3)) known = offer(stage_.scenario.event_time(began) + random.between(0s, 2s));
  std::optional<feed::Transaction> transaction;
  if (!known && random.chance(0.5)) co_await transaction.emplace(node.feeds, table).announce();
  std::optional<feed::Request> request;
  if (!transaction) request.emplace(node.feeds.begin(table, ""));
  std::shared_ptr<void> expected;
  if (known) {
    expected = request->expect(batch_of(*table, {&*known, 1}));
    request->end_input();
  }
  const auto deferrals = [&] { return machine.runtime().metrics()["write_deferrals_total"].load(); };
  const auto deferrals_before = deferrals();
  co_await report_writes(node, table);
  // A write that arrives during the watermark's turn runs only after it. A write of no rows waits for that.
  if (known && deferrals() > deferrals_before) {
    co_await request->write(batch_of(*table, std::span<const Row>()), 4s);
    co_await report_writes(node, table);
  }
  const auto first = (co_await partition::read_clock(node.router, table->id)).marks.watermark;
  co_await sleep(machine.runtime(), random.between(100ms, random.chance(0.1) ? 10s : 1500ms));

  const Timestamp time = known ? known->key.time : first.value_or(Scenario::kFirstEventTime);
  if (transaction) request.emplace(node.feeds.begin(table, "", {}, feed::Purpose::kResend));
  const partition::ClockState marks = (co_await partition::read_clock(node.router, table->id)).marks;
  if (!machine.running()) co_return;
  if (first <= time && marks.watermark > time && stage_.world.elapsed() - began < kJudgedFor) {
    ++stage_.counters["writes_passed"];
    if (std::ranges::count(marks.missing_feeds({time, time + 1us}), partition::Holds::kWrites) == 0)
      stage_.fail(fmt::format("the watermark passed a running write at {}, and did not name it", show(time)));
  }
  ++stage_.counters["long_writes"];
  if (const std::optional<Row> row = known ? known : offer(time)) co_await send(at, *request, *row);
  co_await request->finish({feed::Progress::Kind::kUnchanged});
  if (transaction) co_await transaction->commit();
}

Task<> LongWrites::send(size_t at, feed::Request& request, Row row) {
  const Moment sent_at = stage_.model.now();
  const sim::Machine& machine = stage_.nodes.machine(at);
  const std::vector<partition::Outcome> outcomes =
      co_await request.write(batch_of(*request.table(), {&row, 1}), 4s);
  if (machine.running()) stage_.check([&] { stage_.model.readings.on_outcome(row, outcomes[0], sent_at); });
}

std::optional<Row> LongWrites::offer(Timestamp time) {
  const Row row{{time, static_cast<int32_t>(stage_.random.below(stage_.scenario.meters))},
                static_cast<int32_t>(stage_.random.below(Scenario::kLoadMax))};
  return stage_.model.readings.offer(row, true) ? std::optional(row) : std::nullopt;
}

}  // namespace millrace::simulation
