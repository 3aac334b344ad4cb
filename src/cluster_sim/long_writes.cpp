#include "cluster_sim/long_writes.h"

#include "cluster_sim/feeds.h"
#include "cluster_sim/statements.h"
#include "feed/transaction.h"
#include "partition/clock/client.h"
#include "partition/clock/holds.h"

namespace millrace::simulation {
namespace {

// With a short feed_timeout, the clock forgets a sender that it has not heard for 30 s.
constexpr Duration kJudgedFor = 25s;

// It then answers with what it has committed, though it may have moved the watermark further.
bool is_clock_full(const Deployment& nodes) {
  const consensus::GroupId group{Scenario::kTable, partition::kClock};
  const std::optional<size_t> leader = nodes.leader_of(group);
  return leader && !nodes.node(*leader)->groups.find(group)->has_room();
}

// The clock's state as a write begins.
struct Beginning {
  std::optional<Timestamp> watermark;
  // Earlier rows were late before it began: behind the watermark, or behind its own feed's progress.
  Timestamp owed_from = kEndOfTime;
};

Task<Beginning> read_beginning(const Deployment& nodes, partition::Router& router, std::string feed) {
  const bool was_full = is_clock_full(nodes);
  const partition::ClockCommand::Answer answer =
      co_await partition::command_clock(router, Scenario::kTable, partition::ClockCommand::Read{});
  const std::optional<Timestamp> watermark = answer.reading.marks.watermark;
  if (was_full || is_clock_full(nodes)) co_return {watermark};
  const auto own = std::ranges::find(answer.feeds, feed, &partition::FeedStatus::feed);
  const auto progress = feed.empty() || own == answer.feeds.end() ? std::nullopt : own->progress;
  co_return {watermark, std::max(watermark, progress).value_or(kBeginningOfTime)};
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
  const Duration lasts = random.between(100ms, random.chance(0.1) ? 10s : 1500ms);
  // Its feed reports progress meanwhile, mostly through another node.
  const std::string feed =
      lasts < 2s && random.chance(0.3) ? Feeds::name(random.below(stage_.scenario.feeds)) : "";
  const Timestamp ahead = stage_.scenario.event_time(began) + random.between(0s, 2s);
  const std::optional<Row> known = random.chance(0.3) ? offer(ahead) : std::nullopt;

  std::optional<feed::Transaction> transaction;
  if (feed.empty() && !known && random.chance(0.5))
    co_await transaction.emplace(node.feeds, table).announce();
  feed::Request request = node.feeds.begin(table, feed, {.authorise = [] {}});
  request.gather();
  if (transaction) transaction->note_begin(request);
  std::shared_ptr<void> expected;
  if (known) {
    expected = request.expect(batch_of(*table, {&*known, 1}));
    request.end_input();
  }
  // Its client learns that it runs by being told to go ahead, or from its first row. That may be of any time,
  // and so make it look like a load of history.
  if (const std::optional<Row> row =
          !known && random.chance(0.5) ? offer(stage_.draw_event_time()) : std::nullopt) {
    request.stop_gathering();
    co_await send(at, request, *row);
  } else {
    co_await request.ask_to_begin();
  }
  // While the clock is out of reach it begins unheard, and partitions speak for it. UnheardWriters tests
  // that.
  const bool was_heard = request.unheard().empty();
  const auto [first, owed_from] = co_await read_beginning(stage_.nodes, node.router, feed);
  co_await sleep(machine.runtime(), lasts);

  // An unnamed write whose rows are not known may go back to where the watermark was.
  const Timestamp time = known || !feed.empty() ? ahead : first.value_or(Scenario::kFirstEventTime);
  const partition::ClockState marks = (co_await partition::read_clock(node.router, table->id)).marks;
  if (!machine.running()) co_return;
  if (was_heard && owed_from <= time && marks.watermark > time &&
      stage_.world.elapsed() - began < kJudgedFor) {
    ++stage_.counters["writes_passed"];
    const std::string name = feed.empty() ? std::string(partition::Holds::kWrites) : feed;
    if (std::ranges::count(marks.missing_feeds({time, time + 1us}), name) == 0)
      stage_.fail(
          fmt::format("the watermark passed a running write at {}, and did not name {}", show(time), name));
  }
  ++stage_.counters["long_writes"];
  if (const std::optional<Row> row = known ? known : offer(time)) co_await send(at, request, *row);
  co_await request.finish({feed::Progress::Kind::kUnchanged});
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
