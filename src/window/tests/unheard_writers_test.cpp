// The clock may learn of a writer only after the watermark has passed it. See partition::UnheardWrite.
#include "base/finalized.h"
#include "base/own_layout.h"
#include "catalog/model/rollups.h"
#include "feed/delivery.h"
#include "partition/clock/holds.h"
#include "window/definition/demands.h"
#include "window/merging/pane_files.h"
#include "window/merging/protocol.h"
#include "window/read/saved.h"
#include "window/sharing/sharing.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

constexpr Timestamp kStart = sim::World::kStart;

class UnheardWriters : public ClusterTest {
 protected:
  // A partition takes a write while it is cut off from all others, and the watermark passes that.
  void pass_a_write() {
    const auto is_apart = [&](const partition::Replicas& replicas) {
      return std::ranges::none_of(replicas, [&](const Address& node) {
        return std::ranges::count(shard, node) > 0 || std::ranges::count(table->clock, node) > 0;
      });
    };
    const auto apart = std::ranges::find_if(table->partitions, is_apart);
    ASSERT_NE(apart, table->partitions.end());
    for (const Node& node : nodes) {
      if (std::ranges::count(*apart, node.machine->address()) > 0) continue;
      for (const Address& other : *apart) {
        world->cut(node.machine->address(), other);
        world->cut(other, node.machine->address());
      }
    }
    world->run_for(3s);
    std::vector<Record> some;
    some.reserve(500);
    for (int64_t meter = 0; meter < 500; ++meter) some.push_back({meter, kStart - 15s});
    std::erase_if(some, [&](const Record& record) {
      return table->partitions[partition::partitions_of(*table, batch_of({&record, 1}), false)[0]] != *apart;
    });
    ASSERT_FALSE(some.empty());
    feed::Shipment unheard{
        .feeds = {{""}}, .rows = batch_of(some), .unheard = {{.sender = 7, .senders_age = 2s}}};
    world->run(feed::deliver(*router, table, std::move(unheard), router->runtime().now() + 5s,
                             feed::Route::kDirect));
    write({}, kStart - 10s);
    world->run_for(3s);
    ASSERT_EQ(watermark(), kStart - 10s);
  }

  void begin(WindowSpec window) {
    view_tuning.few_shards = 1;
    form(12);
    view = create({.window = std::move(window), .keys = {"district"}}).def;
    write({}, kStart - 20s);
    world->run_for(3s);
    merger = merger_of(view);
    while (std::ranges::count(table->shards.at(shard_index).replicas, address_of(merger)) == 0) ++shard_index;
    shard = table->shards[shard_index].replicas;
  }

  const Address& address_of(size_t node) const { return nodes[node].machine->address(); }

  ViewPtr view;
  size_t merger = 0;
  uint32_t shard_index = 0;
  partition::Replicas shard;  // The merger and its followers.
};

TEST_F(UnheardWriters, AreNamedByAMergerThatHearsThePartitionBeforeTheClock) {
  begin({10s, 10s});
  ASSERT_EQ(std::ranges::find_first_of(shard, table->clock), shard.end());
  subscribe(merger, {.views = {view}, .emit = Emit::kFinal});
  ASSERT_NO_FATAL_FAILURE(pass_a_write());
  world->heal();
  for (const Address& node : table->clock) world->cut(node, address_of(merger));
  world->run_for(5s);
  world->heal();
  const auto is_final = [](const EventPtr& event) { return event->type == Event::Type::kWindow; };
  const std::vector<EventPtr>& events = told[view->id].events;
  ASSERT_TRUE(world->run_until([&] { return std::ranges::any_of(events, is_final); }, 10s));
  EXPECT_THAT((*std::ranges::find_if(events, is_final))->missing_feeds,
              testing::ElementsAre(partition::Holds::kWrites));
}

TEST_F(UnheardWriters, AreNamedByAFollowerThatTakesOverWhileItCannotHearTheClock) {
  begin({10s, 10s});
  ASSERT_EQ(std::ranges::find_first_of(shard, table->clock), shard.end());
  ASSERT_NO_FATAL_FAILURE(pass_a_write());
  sim::Machine& follower = world->machine(shard[shard[0] == address_of(merger) ? 1 : 0]);
  const auto keep_others_from = [&](const Address& replica) {
    for (const Node& node : nodes) {
      if (std::ranges::count(shard, node.machine->address()) == 0)
        world->cut(node.machine->address(), replica);
    }
  };

  // The follower sleeps while the merger seals the window, and then copies the panes. Nobody can give it a
  // detour to the clock.
  follower.pause();
  world->heal();
  keep_others_from(follower.address());
  world->run_for(5s);
  std::ranges::for_each(shard, keep_others_from);
  follower.resume();
  Metrics& metrics = follower.runtime().metrics();
  const int64_t copies = metrics["window_pane_copies_total"];
  ASSERT_TRUE(world->run_until([&] { return metrics["window_pane_copies_total"] > copies; }, 10s));

  const int64_t tenures = metrics["window_tenures_total"];
  for (int round = 0; round < 20 && metrics["window_tenures_total"] == tenures; ++round) {
    const Address& other = shard[round % shard.size()];
    if (other == follower.address()) continue;
    world->machine(other).pause();
    world->run_for(3s);
    world->machine(other).resume();
    world->run_for(1s);
  }
  ASSERT_GT(metrics["window_tenures_total"], tenures);
  nodes[merger].machine->kill();  // Or it would be handed the shard back.

  world->schedule(5s, [this] { world->heal(); });
  const Timestamp end = kStart - 10s;
  const ReadWindows request{.role = {table->id, {{shard_index, static_cast<uint32_t>(table->shards.size())}}},
                            .view = ViewId{view->id},
                            .ends = {end, end + 1us},
                            .descending = false,
                            .windows_max = 1,
                            .watermark = end,
                            .restated = 0,
                            .patience = 20s};
  const ReadWindows::Reply reply = or_throw(world->run(router->rpc().call(follower.address(), request, 20s)));
  ASSERT_TRUE(reply.answer);
  ASSERT_EQ(reply.answer->window_versions.size(), 1);
  EXPECT_THAT(from_bytes<WindowResult>(reply.answer->window_versions[0]->pieces.at(0).result).missing_feeds,
              testing::ElementsAre(partition::Holds::kWrites));
}

// A view on the roll-up names the write by these, once the clock has forgotten it.
TEST_F(UnheardWriters, AreNamedByTheEmptyWindowsThatASaverWasWaitingFor) {
  begin({2s, 2s});
  or_throw(
      world->run(catalog->change(catalog::CreateTable{define_saved_windows(*table, *view, {view->id}, 0)})));
  world->run(announce_views(*router, *catalog->state(), table->id));
  world->run_for(5s);
  ASSERT_NO_FATAL_FAILURE(pass_a_write());
  world->heal();
  world->run_for(10s);
  const Timestamp end = kStart - 10s;
  HeadReader heads(*router, {2s, 2s}, false);
  const std::vector<SavedWindow> saved =
      world->run(heads.list(catalog::saved_windows_of(*catalog->state(), view->id)->id, {end, end + 1us}))
          .windows;
  ASSERT_EQ(saved.size(), 1);
  EXPECT_THAT(saved[0].head.missing_feeds, testing::ElementsAre(partition::Holds::kWrites));
}

// What a save and a load leave of panes that need the reading with that version.
SealedState saved_and_loaded(uint64_t clock_version) {
  const ModelView model{.window = {1h, 1h}};
  SealedPanes sealed(
      unshared(compile(std::make_shared<catalog::ViewDef>(model.def("v", 0)), readings_table())));
  sealed.absorb({.state = {{kStart, kStart + 1min}, {.clock_version = clock_version}}});
  sim::World world;
  Disk& disk = world.add_node("n0:1").runtime().disk();
  std::ignore = PaneFiles(disk, "panes").save({&sealed, 1}, {});
  EXPECT_EQ(read_document(disk, "panes/manifest", kPaneFormat).value().view().starts_with(kLayoutMark),
            is_finalized());
  return PaneFiles(disk, "panes").load(sealed.key()).value().state;
}

TEST(CachedPanes, KeepTheVersionOfTheReadingThatTheirNamesNeed) {
  EXPECT_EQ(saved_and_loaded(7).changes.clock_version, 7);
}

TEST(CachedPanes, NameNoLayoutUntilAnUpgradeIsFinalized) {
  OwnLayout oldest;
  const OwnLayout::Scope scope(oldest);
  EXPECT_EQ(saved_and_loaded(0).range.end, kStart + 1min);
}

}  // namespace
}  // namespace millrace::window
