#include "cluster_sim/feeds.h"

#include "catalog/replication/client.h"
#include "cluster_sim/statements.h"

namespace millrace::simulation {
namespace {

using partition::Outcome;

// While one node at a time is killed, paused, or wholly or partly cut off.
constexpr Duration kWriteDelayMax = 2s;

// Call it at the end of a write whose feed has gone on through another node. A deaf node keeps telling the
// clock that the write is running, so the watermark could not follow the progress that was stated meanwhile.
// Under any other mild fault the node falls silent or the write ends, and the finals get no more time.
void note_overtaken_write(Stage& stage, const sim::Machine& sender, Duration sent_at) {
  const std::optional<size_t> via = stage.nodes.index_of(sender.address());
  if (!stage.scenario.mild || !via || !stage.deafened.contains(*via) ||
      stage.sound_since[*via].value_or(Duration::max()) <= sent_at)
    return;
  for (Duration& passed_at : std::views::values(stage.watermarks)) {
    if (passed_at >= sent_at) passed_at = stage.world.elapsed();
  }
}

}  // namespace

Feeds::Feeds(Stage& stage) : stage_(stage) {
  while (feeds_.size() < stage.scenario.feeds) {
    feeds_.push_back({Seat(stage), stage.random.chance(0.5) ? &stage.world.add_client() : nullptr});
  }
}

bool Feeds::finished() const {
  return std::ranges::all_of(feeds_, [&](const Feed& feed) { return feed.recorded == last_progress_; });
}

void Feeds::tick() {
  for (size_t index = 0; index < feeds_.size(); ++index) {
    Feed& feed = feeds_[index];
    if (feed.machine != nullptr) {
      const bool dies = !stage_.scenario.mild && !stage_.healed && stage_.random.chance(0.005);
      stage_.counters["feeds_died"] += dies ? 1 : 0;
      if (feed.run == 0 || dies) start_native(index);
    } else if (feed.seat.keep()) {
      const size_t at = feed.seat.node();
      node::Node& node = *stage_.nodes.node(at);
      const partition::TablePtr table = find_by_path(node.catalog.state()->tables, "readings");
      if (!table) {
        feed.seat.leave();
        continue;
      }
      stage_.counters["feeds_resending_elsewhere"] += feed.unanswered.empty() ? 0 : 1;
      stage_.nodes.spawn(at, [this, index, run = ++feed.run, &node, table, at] {
        return send(index, run, node.feeds, table, stage_.nodes.machine(at));
      });
    }
  }
}

void Feeds::start_native(size_t index) {
  Feed& feed = feeds_[index];
  feed.machine->start();
  feed.machine->emplace<TaskScope>().spawn(send_natively(index, ++feed.run));
}

// Like a real client, it reads the placement again from time to time, since replicas move.
Task<> Feeds::send_natively(size_t index, uint64_t run) {
  sim::Machine& machine = *feeds_[index].machine;
  Rpc rpc(machine.runtime());
  partition::TablePtr table;
  const auto fetch_table = [&]() -> Task<> {
    const auto state = co_await catalog::fetch_state(rpc, stage_.nodes.addresses());
    const auto found = state ? find_by_path(state->tables, "readings") : nullptr;
    if (found && (!table || found->version > table->version)) table = found;
    co_await sleep(machine.runtime(), table ? 5s : 100ms);
  };
  const auto keep_fetching = [&]() -> Task<> {
    for (;;) co_await fetch_table();
  };
  TaskScope fetching;
  fetching.spawn(keep_fetching());
  while (!table) co_await sleep(machine.runtime(), 10ms);

  partition::Router router(rpc, [&](partition::TableId /*id*/) { return table; });
  feed::Client client(router);
  co_await send(index, run, client, table, machine);
}

Task<> Feeds::send(size_t index, uint64_t run, feed::Client& client, partition::TablePtr table,
                   sim::Machine& machine) {
  Feed& feed = feeds_[index];
  while (feed.run == run && feed.recorded != last_progress_) {
    if (feed.unanswered.empty()) make_readings(feed);
    const Duration sent_at = stage_.world.elapsed();
    try {
      co_await send_request(index, run, client, table, machine);
    } catch (const Error& error) {
      ++stage_.counters["feed_requests_failed"];
      if (machine.running()) stage_.judge_error("a feed's request", error, sent_at);
    }
    const bool stalls = !stage_.healed && stage_.random.chance(0.005);
    stage_.counters["feeds_stalled"] += stalls ? 1 : 0;
    co_await sleep(machine.runtime(), stage_.random.between(10ms, stalls ? 8s : 400ms));
  }
}

Task<> Feeds::send_request(size_t index, uint64_t run, feed::Client& client, partition::TablePtr table,
                           sim::Machine& machine) {
  Feed& feed = feeds_[index];
  const std::vector<Row> readings = feed.unanswered;
  const Timestamp progress =
      feed.made_through - (feed.made_through == last_progress_ ? 0s : stage_.scenario.progress_lag);
  const Duration sent_at = stage_.world.elapsed();
  const Moment began = stage_.model.now();
  const Duration waited_before = feed.waited;
  feed::Request request = client.begin(table, name(index));
  std::vector<Outcome> outcomes;
  if (!readings.empty())
    outcomes = co_await request.write(batch_of(*table, readings), stage_.random.between(500ms, 5s));
  if (!machine.running()) co_return;
  if (feed.run != run) note_overtaken_write(stage_, machine, sent_at);

  std::vector<Row> unanswered;
  stage_.check([&] {
    for (size_t row = 0; row < readings.size(); ++row) {
      stage_.model.readings.on_outcome(readings[row], outcomes[row], began);
      if (outcomes[row] == Outcome::kUnacknowledged) unanswered.push_back(readings[row]);
    }
    // An erasure that was committed holds for ever, so a leader needs no majority to tell of it.
    const size_t erased = std::ranges::count(outcomes, Outcome::kErased);
    require(unanswered.size() + erased == readings.size() || !stage_.nodes.was_down_to_one(sent_at),
            "a write was answered while no partition had a majority");
    const Duration waited = check_delay(machine, sent_at, waited_before);
    if (feed.run == run) feed.waited = unanswered.empty() ? Duration::zero() : waited;
  });
  if (unanswered.size() < readings.size()) stage_.on_cue(Stage::Cue::kAcknowledged);
  if (feed.run == run) feed.unanswered = unanswered;

  feed.claimed = std::max(feed.claimed, progress);
  const auto [slowest, fastest] = std::ranges::minmax_element(feeds_, {}, &Feed::claimed);
  stage_.model.limit_watermark((stage_.scenario.feed_timeout ? fastest : slowest)->claimed);
  const bool states = !stage_.scenario.feed_timeout || index == 0 || progress == last_progress_;
  co_await request.finish(states ? feed::Progress{feed::Progress::Kind::kStated, progress}
                                 : feed::Progress{});
  if (unanswered.empty() && machine.running()) note_progress(feed, progress);
}

// A request that gives up early is sent again, and the waits add up. Returns their sum.
Duration Feeds::check_delay(const sim::Machine& sender, Duration sent_at, Duration waited_before) const {
  const std::optional<size_t> via = stage_.nodes.index_of(sender.address());
  const bool sender_is_sound =
      !via || stage_.sound_since[*via].value_or(Duration::max()) < sent_at - kWriteDelayMax;
  const bool is_timed = stage_.scenario.mild && !stage_.scenario.steady && sender_is_sound;
  const Duration waited = is_timed ? waited_before + stage_.world.elapsed() - sent_at : Duration::zero();
  require(waited <= kWriteDelayMax, "a write took {} ms", waited / 1ms);
  return waited;
}

void Feeds::note_progress(Feed& feed, Timestamp progress) {
  feed.recorded = std::max(feed.recorded, progress);
  const Timestamp least = std::ranges::min_element(feeds_, {}, &Feed::recorded)->recorded;
  if (!stage_.scenario.feed_timeout || finished())
    stage_.watermarks.try_emplace(least, stage_.world.elapsed());
}

void Feeds::make_readings(Feed& feed) {
  if (last_progress_) {
    feed.made_through = *last_progress_;
    return;
  }
  sim::Random& random = stage_.random;
  const Timestamp now = stage_.scenario.event_time(stage_.world.elapsed());
  for (size_t left = random.below(random.chance(0.1) ? 60 : 12); left > 0; --left) {
    if (random.chance(0.1)) {
      const bool conflicts = random.chance(0.3);
      const Timestamp near =
          now - random.between(0s, random.chance(0.5) ? 3s : now - Scenario::kFirstEventTime);
      if (auto earlier = stage_.model.readings.answered_near(near, conflicts)) {
        earlier->value += conflicts ? 1 : 0;
        feed.unanswered.push_back(*earlier);
      }
      continue;
    }
    const bool straggles = random.chance(0.08);
    Timestamp time = feed.made_through + (straggles ? -random.between(1us, Scenario::kStragglerAge)
                                                    : random.between(0s, now - feed.made_through + 1s));
    // Whole seconds are the edges of windows.
    // Windows begin on whole seconds, and the rows of dimensions a little before some of them.
    if (random.chance(0.1)) {
      time = floor_to(time, 1s) + 1s;
    } else if (stage_.scenario.has_dimensions && random.chance(0.2)) {
      constexpr Duration kEarlier = Scenario::kErasureGrain / 2;
      time = floor_to(time + kEarlier, 1s) + 1s - kEarlier;
    }
    make_reading(feed, time, straggles);
  }
  if (!stage_.scenario.allowed_lateness && !stage_.scenario.steady && random.chance(0.15)) {
    // Now and then they are so many that partitions only mark their times.
    const bool is_bulk = random.chance(0.02);
    stage_.counters[is_bulk ? "bulk_loads_of_history" : "old_records_sent"] += 1;
    const Duration age = random.between(1s, now - Scenario::kFirstEventTime + Scenario::kHistory);
    for (size_t left = is_bulk ? 300 * stage_.scenario.partitions : 1; left > 0; --left)
      make_reading(feed, now - age + random.between(0s, std::min<Duration>(age, 10s)), true);
  }
  if (random.chance(0.1))
    feed.unanswered.push_back({{Scenario::kFuture + (now - Scenario::kFirstEventTime),
                                static_cast<int32_t>(random.below(stage_.scenario.meters))}});
  feed.made_through = now;
}

void Feeds::make_reading(Feed& feed, Timestamp time, bool straggles) {
  const Row reading{{time, static_cast<int32_t>(stage_.random.below(stage_.scenario.meters))},
                    static_cast<int32_t>(stage_.random.below(Scenario::kLoadMax))};
  if (stage_.model.readings.offer(reading, straggles || stage_.scenario.feed_timeout))
    feed.unanswered.push_back(reading);
}

}  // namespace millrace::simulation
