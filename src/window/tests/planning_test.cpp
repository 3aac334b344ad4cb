// Which views share a set as they come and go, and how history is cut into pulls.
#include <gmock/gmock.h>

#include "window/sharing/layout_planner.h"
#include "window/source/stretches.h"
#include "window/tests/model.h"

namespace millrace::window {
namespace {

SharedView compiled(const ModelView& model, uint32_t id) {
  const partition::TableDef table = readings_table();
  catalog::ViewDef def = model.def("v", table.id);
  def.id = id;
  return compile(std::make_shared<catalog::ViewDef>(def), table);
}

ModelView of_district(int district, Duration size) {
  return {.window = {size, 10s},
          .terms = {{expr::call("=", {col("district"), expr::number(std::to_string(district))})}},
          .keys = {"tariff", "district"}};
}

class Planning : public testing::Test {
 protected:
  void add(const ModelView& model) {
    const SharedView& view = views.emplace_back(compiled(model, views.size() + 1));
    layout.revise(planner.revise({{{view->id(), view}}}));
  }

  void expect_each_served_once() const {
    std::multiset<ViewId> served;
    for (const auto& [id, planned] : layout.sets) {
      const PaneSet set(from_bytes<PaneSetDef>(planned.def));
      for (const ViewId view : planned.views)
        EXPECT_TRUE(window::bind(views.at(std::to_underlying(*served.insert(view)) - 1), set));
    }
    for (const SharedView& view : views) EXPECT_EQ(served.count(view->id()), 1);
  }

  Layout layout;
  LayoutPlanner planner{layout};
  std::vector<SharedView> views;
};

TEST_F(Planning, ANewViewChangesOnlyItsOwnSet) {
  add({.window = {10s, 10s}, .keys = {"tariff"}});
  for (int district = 0; district < 50; ++district) {
    const uint64_t version = layout.version;
    add(of_district(district, 1min));
    EXPECT_EQ(layout.changes_after(version).sets.size(), 1);
  }
  EXPECT_EQ(layout.sets.size(), 2);
  expect_each_served_once();
  layout.revise(planner.revise({{{views[0]->id(), nullptr}}}));
  EXPECT_EQ(layout.sets.size(), 1);
}

TEST_F(Planning, LengthsAreApartAlsoForTheNextMerger) {
  add(of_district(1, 1min));
  add(of_district(2, 1h));
  add(of_district(2, 1min));
  EXPECT_EQ(layout.sets.size(), 2);
  for (const auto& [id, planned] : layout.sets) {
    const auto windows = from_bytes<PaneSetDef>(planned.def).windows;
    EXPECT_EQ(std::ranges::count(planned.views, views[0]->id()), windows.back().size == 1h ? 0 : 1);
  }

  const Layout before = layout;
  planner = LayoutPlanner(layout);
  LayoutPlanner::Changes all;
  for (const SharedView& view : views) all.views[view->id()] = view;
  layout.revise(planner.revise(all));
  for (const auto& [id, planned] : before.sets) EXPECT_EQ(layout.sets.at(id).views, planned.views);
  add(of_district(3, 1min));
  EXPECT_EQ(layout.sets.size(), 2);
  expect_each_served_once();
}

TEST(Spellings, AreKeptOnlyForKeysThatCanHaveSeveral) {
  const expr::Expr quotient =
      expr::call("/", {expr::cast(col("district"), expr::kNumeric), expr::number("5")});
  const auto has_spellings = [](expr::Expr key) {
    const ModelView model{.window = {10s, 10s}};
    ViewPlan plan = model.plan();
    plan.keys = {std::move(key)};
    catalog::ViewDef def = model.def("v", 1);
    def.plan = to_bytes(plan);
    return !compile(std::make_shared<catalog::ViewDef>(def), readings_table())->spellings.empty();
  };
  const expr::Expr whole = expr::call("floor", {quotient});
  EXPECT_TRUE(has_spellings(quotient));
  EXPECT_TRUE(has_spellings(expr::call("+", {whole, quotient})));
  EXPECT_FALSE(has_spellings(whole));
  EXPECT_FALSE(has_spellings(expr::call("*", {whole, expr::number("2.5")})));
}

// Of a week of the utility's table, whose files have two hours each.
std::vector<TimeRange> pulls_for(WindowSpec window, size_t bytes_per_pane, Duration too_much = 8 * 24h) {
  constexpr size_t kPartitions = 640;
  const SharedPaneSet set = unshared(compiled({.window = window}, 1));
  const Bytes cells = Bytes::copy_of(std::string(bytes_per_pane, ' '));
  Stretches stretches(*set);
  std::vector<TimeRange> pulls;
  for (TimeRange left{Timestamp(), Timestamp(7 * 24h)}; !is_empty(left);) {
    const TimeRange stretch = pulls.emplace_back(stretches.first_of(left));
    if (stretch.end - stretch.begin >= too_much) {
      EXPECT_TRUE(stretches.note_too_much(stretch));
      continue;
    }
    PanesFound found;
    for (; left.begin < stretch.end; left.begin = found.panes.back().range.end) {
      const TimeRange pane = intersection(set->between_edges(left.begin), stretch);
      found.panes.push_back({.range = pane,
                             .records = static_cast<uint64_t>((pane.end - pane.begin) / 1s) * 1'500'000,
                             .cells = cells});
    }
    EXPECT_LE(found.bytes(), 64 << 20);
    stretches.note_reply(stretch, found, kPartitions);
  }
  return pulls;
}

TEST(Stretches, ReadEachFileOnceIfItsPanesFitAReply) {
  EXPECT_EQ(pulls_for({7 * 24h, 1h}, 4 << 20).size(), 84);
  EXPECT_EQ(pulls_for({7 * 24h, 10s}, 50'000).size(), 85);
}

TEST(Stretches, AreNoLongerThanRepliesAllow) {
  EXPECT_EQ(pulls_for({7 * 24h, 10s}, 300'000).size(), 4 * 84 + 1);
  EXPECT_LT(pulls_for({7 * 24h, 1h}, 1000, 1h).size(), 4 * 84 + 30);
}

}  // namespace
}  // namespace millrace::window
