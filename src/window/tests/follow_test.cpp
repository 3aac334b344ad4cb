// How nodes follow the mergers' results.
#include "window/merging/protocol.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using Following = ClusterTest;

TEST_F(Following, ARequestListsOnlyWhatHasChangedSinceTheLast) {
  form();
  const ViewId first{create({.window = {10s, 10s}}).def->id};
  const ViewId second{create({.window = {20s, 20s}}).def->id};
  subscribe(0, all_views());
  feed_for(60s);
  const Address merger = nodes[merger_of(views[0].def)].machine->address();
  const Role role{table->id, Shard{0, static_cast<uint32_t>(table->shards.size())}};
  const auto ask = [&](Interest interest) {
    return or_throw(world->run(router->rpc().call(merger, Follow{role, std::move(interest)}, 5s)))
        .answer.value();
  };
  const Timestamp before = floor_to(watermark(), 20s) - 20s;
  const FollowReply all = ask({.views = {{first, before}, {second, before}}, .listing = 7});
  ASSERT_TRUE(all.has_listing);
  ASSERT_EQ(all.news.size(), 2);

  // The view that is left out is still where the list had it.
  const FollowReply rest = ask({.views = {{first, kEndOfTime, UINT32_MAX}}, .listing = 7, .amends = true});
  ASSERT_EQ(rest.news.size(), 1);
  EXPECT_EQ(rest.news[0].view, second);

  EXPECT_FALSE(ask({.listing = 8, .amends = true}).has_listing);
  world->run_for(3 * kListedEvery);
  EXPECT_FALSE(ask({.listing = 7, .amends = true}).has_listing);
}

TEST_F(Following, MoreShardsAreNoSurprise) {
  form(5);
  const TestView& view = create({.window = {10s, 10s}, .keys = {"meter"}});
  subscribe(0, all_views());
  feed_for(20s);
  or_throw(world->run(catalog->change(catalog::AddShards{table->id, 4})));
  feed_for(30s);
  world->run_for(5s);
  EXPECT_EQ(metric("unexpected_errors_total{in=\"shard_combiner\"}"), 0);
  expect_finals(view);
}

}  // namespace
}  // namespace millrace::window
