// Every kind of subscriber does as the manual says, among replacements, changes, stalls, crashes and losses.
#include "partition/clock/client.h"
#include "window/definition/cursor.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kHour = sim::World::kStart - 3h;

struct Receiver {
  struct Window {
    Timestamp start;
    std::map<std::string, std::string> rows;  // By meter.
  };

  Task<> listen(Runtime& runtime) {
    while (true) {
      while (is_stalled) co_await sleep(runtime, 1s);
      for (const EventPtr& event : co_await subscription->next()) {
        inbox.push_back(event);
        if (event->type != Event::Type::kProgress && !event->cursor.empty())
          request.after = {event->cursor + subscription->cursor_suffix(*event)};
      }
    }
  }

  void put(TimeRange edges, const Batch& rows, const Batch& removed = {}) {
    const auto meter_of = [](const std::string& line) { return line.substr(0, line.find('|')); };
    Window& window = windows[edges.end];
    window.start = edges.begin;
    for (const std::string& line : lines_of(removed)) window.rows.erase(meter_of(line));
    for (const std::string& line : lines_of(rows)) window.rows[meter_of(line)] = line;
    if (window.rows.empty()) windows.erase(edges.end);
  }

  Lines overlapping(TimeRange times) const {
    Lines found;
    for (const auto& [end, window] : windows) {
      if (times.overlaps({window.start, end}))
        found.push_back(fmt::format("{} to {}: {}", (window.start - kHour) / 1s, (end - kHour) / 1s,
                                    fmt::join(std::views::values(window.rows), " ")));
    }
    return found;
  }

  SubscribeRequest request;
  size_t node = 0;
  bool is_stalled = false;
  std::deque<EventPtr> inbox;
  std::map<Timestamp, Window> windows;  // By end, as it is shown.
  std::unique_ptr<Subscription> subscription;
  TaskScope listening;
};

class Receivers : public ClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  void TearDown() override {
    receivers.clear();
    ClusterTest::TearDown();
  }

  uint64_t below(uint64_t bound) { return world->random().below(bound); }

  void leave(Receiver& receiver) {
    receiver.listening.cancel();
    receiver.subscription = nullptr;
  }

  void join(Receiver& receiver) {
    leave(receiver);
    receiver.node = below(nodes.size());
    receiver.request.views = {def};
    // A publication begins a restatement again.
    if (receiver.request.copies_from && !receiver.request.after.empty()) {
      Cursor cursor = Cursor::parse(receiver.request.after[0]);
      cursor.restating = 0;
      receiver.request.after = {cursor.to_string()};
    }
    receiver.subscription = nodes[receiver.node].windows->subscribe(receiver.request);
    receiver.listening.spawn(receiver.listen(nodes[receiver.node].machine->runtime()));
  }

  void read_again(Receiver& receiver, TimeRange period) {
    const TimeRange ends{period.begin + 1us, period.end + 1us};
    const Duration lag = model.window.lag();
    std::erase_if(receiver.windows, [&](const auto& window) { return ends.contains(window.first); });
    for (const WindowResult& result :
         read(receiver.node, {.view = def, .ends = {ends.begin + lag, ends.end + lag}, .finals_only = true}))
      receiver.put(model.window.shown(result.window), result.rows);
  }

  Receiver whole_view() {
    Receiver reader;
    read_again(reader, {kHour - 2min, reached});
    return {.windows = reader.windows};
  }

  void take(Receiver& receiver, const Event& event) {
    const TimeRange period = event.window;
    if (event.type == Event::Type::kWindow) {
      if (!is_closed(event.status)) return;
      if (event.whole) receiver.windows.erase(period.end);
      receiver.put(period, event.rows, event.removed);
    } else if (event.type == Event::Type::kEmptied) {
      std::erase_if(receiver.windows, [&](const auto& window) { return period.contains(window.first); });
    } else if (event.type == Event::Type::kChanged) {
      EXPECT_FALSE(receiver.request.copies_from);
      read_again(receiver, period);
    }
  }

  void run_for(Duration duration) {
    for (const Duration until = world->elapsed() + duration; world->elapsed() < until;) {
      world->run_for(500ms);
      for (Receiver& receiver : receivers) {
        for (; !receiver.inbox.empty(); receiver.inbox.pop_front()) take(receiver, *receiver.inbox.front());
      }
    }
  }

  // Without a time on an edge, where the side on which windows are closed would matter.
  Record record_after(Timestamp second) {
    return {static_cast<int64_t>(below(4)), second + 1ms + Duration(++records_made),
            static_cast<int32_t>(below(2)), "day", below(100)};
  }

  void advance(Duration duration) {
    std::vector<Record> some;
    for (const Timestamp until = reached + duration; reached < until; reached += 1s) {
      if (below(3) == 0) some.push_back(record_after(reached));
    }
    write(some, reached);
  }

  void replace_view() {
    model.terms.clear();
    if (below(2) == 0) {
      model.terms.push_back({compare("district", "=", "1"),
                             [](const Record& record, TimeRange) { return record.district == 1; }});
    }
    def = replace(views[0], model);
    changed.clear();
    world->run_for(2s);
  }

  void change_record() {
    const size_t place = below(records.size());
    const Record before = records[place];
    Record after = before;
    after.load = *after.load + 1;
    changed.push_back(before.time);
    if (below(3) == 0) return edit(place, std::nullopt);
    edit(place, after);
    if (below(2) == 0) return;
    run_for(below(4) == 0 ? 50s : 1s);
    edit(place, before);
  }

  void add_late_record(Timestamp second) {
    const Record late = record_after(second);
    changed.push_back(late.time);
    write({&late, 1}, {});
  }

  void restart(size_t node) {
    for (Receiver& receiver : receivers) {
      if (receiver.node == node) leave(receiver);
    }
    nodes[node].machine->kill();
    start(node);
    world->run_for(3s);
    for (Receiver& receiver : receivers) {
      if (!receiver.subscription) join(receiver);
    }
  }

  void act() {
    Receiver& receiver = receivers[below(receivers.size())];
    const std::array<std::function<void()>, 10> acts{
        [&] { advance(1s * below(40)); },
        [&] { replace_view(); },
        [&] { change_record(); },
        [&] { change_record(); },
        [&] { add_late_record(kHour + 1s * below((reached - kHour) / 1s)); },
        [&] { join(receiver); },
        [&] { leave(receiver); },
        [&] { receiver.is_stalled = true; },
        [&] { restart(below(nodes.size())); },
        [&] { world->run(partition::announce_lost_windows(*router, table->id)); }};
    acts[below(below(3) == 0 ? acts.size() : acts.size() - 1)]();
    run_for(500ms * below(6));
  }

  // A window that was sent before a replacement is as it was until its records change.
  void expect_all_heard() {
    for (Receiver& receiver : receivers) {
      receiver.is_stalled = false;
      if (!receiver.subscription) join(receiver);
    }
    run_for(1min);
    const Receiver view = whole_view();
    for (const Receiver& receiver : receivers) {
      SCOPED_TRACE(fmt::format("emit {}, copy {}", std::to_underlying(receiver.request.emit),
                               !!receiver.request.copies_from));
      for (const Timestamp time : changed)
        ASSERT_EQ(receiver.overlapping({time, time + 1us}), view.overlapping({time, time + 1us}));
    }
  }

  ModelView model{.keys = {"meter"}};
  ViewPtr def;
  Timestamp reached = kHour;
  int64_t records_made = 0;
  std::vector<Timestamp> changed;  // Since the last replacement.
  std::deque<Receiver> receivers;
};

INSTANTIATE_TEST_SUITE_P(, Receivers, testing::Range<uint64_t>(0, 24));

TEST_P(Receivers, HearOfEachChangeWithinAMinuteAndEndWithTheView) {
  form(3, GetParam(), {.allowed_lateness = std::nullopt});
  const Duration size = std::array{10s, 15s, 20s, 30s}[below(4)];
  model.window = std::array<WindowSpec, 4>{{{size, size},
                                            {.size = size, .slide = size, .offset = 3s},
                                            {.size = size, .slide = size, .is_closed_right = true},
                                            {2 * size, size}}}[below(4)];
  if (below(3) == 0) model.restate_within = 1min;
  def = create(model).def;
  write({}, kHour - 2min);
  for (const Emit emit : {Emit::kAll, Emit::kFinal, Emit::kChanges, Emit::kChanges})
    receivers.emplace_back().request = {.emit = emit, .from = kHour - 2min};
  receivers.back().request.copies_from = kHour - 2min;
  for (Receiver& receiver : receivers) join(receiver);
  advance(2min);
  run_for(3s);
  for (int round = 0; round < 6; ++round) {
    for (int step = 0; step < 8; ++step) act();
    ASSERT_NO_FATAL_FAILURE(expect_all_heard()) << "round " << round;
  }
  for (Timestamp second = kHour; second < reached; second += 2s) add_late_record(second);
  ASSERT_NO_FATAL_FAILURE(expect_all_heard());
  for (const Receiver& receiver : receivers)
    EXPECT_EQ(receiver.overlapping({}), whole_view().overlapping({}));
}

}  // namespace
}  // namespace millrace::window
