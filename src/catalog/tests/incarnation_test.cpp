#include "catalog/model/incarnation.h"

#include <gmock/gmock.h>

#include "catalog/model/change.h"

namespace millrace::catalog {
namespace {

using testing::ElementsAre;

const Incarnation kRecovered{.id = 7, .from_version = 10, .survivors = {"s"}};

Side side(Incarnations incarnations, uint64_t version = 10, std::set<Address> nodes = {"a", "b", "s"}) {
  return {"node", 1, std::move(incarnations), version, std::move(nodes)};
}

// Whether each of the two stops.
std::pair<bool, bool> meet(const Side& a, const Side& b) {
  return {stop_on_meeting(a, b).has_value(), stop_on_meeting(b, a).has_value()};
}

TEST(Meeting, APredecessorStopsHoweverFarItHasGoneOn) {
  EXPECT_EQ(meet(side({}, 1'000), side({kRecovered})), std::pair(true, false));
  EXPECT_EQ(meet(side({}), side({kRecovered, {.id = 8}})), std::pair(true, false));
}

TEST(Meeting, BothStopIfThePredecessorHadRemovedASurvivor) {
  const Side old = side({}, 11, {"a", "b", "c"});
  EXPECT_EQ(meet(old, side({kRecovered})), std::pair(true, true));
  EXPECT_EQ(meet(old, side({kRecovered, {.id = 8, .is_chosen = true}})), std::pair(true, false));
}

TEST(Meeting, ButNotIfItMerelyMissedThatSurvivorsJoining) {
  EXPECT_EQ(meet(side({}, 9, {"a", "b", "c"}), side({kRecovered})), std::pair(true, false));
}

TEST(Meeting, TwoThatWereRecoveredApartLeaveEachOtherAlone) {
  EXPECT_EQ(meet(side({kRecovered}), side({{.id = 8}})), std::pair(false, false));
}

TEST(Meeting, AStopSpreadsOnlyWithinItsIncarnationAndIfItIsShared) {
  Side stopped = side({});
  stopped.stop = stop_on_meeting(stopped, side({kRecovered}));
  EXPECT_EQ(stop_on_meeting(side({}), stopped), stopped.stop);
  EXPECT_FALSE(stop_on_meeting(side({{.id = 8}}), stopped));
  stopped.stop->is_shared = false;
  EXPECT_FALSE(stop_on_meeting(side({}), stopped));
}

TEST(Meeting, AnIncarnationThatTheUpgradeInferredYieldsToANewerCatalog) {
  const Side inferred = side({{.id = 7, .from_version = 10, .is_inferred = true}});
  EXPECT_EQ(meet(side({}, 9), inferred), std::pair(true, false));
  EXPECT_EQ(meet(side({}, 11), inferred), std::pair(false, true));
}

State recovered_without(std::set<Address> given_up, std::vector<Address> nodes) {
  State state{.cluster = 1, .version = 1};
  for (Address& node : nodes) state.nodes.push_back({.address = std::move(node)});
  return or_throw(changed(state, BeginIncarnation{{1, {kRecovered}, std::move(given_up)}}));
}

partition::TablePtr created_on(const State& state, partition::Replicas replicas) {
  const CreateTable create{{.name = "t", .partitions = {replicas}, .clock = replicas}};
  return find(or_throw(changed(state, create)).tables, "t");
}

TEST(GivenUp, OtherNodesFoundANewGroupInTheirPlace) {
  const State state = recovered_without({"a", "b"}, {"a", "b", "s", "x", "y"});
  EXPECT_THAT(created_on(state, {"a", "s", "b"})->partitions[0], ElementsAre("x", "s", "y"));
}

TEST(GivenUp, OrTheRestFoundItAlone) {
  const State state = recovered_without({"a", "b"}, {"a", "b", "s", "x"});
  EXPECT_THAT(created_on(state, {"a", "s", "b"})->relocations.at(0).founders, ElementsAre("x", "s"));
}

}  // namespace
}  // namespace millrace::catalog
