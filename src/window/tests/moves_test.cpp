// Records keep moving between the groups of two shards. Every result must count each of them once.

#include "feed/edit.h"
#include "window/sharing/sharing.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kBegin = sim::World::kStart - 3h;
constexpr int kMeters = 16;
constexpr int kPanes = 12;
constexpr int kPanesPerWindow = 3;

class Moves : public ClusterTest {
 protected:
  // Each record of a window has a bit of its own in sum(load).
  void SetUp() override {
    form(6, 1, {.allowed_lateness = std::nullopt});
    view = &create({.window = {kPanesPerWindow * 10s, 10s}, .keys = {"district"}});
    ASSERT_EQ(table->shards.size(), 2);
    std::vector<Record> all;
    all.reserve(size_t{kPanes} * kMeters);
    for (int i = 0; i < kPanes * kMeters; ++i)
      all.push_back({i % kMeters, kBegin + i / kMeters * 10s, i % 8, "day",
                     int64_t{1} << i % (kPanesPerWindow * kMeters)});
    write({}, kBegin);
    write(all, sealed());
    world->run_for(5s);
  }

  Timestamp sealed() const { return kBegin + sealed_panes * 10s; }

  // In the last two sealed panes and the first open one.
  Task<> keep_moving(int meter, Duration pause) {
    while (is_moving) {
      Record& record = records[(sealed_panes - world->random().below(3)) * kMeters + meter];
      feed::Edits edits{batch_of(std::array{record})};
      record.district = static_cast<int32_t>(world->random().below(8));
      edits.replacements = batch_of(std::array{record});
      co_await feed::edit(*router, table, edits, router->runtime().now() + 50s);
      co_await sleep(router->runtime(), jittered(router->runtime(), pause));
    }
  }

  Task<> stutter(sim::Machine& machine) {
    for (; is_moving; co_await sleep(router->runtime(), 100us)) {
      machine.pause();
      co_await sleep(router->runtime(), 150ms);
      machine.resume();
    }
  }

  void start_moving(Duration pause) {
    for (int meter = 0; meter < kMeters; ++meter) movers.spawn(keep_moving(meter, pause));
  }

  void stop_moving() {
    is_moving = false;
    world->run_for(40s);
  }

  static void expect_each_once(TimeRange window, const Lines& rows) {
    if (window.begin < kBegin || window.end > kBegin + kPanes * 10s) return;
    int64_t sum = 0;
    for (const std::string& row : rows) sum += std::stoll(row.substr(row.find('|', row.find('|') + 1) + 1));
    EXPECT_EQ(sum, (int64_t{1} << kPanesPerWindow * kMeters) - 1) << "at " << (window.end - kBegin) / 1s;
  }

  size_t bystander() { return (merger_of(view->def) + 1) % nodes.size(); }

  // Closes the windows one by one, while a merger stalls for that long.
  void follow(Emit emit, Duration stall) {
    subscribe(bystander(), {.views = {view->def}, .emit = emit, .from = kBegin});
    const Told& subscriber = told[view->def->id];
    sim::Machine& merger = *nodes[merger_of(view->def)].machine;
    start_moving(60ms);
    while (sealed_panes + 1 < kPanes) {
      world->run_for(1700ms);
      ++sealed_panes;
      merger.pause();
      world->schedule(stall, [&merger] { merger.resume(); });
      write({}, sealed());
      EXPECT_TRUE(world->run_until([&] { return subscriber.final_through >= sealed(); }, 5s));
    }
    expect_every_message_to_count_each_once();
  }

  // Reads the last closed window again and again, with its pending changes.
  Task<> keep_reading(size_t node) {
    Runtime& runtime = nodes[node].machine->runtime();
    for (; is_moving; co_await sleep(runtime, 30ms)) {
      const Timestamp end = std::min(sealed(), told[view->def->id].final_through);
      const std::unique_ptr<Reading> reading =
          nodes[node].windows->read({.view = view->def, .ends = {end, end + 1us}});
      while (const std::optional<WindowResult> result = co_await reading->next()) {
        expect_each_once(result->window, lines_of(result->rows));
        ++closed_reads;
      }
    }
  }

  // Closes a window every `period`, and has a subscriber follow them while records keep moving.
  void close_windows(Duration period, const std::function<void()>& before_each = [] {}) {
    start_moving(60ms);
    world->run_for(3s);
    while (sealed_panes + 1 < kPanes) {
      before_each();
      ++sealed_panes;
      write({}, sealed());
      world->run_for(period);
    }
  }

  void expect_every_message_to_count_each_once() {
    stop_moving();
    expect_finals(*view);
    Told again;
    for (const EventPtr& event : told[view->def->id].events) {
      again.take(*event, 1);
      if (event->type != Event::Type::kWindow) continue;
      SCOPED_TRACE(name_of(event->status));
      expect_each_once(event->window, again.windows[event->window.end].lines());
    }
  }

  void read_often(size_t node, int times, Duration between_moves) {
    start_moving(between_moves);
    for (int turn = 0; turn < times; ++turn) {
      const std::vector<WindowResult> results =
          read(node, {.view = view->def, .ends = {sealed(), sealed() + 31s}});
      EXPECT_EQ(results.size(), 4);
      for (const WindowResult& result : results) expect_each_once(result.window, lines_of(result.rows));
    }
    stop_moving();
  }

  const TestView* view = nullptr;
  int sealed_panes = kPanesPerWindow;
  bool is_moving = true;
  int closed_reads = 0;
  TaskScope movers;
};

TEST_F(Moves, FinalsAndRevisionsCountEachRecordOnceWithoutAScan) {
  follow(Emit::kAll, 50ms);
  EXPECT_EQ(told[view->def->id].open().begin()->second,
            view->model.results(records, {sealed() + 1us, sealed() + 11s}).begin()->second);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
}

TEST_F(Moves, SoDoFinalsWhenAMergerStallsForLong) {
  follow(Emit::kFinal, 3500ms);
  EXPECT_EQ(metric("window_disputes_recomputed_total"), 0);
}

TEST_F(Moves, ReadersDoNotTakeAFarShardsFinalsApart) {
  const size_t node = bystander();
  subscribe(node, {.views = {view->def}, .emit = Emit::kFinal, .from = kBegin});
  world->run_for(2s);
  nodes[merger_of(view->def)].machine->distance = 150ms;
  for (int reader = 0; reader < 4; ++reader) movers.spawn(keep_reading(node));
  close_windows(5s, [&] { EXPECT_EQ(told[view->def->id].final_through, sealed()); });
  expect_every_message_to_count_each_once();
  EXPECT_GT(closed_reads, 20);
  EXPECT_GT(metric("window_reads_at_named_cuts_total"), 0);
  EXPECT_EQ(metric("window_finals_disputed_total"), 0);
  EXPECT_EQ(metric("window_shard_disagreements_total"), 0);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
}

TEST_F(Moves, AShardThatIsSeveralSealsBehindMakesEachFinalAtItsCut) {
  subscribe(bystander(), {.views = {view->def}, .emit = Emit::kFinal, .from = kBegin});
  world->run_for(2s);
  nodes[merger_of(view->def)].machine->distance = 150ms;
  close_windows(100ms);
  expect_every_message_to_count_each_once();
  EXPECT_EQ(metric("window_finals_disputed_total"), 0);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
}

TEST_F(Moves, SoDoesAWindowAfterEachOfItsRowChanges) {
  follow(Emit::kChanges, 50ms);
  EXPECT_EQ(metric("window_shard_disagreements_total"), 0);
}

TEST_F(Moves, SoDoRowChangesWhenAMergerStallsForLong) { follow(Emit::kChanges, 3500ms); }

TEST_F(Moves, SoDoReadsOfClosedAndOpenWindowsWithoutAScan) {
  read_often(bystander(), 30, 5ms);
  EXPECT_GT(metric("window_shard_disagreements_total"), 0);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
}

TEST_F(Moves, OpenWindowsComeFromTheRecordsIfTheShardsNeverMeet) {
  const size_t reader = bystander();
  movers.spawn(stutter(*nodes[merger_of(view->def)].machine));
  read_often(reader, 1, 200ms);
  EXPECT_GT(metric("window_recomputations_total"), 0);
}

// As if each window had millions of records.
class MovesInLargeWindows : public Moves {
 protected:
  MovesInLargeWindows() { view_tuning.busy_slice_records = 0; }
};

TEST_F(MovesInLargeWindows, AMergerThatKeepsStallingStillAgreesOnChangedWindows) {
  subscribe(bystander(), {.views = {view->def}, .emit = Emit::kChanges, .from = kBegin});
  world->run_for(2s);
  start_moving(200ms);
  movers.spawn(stutter(*nodes[merger_of(view->def)].machine));
  world->run_for(30s);
  expect_every_message_to_count_each_once();
  EXPECT_EQ(metric("window_shard_disagreements_total"), 0);
  EXPECT_EQ(metric("window_recomputations_total"), 0);
}

using LargeMoves = ClusterTest;

TEST_F(LargeMoves, ANewLeaderDoesNotGoOnWithTheSlicesOfACorrectedOpenWindow) {
  form(1);
  write(std::array{Record{1, kBegin, 1}}, {});
  const ModelView model{.window = {10s, 10s}, .keys = {"district"}};
  const SharedPaneSet set =
      unshared(compile(std::make_shared<catalog::ViewDef>(model.def("v", table->id)), *table));
  PullPanes later_slice{{table->id, PullTerms::Purpose::kOnce, {1, 4}},
                        table->partition_ids(),
                        {{set->id, set->encoded, {kBegin, kBegin + 10s}}}};
  later_slice.terms.as_of.emplace();
  const auto goes_on = [&](uint64_t read) {
    later_slice.terms.sliced_read = read;
    return or_throw(world->run(router->rpc().call(nodes[0].machine->address(), later_slice, 5s)))
        .is_consistent;
  };
  EXPECT_TRUE(goes_on(1));
  edit(0, Record{1, kBegin, 2});
  EXPECT_TRUE(goes_on(1));
  EXPECT_FALSE(goes_on(2)) << "it has no snapshots of this read";
}

TEST_F(LargeMoves, AWindowThatIsComputedInSlicesCountsEachRecordOnce) {
  constexpr int32_t kGroups = 100'000;
  form(3, 1, {.allowed_lateness = std::nullopt}, size_t{32} << 20);
  for (int32_t first = 0; first < kGroups; first += 2000) {
    std::vector<Record> many;
    for (int32_t meter = first; meter < first + 2000; ++meter)
      many.push_back({meter, kBegin + meter * 1us, meter, {}, meter});
    write(many, {});
  }
  write({}, kBegin + 1h);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  const std::unique_ptr<Reading> reading = nodes[0].windows->read({.view = view.def, .in_parts = true});
  int64_t counted = 0;
  size_t parts = 0;
  while (const std::optional<WindowResult> part = world->run(reading->next())) {
    for (const int64_t count : part->rows.columns[1].as<int64_t>()) counted += count;
    Record moved = records[parts];
    moved.district += kGroups;
    edit(parts++, moved);
  }
  EXPECT_GT(parts, 1);
  EXPECT_EQ(counted, kGroups);
}

TEST_F(LargeMoves, SoDoesAChangedWindowThatOnlyOneMergerStillHolds) {
  constexpr int32_t kGroups = 600;
  constexpr int kWindows = 100;
  memory_of = {{1, size_t{48} << 20}, {2, size_t{72} << 20}};
  form(3, 1, {.allowed_lateness = std::nullopt}, size_t{32} << 20);
  const TestView& view = create({.window = {1s, 1s}, .keys = {"district"}, .restate_within = 24h});
  ASSERT_EQ(table->shards.size(), 2);
  subscribe(2, {.views = {view.def}, .emit = Emit::kChanges, .from = kBegin});
  Timestamp seal = kBegin;
  for (int window = 0; window < kWindows; ++window) {
    std::vector<Record> many;
    many.reserve(kGroups);
    for (int32_t meter = 0; meter < kGroups; ++meter) many.push_back({meter, seal, meter});
    write(many, seal += 1s);
  }
  const auto issued = [&] {
    return nodes[0].partitions->clock(table->id)->reading().marks.restatements.issued;
  };
  // A late record starts a restatement. The moves come too late for that, but before the mergers pull.
  for (int32_t meter = 0; meter < 10; ++meter) {
    world->run_for(10s);
    std::vector<Record> before;
    std::vector<Record> after;
    for (int window = 0; window < kWindows; ++window) {
      Record& record = records[window * kGroups + meter];
      before.push_back(record);
      record.district += 1 + window;
      after.push_back(record);
    }
    const uint32_t last = issued();
    write(std::array{Record{meter, kBegin - 1s}}, {});
    ASSERT_TRUE(world->run_until([&] { return issued() > last; }, 10s));
    world->run_for(meter * 200us);
    feed::Edits edits{batch_of(before)};
    edits.replacements = batch_of(after);
    world->run(feed::edit(*router, table, edits, router->runtime().now() + 50s));
  }
  world->run_for(40s);
  expect_finals(view, kBegin);
  Told again;
  for (const EventPtr& event : told[view.def->id].events) {
    again.take(*event, 1);
    if (event->type != Event::Type::kWindow || event->more) continue;
    int64_t counted = 0;
    for (const std::string& row : again.windows[event->window.end].lines())
      counted += std::stoll(row.substr(row.find('|') + 1));
    EXPECT_EQ(counted, kGroups) << "at " << (event->window.end - kBegin) / 1s;
  }
}

}  // namespace
}  // namespace millrace::window
