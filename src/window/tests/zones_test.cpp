// Losing one of three zones, in a cluster that is large enough for relays, and whose links are slow to open.
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr size_t kNodes = 132;
constexpr size_t kZones = 3;
constexpr size_t kFeeds = 2;
constexpr size_t kRequestRecords = 100;
constexpr Duration kRequestPeriod = 200ms;
constexpr Duration kLateness = 1s;
constexpr Duration kSlide = 5s;

class Zones : public ClusterTest {
 protected:
  struct Delays {
    Duration write{};
    Duration final{};  // From the window's end plus the lateness.
  };

  void SetUp() override {
    costs = {.opening = 5ms, .reaching = 300ms};
    form(kNodes, 1, {.lateness = kLateness});
    const TestView& view = create({.window = {2 * kSlide, kSlide}, .keys = {"district"}});
    world->run_for(3s);
    for (size_t number = 0; number < kFeeds; ++number) {
      sim::Machine& machine = *feeds.emplace_back(&world->add_client());
      auto& sender = machine.emplace<feed::Client>(route(machine));
      machine.emplace<TaskScope>().spawn(feed(machine.runtime(), sender, std::to_string(number)));
    }
    for (size_t node = 0; node < kNodes; node += 4)
      nodes[node].machine->emplace<TaskScope>().spawn(listen(node, view));
    world->run_for(kSlide);
  }

  void TearDown() override {
    for (sim::Machine* machine : feeds) machine->kill();
    ClusterTest::TearDown();
  }

  // It sends on time, whether or not it has been answered.
  Task<> feed(Runtime& runtime, feed::Client& sender, std::string name) {
    for (TaskScope requests;; co_await sleep(runtime, kRequestPeriod)) requests.spawn(send(sender, name));
  }

  Task<> send(feed::Client& sender, std::string name) {
    const Timestamp now = world->wall_time();
    std::vector<Record> some(kRequestRecords);
    for (Record& record : some) {
      record = random_record(world->random(), now);
      record.meter = std::ssize(records);
      records.push_back(record);
    }
    const auto unanswered = writes_unanswered.insert(now);
    feed::Request request = sender.begin(table, name);
    co_await request.write(batch_of(some), feed::Request::kForever);
    writes_unanswered.erase(unanswered);
    co_await request.finish();
  }

  Task<> listen(size_t node, const TestView& view) {
    Told& subscriber = subscribers[node];
    const auto subscription = nodes[node].windows->subscribe({.views = {view.def}});
    while (true) {
      for (const EventPtr& event : co_await subscription->next()) subscriber.take(*event, 1);
    }
  }

  // Just before the window with that end is due.
  Delays lose_zone(size_t zone, Timestamp end) {
    const Timestamp due = end + kLateness;
    world->run_for(due - 300ms - world->wall_time());
    for (size_t node = zone; node < kNodes; node += kZones) world->isolate(nodes[node].machine->address());
    Delays delays;
    for (; world->wall_time() < due + 4s; world->run_for(20ms)) {
      const Timestamp now = world->wall_time();
      if (!writes_unanswered.empty()) delays.write = std::max(delays.write, now - *writes_unanswered.begin());
      for (const auto& [node, subscriber] : subscribers) {
        if (node % kZones != zone && subscriber.final_through < end) delays.final = now - due;
      }
    }
    return delays;
  }

  std::vector<sim::Machine*> feeds;
  std::map<size_t, Told> subscribers;  // By node.
  std::multiset<Timestamp> writes_unanswered;
};

// A second of silence, and a few links. Each process in a chain must not take a second of its own.
TEST_F(Zones, LosingThatOfTheClockCostsWritesAndFinalsAboutOneElection) {
  ASSERT_EQ(table->clock.front(), nodes[0].machine->address());
  const Timestamp end = floor_to(world->wall_time(), kSlide) + kSlide;
  const Delays delays = lose_zone(0, end);
  EXPECT_LT(delays.write, 2s);
  EXPECT_LT(delays.final, 2500ms);
  EXPECT_EQ(subscribers.at(4).closed()[end], views[0].model.results(records, {end, end + 1us})[end]);
}

}  // namespace
}  // namespace millrace::window
