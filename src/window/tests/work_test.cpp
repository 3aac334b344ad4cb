// A fault may move work, and never adds any. These clusters are large, and their machines small and slow.
#include <ranges>
#include <utility>

#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr size_t kNodes = 200;
constexpr size_t kViews = 120;
constexpr size_t kSubscribers = 400;
constexpr int32_t kDistricts = 200;
constexpr Duration kRequestPeriod = 500ms;
constexpr size_t kRequestRecords = 300;
constexpr Duration kLateness = 8s;
constexpr Duration kSlide = 10s;

// What the cluster did over some stretch of time.
struct Work {
  int64_t records_scanned = 0;
  int64_t links_opened = 0;
  int64_t messages = 0;
  int64_t bytes = 0;
  int64_t busiest_node_micros = 0;
  Duration slowest_write{};
  Duration slowest_final{};  // From the window's end plus the lateness.
};

std::string text_of(const Work& work) {
  return fmt::format(
      "{} records scanned, {} links opened, {} messages, {} MB, busiest node {} ms, write {} ms, final {} ms",
      work.records_scanned, work.links_opened, work.messages, work.bytes >> 20,
      work.busiest_node_micros / 1000, work.slowest_write / 1ms, work.slowest_final / 1ms);
}

enum class Fault : uint8_t { kPause, kCut, kPowerLoss };

class WorkOfAFault : public ClusterTest {
 protected:
  struct Listener {
    size_t node;
    const TestView* view;
    Told told;
  };

  void SetUp() override {
    // A record here stands for 2,500 of a utility's, and a group or a row for 100.
    costs = {.byte = 20ns,
             .counted = {{"window_records_scanned_total", 125us},
                         {"window_cells_gathered_total", 5us},
                         {"window_cells_merged_total", 5us}},
             .byte_on_link = 80ns};
    view_tuning.busy_slice_records /= 2500;
    form(kNodes);
    for (size_t n = 0; n < kViews; ++n) {
      ModelView view{.window = {(1 + n % 3) * 1min, kSlide}, .keys = {n % 6 == 5 ? "tariff" : "district"}};
      const int32_t first = n * 7 % kDistricts;
      const int32_t last = n < 3 ? kDistricts : first + 3;
      view.terms = {{compare("district", ">=", std::to_string(first)),
                     [first](const Record& record, TimeRange) { return record.district >= first; }},
                    {compare("district", "<", std::to_string(last)),
                     [last](const Record& record, TimeRange) { return record.district < last; }}};
      create(std::move(view));
    }
    tasks.emplace().spawn(feed());
    world->run_for(5s);
    for (size_t n = 0; n < kSubscribers; ++n, world->run_for(25ms)) {
      Listener& listener = listeners.emplace_back(n % kNodes, &views[n % kViews]);
      nodes[listener.node].machine->emplace<TaskScope>().spawn(listen(listener));
    }
  }

  void TearDown() override {
    tasks.reset();
    ClusterTest::TearDown();
  }

  // It sends on time, whether or not it has been answered.
  Task<> feed() {
    for (TaskScope requests;; co_await sleep(router->runtime(), kRequestPeriod)) requests.spawn(send());
  }

  Task<> send() {
    sim::Random& random = world->random();
    const Timestamp now = world->wall_time();
    std::vector<Record> some(kRequestRecords);
    for (Record& record : some) {
      record = random_record(random, now - random.between(0s, kLateness - 1s));
      record.meter = ++meters;
      record.district = static_cast<int32_t>(random.below(kDistricts));
    }
    const auto unanswered = writes_unanswered.insert(now).first;
    feed::Request request = client->begin(table, "north");
    const std::vector<feed::Outcome> outcomes =
        co_await request.write(batch_of(some), feed::Request::kForever);
    for (size_t i = 0; i < some.size(); ++i) {
      if (outcomes[i] == feed::Outcome::kSaved || outcomes[i] == feed::Outcome::kDuplicate)
        records.push_back(some[i]);
    }
    writes_unanswered.erase(unanswered);
    try {
      co_await request.finish({feed::Progress::Kind::kStated, now - kLateness});
    } catch (const Error& error) {
      EXPECT_TRUE(error.is(sqlstate::kUnavailable))
          << error.message();  // The next request's progress will do.
    }
  }

  Task<> listen(Listener& listener) {
    const auto subscription = nodes[listener.node].windows->subscribe({.views = {listener.view->def}});
    while (true) {
      for (const EventPtr& event : co_await subscription->next()) listener.told.take(*event, 1);
    }
  }

  int64_t metric_of(size_t node, std::string_view name) {
    return nodes[node].machine->runtime().metrics()[name];
  }

  Work watch_for(Duration duration) {
    static constexpr std::pair<int64_t Work::*, const char*> kCounters[] = {
        {&Work::records_scanned, "window_records_scanned_total"},
        {&Work::links_opened, "network_links_opened_total"},
        {&Work::messages, "network_sent_messages_total"},
        {&Work::bytes, "network_sent_bytes_total"}};
    Work work;
    std::vector<int64_t> micros(kNodes);
    for (const auto& [count, name] : kCounters) work.*count -= metric(name);
    for (size_t node = 0; node < kNodes; ++node) micros[node] -= metric_of(node, "process_cpu_micros_total");
    for (const Duration until = world->elapsed() + duration; world->elapsed() < until; world->run_for(100ms))
      note_delays(work);
    for (const auto& [count, name] : kCounters) work.*count += metric(name);
    for (size_t node = 0; node < kNodes; ++node) micros[node] += metric_of(node, "process_cpu_micros_total");
    work.busiest_node_micros = std::ranges::max(micros);
    return work;
  }

  // What has yet to come counts too.
  void note_delays(Work& work) const {
    const Timestamp now = world->wall_time();
    if (!writes_unanswered.empty())
      work.slowest_write = std::max(work.slowest_write, now - *writes_unanswered.begin());
    for (const Listener& listener : listeners) {
      if (struck.contains(listener.node)) continue;
      const Timestamp due = std::max(listener.told.final_through, sim::World::kStart) + kSlide + kLateness;
      work.slowest_final = std::max(work.slowest_final, now - due);
    }
  }

  // Just as a window closes.
  void strike_busiest_merger(Fault fault) {
    world->run_for(floor_to(world->wall_time() - kLateness, kSlide) + kSlide + kLateness -
                   world->wall_time());
    const size_t victim = std::ranges::max(std::views::iota(size_t{0}, kNodes), {}, [&](size_t node) {
      return metric_of(node, "window_cells_merged_total");
    });
    struck.insert(victim);
    sim::Machine& machine = *nodes[victim].machine;
    if (fault == Fault::kPowerLoss) return machine.lose_power();
    fault == Fault::kPause ? machine.pause() : world->isolate(machine.address());
    world->schedule(10s, [this, &machine] {
      machine.resume();
      world->heal();
    });
  }

  void expect_right_finals() {
    for (const Listener& listener : listeners | std::views::take(kViews)) {
      const Timestamp end = listener.told.final_through;
      if (struck.contains(listener.node)) continue;
      EXPECT_EQ(listener.told.closed()[end], listener.view->model.results(records, {end, end + 1us})[end]);
    }
  }

  std::optional<TaskScope> tasks;
  std::deque<Listener> listeners;
  std::set<Timestamp> writes_unanswered;
  int64_t meters = 0;
  std::set<size_t> struck;  // Their subscribers are excused.
};

TEST_F(WorkOfAFault, AtTheBusiestMergerIsBounded) {
  constexpr Duration kStretch = 2 * kSlide;
  constexpr int64_t kRecordsSent = kStretch / kRequestPeriod * kRequestRecords;
  world->run_for(30s);
  const Work calm = watch_for(kStretch);
  SCOPED_TRACE("calm: " + text_of(calm));
  EXPECT_LE(calm.records_scanned, kRecordsSent * 11 / 10);
  EXPECT_LE(calm.slowest_final, 2s);

  for (const Fault fault : {Fault::kPause, Fault::kCut, Fault::kPowerLoss}) {
    strike_busiest_merger(fault);
    const Work hurt = watch_for(kStretch);
    SCOPED_TRACE(fmt::format("fault {}: {}", std::to_underlying(fault), text_of(hurt)));
    // Twice the node's share, and one request for where the stretch happens to end.
    EXPECT_LE(hurt.records_scanned,
              calm.records_scanned + kRecordsSent * 2 / int64_t{kNodes} + int64_t{kRequestRecords});
    // Both ends count a link. The failed node's peers turn to others, but nobody dials everyone.
    EXPECT_LE(hurt.links_opened, 3 * kNodes);
    EXPECT_LE(hurt.messages, calm.messages * 11 / 10);
    EXPECT_LE(hurt.bytes, calm.bytes * 12 / 10);
    EXPECT_LE(hurt.busiest_node_micros, 2 * calm.busiest_node_micros);
    EXPECT_LE(hurt.slowest_write, 2s);
    EXPECT_LE(hurt.slowest_final, 5s);
  }
  expect_right_finals();
}

class WorkOfAHiccup : public ClusterTest {
 protected:
  // What a metric gains over `step`.
  int64_t gain_of(std::string_view name, const std::function<void()>& step) {
    const int64_t before = metric(name);
    step();
    return metric(name) - before;
  }

  void follow_all_on(const Address& address) {
    const auto node =
        std::ranges::find(nodes, address, [](const Node& one) { return one.machine->address(); });
    node->machine->emplace<TaskScope>().spawn(drain(node->windows->subscribe(all_views())));
  }

  static Task<> drain(std::unique_ptr<Subscription> subscription) {
    while (true) co_await subscription->next();
  }
};

TEST_F(WorkOfAHiccup, APartitionThatComesBackHasEachWindowSentAboutOnce) {
  costs = {.job = 2ms};  // So that requests come between the steps of a round.
  form(6);
  for (int n = 1; n <= 20; ++n) create({.window = {n * kSlide, kSlide}, .keys = {"meter"}});
  create({.window = {1s, 1s}});
  for (const Address& node : table->clock) follow_all_on(node);
  feed_for(30s);
  const auto stretch = [&] { feed_for(2 * kSlide); };
  const int64_t calm = gain_of("window_renderings_total", stretch);
  const int64_t calm_bytes = gain_of("network_sent_bytes_total", stretch);

  const auto& others = *std::ranges::find_if(table->partitions, [&](const partition::Replicas& replicas) {
    return std::ranges::count(table->clock, replicas[0]) == 0;
  });
  for (const Address& node : others | std::views::take(2)) world->machine(node).pause();
  world->run_for(7s);
  for (const Address& node : others) world->machine(node).resume();
  int64_t bytes = 0;
  EXPECT_LT(gain_of("window_renderings_total", [&] { bytes = gain_of("network_sent_bytes_total", stretch); }),
            2 * calm);
  EXPECT_LT(bytes, 2 * calm_bytes);
}

TEST_F(WorkOfAHiccup, AMergerThatIsSilentForAMomentHasOneSuccessorAndNoWindowIsReadAgain) {
  view_tuning.busy_slice_records = 1;  // As on a busy table, revisions read no tail.
  form(12);
  const TestView& view = create({.window = {5min, kSlide}, .keys = {"district"}});
  for (const Node& node : nodes) follow_all_on(node.machine->address());
  subscribe(0, all_views());
  feed_for(100s);
  sim::Machine& merger = *nodes[merger_of(view.def)].machine;
  const int64_t shard_leaders = metric("window_tenures_total");
  const int64_t recomputations = metric("window_recomputations_total");
  const size_t saved = records.size();
  const int64_t scanned = gain_of("window_records_scanned_total", [&] {
    merger.pause();
    world->run_for(1500ms);
    merger.resume();
    feed_for(2 * kSlide);
  });
  EXPECT_LT(scanned, (records.size() - saved) * 5 / 4);
  EXPECT_LE(metric("window_tenures_total") - shard_leaders,
            2);  // The second is its own, when it is handed back.
  EXPECT_EQ(metric("window_recomputations_total"), recomputations);
  expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
