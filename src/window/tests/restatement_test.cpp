// What readers get while restatements run, overlap, or are interrupted.
#include "partition/clock/client.h"
#include "window/merging/protocol.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kStart = sim::World::kStart;

class Restatements : public ClusterTest {
 public:
  // Empty if the node has no answer yet.
  std::optional<Status> status_on(const Address& node, const ViewPtr& view, Timestamp end,
                                  uint32_t restated) {
    const Role role{table->id, Shard{0, static_cast<uint32_t>(table->shards.size())}};
    const ReadWindows request{role, ViewId{view->id}, {end, end + 1us}, false, 1, end, restated};
    const Result<ReadWindows::Reply> reply = world->run(router->rpc().call(node, request, 200ms));
    if (!reply || !reply->answer || !reply->answer->rest) return std::nullopt;
    return decoded(*compile(view, *table), *reply->answer->window_versions.at(0))->result.status;
  }

  // To a reader that has yet to get the window.
  std::optional<Status> status_published_by(const Address& node, const ViewPtr& view, Timestamp end,
                                            uint32_t restated) {
    const Role role{table->id, Shard{0, static_cast<uint32_t>(table->shards.size())}};
    Follow request{role, {.views = {{ViewId{view->id}, end - 1us, restated}}}};
    for (int asked = 0; asked < 2; ++asked) {
      const Result<Follow::Reply> reply = world->run(router->rpc().call(node, request, 500ms));
      if (!reply || !reply->answer) break;
      request.interest.missing = reply->answer->missing;
      for (const ResultDelta& news : reply->answer->news) {
        if (news.finals.empty() || news.finals.front()->result.window.end != end) continue;
        if (news.finals.front()->basis.restated < restated) return std::nullopt;  // It says what it lacks.
        return decoded(*compile(view, *table), *news.finals.front())->result.status;
      }
    }
    return std::nullopt;
  }

 protected:
  using Ask = decltype(&Restatements::status_on);

  void expect_no_final_from_a_follower(Ask ask);

  // Leaves a node only the shard's replicas.
  void cut_from_clock(const Address& node) {
    for (const Node& other : nodes) {
      const Address& address = other.machine->address();
      if (std::ranges::count(table->shards[0].replicas, address) == 0) world->cut(address, node);
    }
  }
};

// A follower copies the restated panes from the merger, and then takes over. If it called their windows
// final, a subscriber would get a second, different final.
void Restatements::expect_no_final_from_a_follower(Ask ask) {
  constexpr uint32_t kRounds = 10;
  form(9);
  const ViewPtr view = create({.window = {10s, 10s}}).def;
  subscribe(0, all_views());
  feed_for(40s, 4);
  const partition::Replicas replicas = table->shards[0].replicas;
  for (const Address& replica : replicas) ASSERT_EQ(std::ranges::count(table->clock, replica), 0);

  // One of the cuts falls after the followers have heard of the restatement, and before they hear of its end.
  for (uint32_t round = 0; round < kRounds; ++round) {
    SCOPED_TRACE(round);
    sim::Machine& merger = *nodes[merger_of(view)].machine;
    const Timestamp newest_end = floor_to(watermark(), 10s);
    const TimeRange window{newest_end - 10s, newest_end};
    const Record late{100, window.begin + 5s, 1, "day", 7};
    const uint32_t number =
        world->run(partition::read_clock(*router, table->id)).marks.restatements_done() + 1;
    write({&late, 1}, {});
    world->schedule(round * 20ms, [&] {
      for (const Address& replica : replicas) {
        if (replica != merger.address()) cut_from_clock(replica);
      }
    });
    TaskScope restating;
    restating.spawn(partition::restate(*router, table->id, window));
    world->run_for(1200ms);
    cut_from_clock(merger.address());  // It has heard of the end, and must not lead the others to it.
    world->run_for(2800ms);
    merger.pause();
    world->run_for(3s);
    for (const Address& replica : replicas)
      EXPECT_NE((this->*ask)(replica, view, window.end, number), Status::kFinal);

    merger.resume();
    world->heal();
    feed_for(15s, 4);
    EXPECT_EQ(status_on(nodes[merger_of(view)].machine->address(), view, window.end, number),
              Status::kRestated);
  }
}

TEST_F(Restatements, ANodeThatHasNotHeardOfTheEndDoesNotCallTheNewWindowsFinal) {
  expect_no_final_from_a_follower(&Restatements::status_on);
}

TEST_F(Restatements, NorDoesItPublishThemAsFinal) {
  expect_no_final_from_a_follower(&Restatements::status_published_by);
}

TEST_F(Restatements, LiveFinalsOvertakeOneThatTakesLongToSend) {
  form();
  const TestView& view = create({.window = {1s, 1s}, .restate_within = 4h});
  write({}, kStart);
  const std::unique_ptr<Subscription> first =
      nodes[0].windows->subscribe({.views = {view.def}, .emit = Emit::kFinal});
  Told& subscriber = told[view.def->id];
  const auto read_for_a_second = [&] {
    for (const EventPtr& event : world->run(first->next())) subscriber.take(*event, 0);
    world->run_for(1s);
  };
  read_for_a_second();
  std::vector<Record> late(10'000);
  for (Timestamp time = kStart - 3h; Record& record : late) record.time = time += 1s;
  write(late, {});
  world->run(partition::restate(*router, table->id, {.end = kStart}));
  std::ranges::copy(late, std::back_inserter(records));
  for (Timestamp time = kStart; time < kStart + 15s; time += 1s) {
    write(std::vector<Record>{{1, time}}, time + 1s);
    read_for_a_second();
    if (time >= kStart + 5s) EXPECT_GT(subscriber.final_through, time - 5s);
  }
  EXPECT_LT(subscriber.closed().size(), late.size());

  subscribe(1, {.views = {view.def}, .emit = Emit::kFinal, .after = {subscriber.cursor}});
  world->run_for(20s);
  expect_finals(view);
}

TEST_F(Restatements, OneThatTakesLongToFindItsFirstWindowArrivesBesideLiveFinals) {
  costs = {.cores = 4, .job = 100ms};
  form();
  const TestView& view =
      create({.window = {1s, 1s},
              .terms = {{compare("district", "=", "1"),
                         [](const Record& record, TimeRange) { return record.district == 1; }}},
              .restate_within = 100h});
  write({}, kStart);
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal});
  world->run_for(3s);
  std::vector<Record> late(60);
  for (Timestamp time = kStart - 61h; Record& record : late) record.time = time += 1h;
  late.back().district = 1;
  write(late, {});
  world->run(partition::restate(*router, table->id, {.end = kStart}));
  records.push_back(late.back());
  for (Timestamp time = kStart; time < kStart + 40s; time += 1s, world->run_for(1s))
    write(std::vector<Record>{{1, time, 1}}, time + 1s);
  EXPECT_TRUE(told[view.def->id].closed().contains(late.back().time + 1s));
  expect_finals(view);
}

TEST_F(Restatements, ThoseOfOtherPeriodsDoNotKeepALargeWindowFromBeingRecomputed) {
  costs = {.cores = 4, .counted = {{"window_records_scanned_total", 2us}}};
  form(3, 1, {}, size_t{8} << 20);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  std::vector<Record> some(2000, {.time = kStart - 15s});
  for (int64_t meter = 0; meter < 96'000; write(some, {})) {
    for (Record& record : some) record.meter = meter++;
  }
  write({}, kStart);
  TaskScope restating;
  const auto restate_often = [&]() -> Task<> {
    while (true) co_await partition::restate(*router, table->id, {kStart - 2h, kStart - 1h});
  };
  for (int caller = 0; caller < 4; ++caller) restating.spawn(restate_often());
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kBeginningOfTime});
  world->run_for(30s);
  expect_finals(view);
}

class InterruptedAfterMilliseconds : public Restatements, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(, InterruptedAfterMilliseconds, testing::Range(0, 100, 4));

// In some of these it has been moved. The long window keeps it stored.
TEST_P(InterruptedAfterMilliseconds, ARecordThatIsTooOldAtTheSecondTryIsRestatedIfTheFirstMovedIt) {
  form(3, 1, {.retention = 1h});
  create({.window = {24h, 24h}});
  const TestView& view = create({.window = {10s, 10s}});
  const Timestamp edge = kStart - 1h + 30s;
  write(std::vector<Record>{{1, edge}}, kStart - 1min);
  write(std::vector<Record>{{2, edge}}, {});
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = kBeginningOfTime});
  expect_finals(view);

  for (const Node& node : nodes) node.machine->disk_faults.latency = 5ms;
  TaskScope restating;
  restating.spawn(partition::restate(*router, table->id, {edge, edge + 1s}));
  world->run_for(GetParam() * 1ms);
  restating.cancel();
  for (const Node& node : nodes) node.machine->kill();
  world->run_for(1min);
  for (size_t node = 0; node < nodes.size(); ++node) start(node);
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .after = {told[view.def->id].cursor}});
  world->run_for(20s);
  EXPECT_EQ(told[view.def->id].closed().at(edge + 10s), lines_of(read(1, {.view = view.def}).at(0).rows));
}

}  // namespace
}  // namespace millrace::window
