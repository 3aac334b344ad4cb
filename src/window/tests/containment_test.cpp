// Views and pane sets that cannot run, beside ones that can.
#include "format/zone_rules.h"
#include "window/definition/demands.h"
#include "window/sharing/layout_planner.h"
#include "window/sharing/sharing.h"
#include "window/source/protocol.h"
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr Timestamp kStart = sim::World::kStart;

// The catalog takes these as they are, as it did from a release that compiled less.
class Containment : public ClusterTest {
 protected:
  ViewPtr store(const std::function<void(ViewPlan&)>& spoil) {
    const ModelView model{.window = {10s, 10s}};
    ViewPlan plan = model.plan();
    spoil(plan);
    catalog::ViewDef def = model.def("bad", table->id);
    def.plan = to_bytes(plan);
    return create(def);
  }

  void expect_to_fail_alone(std::string_view code, const std::function<void(ViewPlan&)>& spoil) {
    form();
    const TestView& good = create(
        {.window = {10s, 10s}, .terms = {{compare("district", ">=", "0"), [](auto&&...) { return true; }}}});
    const ViewPtr bad = store(spoil);
    feed_for(20s);
    for (const Node& node : nodes) node.machine->kill();
    for (size_t node = 0; node < nodes.size(); ++node) start(node);
    subscribe(0, {.views = {good.def}, .from = kStart - 1h});
    feed_for(20s);
    expect_finals(good);
    EXPECT_THAT([&] { read(1, {.view = bad}); },
                testing::Throws<Error>(testing::Property(&Error::code, code)));
    EXPECT_EQ(demands_of(*catalog->state())[table->id].window_size, 10s);
  }
};

TEST_F(Containment, AStoredViewWithABadPatternFailsAlone) {
  expect_to_fail_alone("2201B", [](ViewPlan& plan) { plan.filter = compare("tariff", "~", "(a"); });
}

TEST_F(Containment, LargePaneSetsLeaveRoomInTheLayoutForSmallOnes) {
  form();
  const ModelView model{.window = {10s, 10s}};
  std::map<ViewId, SharedView> views;
  for (const size_t mebibytes : {22, 23, 24, 0}) {
    ViewPlan plan = model.plan();
    plan.keys.push_back(compare("tariff", "=", std::string(mebibytes << 20, 'x')));
    catalog::ViewDef def = model.def("v", table->id);
    def.id = 100 + views.size();
    def.plan = to_bytes(plan);
    views[ViewId{def.id}] = compile(std::make_shared<catalog::ViewDef>(def), *table);
  }
  Layout layout;
  layout.revise(LayoutPlanner(layout).revise({views}));
  EXPECT_LT(layout.encoded().size(), size_t{64} << 20);
  EXPECT_FALSE(layout.sets.at(unshared(views.rbegin()->second)->id).def.empty());
}

TEST_F(Containment, AStoredViewWithABadZoneInAnArgumentFailsAlone) {
  expect_to_fail_alone("22023", [](ViewPlan& plan) {
    plan.states.push_back(
        {expr::State::Kind::kMax, {expr::call("timezone", {expr::text("Europe/Berlinn"), col("ts")})}});
  });
}

TEST_F(Containment, AStoredViewThatIsTooDeepFailsAlone) {
  expect_to_fail_alone("54001", [](ViewPlan& plan) {
    Expr& count = plan.outputs[0];
    for (size_t depth = 0; depth < Expr::kDepthMax; ++depth) {
      Expr negated{.kind = Expr::Kind::kCall, .type = count.type, .function = "-"};
      negated.args.push_back(std::move(count));
      count = std::move(negated);
    }
  });
}

TEST_F(Containment, ALeaderRefusesJustTheSetThatGoesByOtherRulesForZones) {
  form(1);
  const TestView& view = create({.window = {24h, 24h, "Europe/Berlin"}});
  write(std::vector<Record>{{1, kStart - 15s}}, {});
  const SharedPaneSet own = unshared(compile(view.def, *table));
  ASSERT_EQ(own->def.zone_digests, std::set{format::zone_digest("europe/berlin")});
  PaneSetDef foreign = own->def;
  foreign.zone_digests = {format::zone_digest("europe/berlin") + 1};
  const PullPanes request{{table->id, PullTerms::Purpose::kOnce},
                          table->partition_ids(),
                          {{PaneSetId{1}, to_bytes(foreign)}, {own->id, own->encoded}}};
  const PullPanes::Reply reply =
      or_throw(world->run(router->rpc().call(nodes[0].machine->address(), request, 5s)));
  ASSERT_EQ(reply.sets.size(), 2);
  ASSERT_TRUE(reply.sets[0].error);
  EXPECT_TRUE(reply.sets[0].error->is(sqlstate::kUnavailable));
  EXPECT_FALSE(reply.sets[1].error);
  EXPECT_EQ(reply.sets[1].panes.size(), 1);
}

TEST(Layouts, OneIsPlannedAgainOnlyIfASetGoesByOtherRulesForAZone) {
  const auto is_kept = [](uint32_t digest) {
    Layout layout{.zone_rules = format::zone_rules_id() + 2, .version = 7};
    layout.sets[PaneSetId{1}].def = to_bytes(PaneSetDef{.zone_digests = {digest}});
    return Layout::parse(layout.encoded()).version == 7;
  };
  EXPECT_TRUE(is_kept(format::zone_digest("europe/berlin")));
  EXPECT_FALSE(is_kept(format::zone_digest("europe/berlin") + 1));
}

}  // namespace
}  // namespace millrace::window
