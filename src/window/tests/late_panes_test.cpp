// Panes count each late record once, whatever fails meanwhile, and read nothing else again for it.
#include "feed/edit.h"
#include "partition/clock/client.h"
#include "partition/host/hosted_table.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using testing::IsEmpty;

constexpr Timestamp kStart = sim::World::kStart;

class LatePanes : public ClusterTest {
 protected:
  void form_for_late(size_t count, uint64_t seed = 1, size_t memory_bytes = size_t{256} << 20) {
    form(count, seed, {.allowed_lateness = std::nullopt}, memory_bytes);
  }

  // On the first node, from where it left off.
  void follow_changes(Timestamp from) {
    SubscribeRequest request = all_views();
    request.emit = Emit::kChanges;
    request.from = from;
    // Without a cursor it begins anew, and a window that has since got its first rows comes as a final.
    std::erase_if(told, [](const auto& subscriber) { return subscriber.second.cursor.empty(); });
    for (const auto& [id, subscriber] : told) request.after.push_back(subscriber.cursor);
    subscribe(0, request);
  }

  void write_late(size_t count, Timestamp before, Duration span) {
    std::vector<Record> late(count);
    for (Record& record : late)
      record = random_record(world->random(), before - 1us - Duration(world->random().below(span.count())));
    write(late, {});
  }

  void correct_some(size_t count, Timestamp from) {
    sim::Random& random = world->random();
    for (size_t tries = 0; count > 0 && tries < 1000 && !records.empty(); ++tries) {
      const size_t place = random.below(records.size());
      if (records[place].time < from) continue;
      Record other = random_record(random, records[place].time);
      other.meter = records[place].meter;
      edit(place, other);
      if (random.below(3) == 0) edit(place, std::nullopt);
      --count;
    }
  }

  void expect_read(const TestView& view, TimeRange ends) {
    std::map<Timestamp, Lines> got;
    for (const WindowResult& result : read(0, {.view = view.def, .ends = ends}))
      got[result.window.end] = lines_of(result.rows);
    ASSERT_EQ(got, view.model.results(records, ends)) << view.def->name;
  }

  // How much each metric rises while `work` runs. A node that is killed meanwhile is left out.
  std::map<std::string, int64_t> cost_of(const std::function<void()>& work) {
    std::map<std::string, int64_t> costs;
    const auto add = [&](size_t node, int64_t sign, std::map<std::string, int64_t>& sums) {
      for (const char* name : {"records_scanned", "changes_scanned", "cells_merged", "groups_restated",
                               "bytes_copied", "recomputations", "stale_rereads", "cells_read_again"})
        sums[name] += sign * nodes[node].machine->runtime().metrics()[fmt::format("window_{}_total", name)];
    };
    std::vector<std::map<std::string, int64_t>> by_node(nodes.size());
    for (size_t node = 0; node < nodes.size(); ++node) add(node, -1, by_node[node]);
    work();
    for (size_t node = 0; node < nodes.size(); ++node) {
      if (!nodes[node].machine->running()) continue;
      add(node, 1, by_node[node]);
      for (const auto& [name, cost] : by_node[node]) costs[name] += cost;
    }
    return costs;
  }

  // One record of each meter in each ten seconds, which then close.
  void write_meters(int64_t meters, TimeRange times) {
    for (Timestamp time = times.begin; time < times.end; time += 10s) {
      std::vector<Record> some;
      some.reserve(meters);
      for (int64_t meter = 0; meter < meters; ++meter) some.push_back({meter, time, 1, "day", meter % 100});
      write(some, time + 10s);
      world->run_for(1s);
    }
  }
};

class LatePanesBySeed : public LatePanes, public testing::WithParamInterface<int> {
 protected:
  // The first node has the subscriber, and fails only with all the others.
  void disturb(Timestamp from) {
    sim::Random& random = world->random();
    const size_t other = 1 + random.below(nodes.size() - 1);
    switch (random.below(24)) {
      case 0:
      case 1:
        return replace_victim(other);
      case 2:
      case 3:
        if (const size_t merger = merger_of(views[0].def); merger > 0 && merger < nodes.size())
          replace_victim(merger);
        return;
      case 4:
        await_recovery();
        for (const Node& node : nodes) node.machine->kill();
        for (size_t node = 0; node < nodes.size(); ++node) start(node);
        victim_.reset();
        started_at_ = world->elapsed();
        return follow_changes(from);
      case 5:
        // This catalog knows no lineages, so a new group needs all its replicas to begin.
        if (victim_ || table->shards.size() == 4) return;
        or_throw(world->run(catalog->change(catalog::AddShards{table->id, 4})));
        table = catalog::find(catalog->state()->tables, table->id);
        started_at_ = world->elapsed();
        return;
      case 6:
        return write_late(3000, watermark() - 2min, 20s);  // So many are only marked in the change logs.
      case 7:
      case 8:
        return world->run(partition::await_restatement(*router, table->id));
      default:
        return;
    }
  }

  // One node is down at a time, so that every group keeps its majority.
  void replace_victim(size_t node) {
    if (const std::optional<size_t> last = std::exchange(victim_, std::nullopt)) {
      start(*last);
      started_at_ = world->elapsed();
    } else {
      await_recovery();
      nodes[*(victim_ = node)].machine->kill();
    }
  }

  // A node that has restarted does not vote until it has caught up.
  void await_recovery() { world->run_for(std::max<Duration>(started_at_ + 10s - world->elapsed(), 0s)); }

 private:
  Duration started_at_{};
  std::optional<size_t> victim_;
};
INSTANTIATE_TEST_SUITE_P(, LatePanesBySeed, testing::Range(0, 40));

TEST_P(LatePanesBySeed, ReadsAndSubscribersAgreeWithTheModel) {
  form_for_late(GetParam() % 2 == 0 ? 3 : 6, GetParam());
  sim::Random& random = world->random();
  for (int view = 0; view < 6; ++view) {
    ModelView model = random_view(random);
    if (view == 0) model.window = {3min, 10s};  // Its panes are cached on disk.
    if (view == 1) model.top = {2, Top::Ties::kByKeys};
    model.restate_within = 1h;
    create(model);
  }
  const Timestamp from = kStart - 10min;
  write({}, kStart - 8s);
  follow_changes(from);
  for (int step = 0; step < 60; ++step) {
    SCOPED_TRACE(step);
    feed_for(random.below(4) * 500ms);
    const Timestamp sealed = watermark();
    write_late(random.below(4), sealed, random.below(2) == 0 ? 15s : 100s);
    if (GetParam() >= 24) correct_some(random.below(5), sealed - 1min);
    world->run_for(random.below(3) * 20ms);
    disturb(from);
    if (random.below(2) == 0) continue;
    const TestView& view = views[random.below(views.size())];
    const Timestamp first_open = Windows(view.model.window).first_ending_after(sealed).end;
    ASSERT_NO_FATAL_FAILURE(expect_read(view, {sealed - 1min, first_open + 1us}));
  }
  world->run_for(20s);
  for (const TestView& view : views) {
    expect_finals(view, from);
    EXPECT_THAT(told[view.def->id].changed, IsEmpty());
  }
}

TEST_F(LatePanes, ASubscriberThatKeepsUpGetsEachChangeAsRowsAndNoRecordIsReadAgain) {
  form_for_late(6);
  for (const int skipped : {0, 1}) create({.window = {1min, 2s}, .keys = {"meter"}, .skipped = skipped});
  for (const std::string district : {"1", "2"}) {
    const auto is_elsewhere = [=](const Record& record, TimeRange) {
      return record.district != std::stoi(district);
    };
    create({.window = {30s, 10s},
            .terms = {{compare("district", "<>", district), is_elsewhere}},
            .keys = {"tariff"}});
  }
  write({}, kStart - 8s);
  follow_changes(kStart);
  feed_for(70s, 100);
  const Timestamp from = watermark();
  for (auto& [id, subscriber] : told) subscriber.events.clear();
  const size_t records_before = records.size();
  const auto costs = cost_of([&] {
    for (int step = 0; step < 100; ++step) {
      feed_for(500ms, 100);
      write_late(3, watermark(), 30s);
    }
    world->run_for(10s);
  });
  for (const TestView& view : views) {
    expect_finals(view, kStart);
    std::set<Timestamp> whole;
    for (const EventPtr& event : told[view.def->id].events) {
      if (event->type != Event::Type::kWindow || !event->whole) continue;
      EXPECT_TRUE(event->window.end > from - 2s && whole.insert(event->window.end).second) << view.def->name;
    }
  }
  // Two sets may each read the new records, and those of the ten seconds before.
  EXPECT_LT(costs.at("records_scanned"), 2 * (records.size() - records_before + 1000));
  EXPECT_EQ(costs.at("recomputations"), 0);
  EXPECT_EQ(costs.at("stale_rereads"), 0);
}

TEST_F(LatePanes, CorrectionsMakeNoPaneStale) {
  form_for_late(6);
  create({.window = {1min, 2s}, .keys = {"meter"}});
  create({.window = {30s, 10s}, .keys = {"tariff", "district"}});
  create({.window = {1min, 1min}});
  write({}, kStart - 8s);
  follow_changes(kStart);
  feed_for(70s, 100);
  const auto costs = cost_of([&] {
    for (int step = 0; step < 60; ++step) {
      feed_for(500ms, 100);
      correct_some(8, watermark() - 30s);
    }
    world->run_for(10s);
  });
  for (const TestView& view : views) expect_finals(view, kStart);
  EXPECT_GT(costs.at("cells_read_again"), 0);
  EXPECT_EQ(costs.at("recomputations"), 0);
  EXPECT_EQ(costs.at("stale_rereads"), 0);
}

TEST_F(LatePanes, OpenRecordsThatKeepBeingCorrectedAreNotReadAgainThoughTheWatermarkStands) {
  form_for_late(3);
  const TestView& view = create({.window = {30s, 10s}, .keys = {"district"}});
  const Timestamp begin = kStart - 1h;
  std::vector<Record> some;
  some.reserve(3000);
  for (int64_t meter = 0; meter < 3000; ++meter)
    some.push_back({meter, begin + meter * 10ms, 1, "day", meter % 100});
  write(some, begin);
  const auto correct_and_read = [&](size_t place) {
    Record moved = records[place];
    moved.district = 2;
    edit(place, moved);
    edit(place + 1000, std::nullopt);
    expect_read(view, {begin + 1us, begin + 31s});
  };
  for (const size_t place : {50, 51, 52}) correct_and_read(place);
  const auto costs = cost_of([&] {
    for (size_t place = 150; place < 1000; place += 100) correct_and_read(place);
  });
  EXPECT_LT(costs.at("records_scanned"), 100);
  EXPECT_GE(costs.at("changes_scanned"), 3 * 9);
}

TEST_F(LatePanes, OpenRecordsAreCorrectedAroundAFlushedStretch) {
  form_for_late(3);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"district"}});
  const Timestamp begin = kStart - 1h;
  write(std::vector<Record>{{0, begin, 1, "day", 1}, {0, begin + 25s, 1, "day", 1}}, begin);
  Timestamp time = begin + 15s;
  const auto flush_the_middle = [&] {
    std::vector<Record> some(2 * lsm::Tuning().carried_rows_max);
    for (Record& record : some) record = {0, time += 1us, 1, "day", 1};
    write(some, begin);
    for (const Node& node : nodes) {
      for (const auto& [id, replica] : node.partitions->find(table->id)->replicas())
        replica->store_of(*table)->persist_through(replica->store().records().position());
    }
    world->run_for(50ms);
  };
  const auto delete_and_read = [&](size_t place) {
    edit(place, std::nullopt);
    expect_read(view, {begin + 1us, begin + 31s});
  };
  flush_the_middle();
  for (const size_t place : {2, 3, 4}) delete_and_read(place);
  edit(5, std::nullopt);
  flush_the_middle();
  delete_and_read(0);
}

class LatePanesByGroups : public LatePanes, public testing::WithParamInterface<int64_t> {};
INSTANTIATE_TEST_SUITE_P(, LatePanesByGroups, testing::Values(100, 20'000));

TEST_P(LatePanesByGroups, OneLateRecordCostsTheSame) {
  form_for_late(3);
  const TestView& view = create({.window = {30s, 10s}, .keys = {"meter"}});
  const Timestamp begin = kStart - 1h;
  write({}, begin);
  follow_changes(begin);
  write_meters(GetParam(), {begin, begin + 1min});
  world->run_for(15s);
  told[view.def->id].events.clear();
  const auto costs = cost_of([&] {
    write(std::vector<Record>{{7, begin + 35s, 1, "day", 1000}}, {});
    world->run_for(10s);
  });
  const auto shards = std::ssize(table->shards);
  EXPECT_EQ(costs.at("records_scanned"), 0);
  EXPECT_EQ(costs.at("changes_scanned"), 1);
  EXPECT_EQ(costs.at("cells_merged"), 1);
  EXPECT_EQ(costs.at("groups_restated"), 3);
  EXPECT_LT(costs.at("bytes_copied"), 1000 * shards);
  size_t rows = 0;
  for (const EventPtr& event : told[view.def->id].events) rows += event->rows.rows;
  EXPECT_EQ(rows, 3);
  write_meters(GetParam(), {begin + 1min, begin + 70s});
  expect_finals(view);
}

TEST_P(LatePanesByGroups, ACorrectionThatLeavesTheMaximumReadsAndCopiesNextToNothing) {
  form_for_late(3);
  const TestView& view = create({.window = {30s, 10s}, .keys = {"meter"}});
  const Timestamp begin = kStart - 1h;
  write(std::vector<Record>{{7, begin + 35s, 1, "day", 5}}, begin);
  follow_changes(begin);
  write_meters(GetParam(), {begin, begin + 1min});
  world->run_for(15s);
  const auto costs = cost_of([&] {
    edit(0, Record{7, begin + 35s, 1, "day", 3});
    world->run_for(10s);
  });
  EXPECT_EQ(costs.at("records_scanned"), 0);
  EXPECT_EQ(costs.at("groups_restated"), 3);
  EXPECT_LT(costs.at("bytes_copied"), 1000 * std::ssize(table->shards));
  expect_finals(view);
}

TEST_F(LatePanes, NoRowsAreComparedForAViewThatNobodyFollowsOrBeyondItsReach) {
  form_for_late(3);
  create({.window = {10s, 10s}, .keys = {"meter"}, .restate_within = 20s});
  const Timestamp begin = kStart - 1h;
  write({}, begin);
  follow_changes(begin);
  const TestView& unfollowed = create({.window = {10s, 10s}, .keys = {"tariff"}});
  write_meters(10, {begin, begin + 1min});
  const auto costs = cost_of([&] {
    write(std::vector<Record>{{7, begin + 15s}}, {});
    world->run_for(10s);
    expect_read(unfollowed, {begin + 1us, begin + 1min});
  });
  EXPECT_EQ(costs.at("groups_restated"), 0);
  EXPECT_EQ(costs.at("records_scanned"), 0);
}

TEST_F(LatePanes, AMergerThatTakesOverGetsTheChangesSinceItsCopyFromTheChangeLogs) {
  form_for_late(6);
  const TestView& view = create({.window = {5min, 10s}, .keys = {"meter"}});
  const Timestamp begin = kStart - 1h;
  write({}, begin);
  write_meters(100, {begin, begin + 5min});
  world->run_for(5s);
  const auto costs = cost_of([&] {
    const size_t merger = merger_of(view.def);
    ASSERT_NE(merger, 0);
    write_late(50, begin + 5min, 4min);
    nodes[merger].machine->kill();
    world->run_for(10s);
    expect_read(view, {begin + 5min, begin + 5min + 1us});
  });
  EXPECT_EQ(costs.at("records_scanned"), 0);
}

TEST_F(LatePanes, AMergerThatTakesOverHasTheHistoryThatKeepsChanging) {
  form_for_late(6);
  const TestView& view = create({.window = {30s, 10s}, .keys = {"meter"}});
  const Timestamp begin = kStart - 1h;
  write({}, begin);
  follow_changes(begin);
  write_meters(10, {begin, begin + 5min});
  world->run_for(5s);
  for (int round = 0; round < 2; ++round, world->run_for(10s)) write_late(20, begin + 1min, 10s);
  const auto costs = cost_of([&] {
    const size_t merger = merger_of(view.def);
    ASSERT_NE(merger, 0);
    nodes[merger].machine->kill();
    for (int round = 0; round < 5; ++round) {
      world->run_for(10s);
      write_late(20, begin + 4min, 2min);
    }
    world->run_for(40s);
    expect_finals(view, begin);
  });
  EXPECT_EQ(costs.at("recomputations"), 0);
}

TEST_F(LatePanes, ALoadOfHistoryIsNotReadForPanesThatNoFinalNeeds) {
  form_for_late(3);
  const TestView& view = create({.window = {30s, 10s}, .keys = {"meter"}, .restate_within = 1min});
  const Timestamp begin = kStart - 1h;
  write({}, begin);
  write_meters(10, {begin, begin + 5min});
  subscribe(0, {.views = {view.def}, .emit = Emit::kFinal, .from = begin + 5min});
  const auto costs = cost_of([&] {
    write_late(10'000, begin + 2min, 1min);
    write_meters(10, {begin + 5min, begin + 6min});
    expect_finals(view, begin + 5min);
    expect_read(view, {begin + 3min, begin + 6min});
  });
  EXPECT_LE(costs.at("records_scanned"), 60);
  expect_read(view, {begin + 1us, begin + 6min});
}

TEST_F(LatePanes, AfterARestartOnlyTheStretchesThatChangedSinceTheFilesAreReadAgain) {
  form_for_late(3);
  const TestView& view = create({.window = {10min, 10s}, .keys = {"meter"}});
  const Timestamp begin = kStart - 1h;
  write({}, begin);
  write_meters(100, {begin, begin + 10min});
  world->run_for(10s);
  write(std::vector<Record>{{7, begin + 15s}}, {});
  for (const Node& node : nodes) node.machine->kill();
  world->run_for(1s);
  for (size_t node = 0; node < nodes.size(); ++node) start(node);
  const auto costs = cost_of([&] {
    world->run_for(10s);
    expect_read(view, {begin + 10min, begin + 10min + 1us});
  });
  EXPECT_LT(costs.at("records_scanned"), records.size() / 5);
}

TEST_F(LatePanes, GatherersCombineDeltas) {
  form_for_late(45);
  const TestView& view = create({.window = {20s, 10s}, .keys = {"district"}});
  write({}, kStart - 8s);
  follow_changes(kStart);
  feed_for(30s, 100);
  for (int round = 0; round < 4; ++round) {
    write_late(100, watermark(), 20s);
    correct_some(10, watermark() - 20s);
    if (round == 2) nodes[7].machine->kill();
    feed_for(3s, 100);
  }
  world->run_for(10s);
  expect_finals(view, kStart);
  EXPECT_GT(metric("window_cells_gathered_total"), 0);
}

}  // namespace
}  // namespace millrace::window
