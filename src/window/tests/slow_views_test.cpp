// Views whose expressions exceed their allowance are computed apart, and must still be right.
#include "window/tests/cluster.h"

namespace millrace::window {
namespace {

using expr::Expr;

constexpr Timestamp kStart = sim::World::kStart;

// True, after about that many units of work for each row.
Expr laborious(const Expr& number, int units) {
  const Expr times =
      expr::call("+", {expr::cast(number, expr::kInteger), expr::number(std::to_string(units))});
  return expr::call(
      ">", {expr::call("octet_length", {expr::call("repeat", {expr::text("a"), times})}), expr::number("0")});
}

ModelView::Term laborious_term(int units) {
  return {laborious(col("district"), units), [](auto&&...) { return true; }};
}

class SlowViews : public ClusterTest {
 protected:
  void create_changed(ModelView model, const std::function<void(ViewPlan&)>& change) {
    ViewPlan plan = model.plan();
    change(plan);
    catalog::ViewDef def = model.def(fmt::format("v{}", views.size()), table->id);
    def.plan = to_bytes(plan);
    views.emplace_back(std::move(model), create(def));
  }

  // With the first view's merger failing on the way.
  void expect_all_right() {
    world->run_for(1s);
    const size_t merger = merger_of(views[0].def);
    const size_t other = (merger + 1) % nodes.size();
    subscribe(other, all_views());
    feed_for(25s);
    nodes[merger].machine->kill();
    feed_for(25s);
    world->run_for(12s);
    for (const TestView& view : views) {
      expect_finals(view);
      EXPECT_THAT(told[view.def->id].open(), testing::Not(testing::IsEmpty()));
      std::map<Timestamp, Lines> found;
      const TimeRange ends{kStart - 1h, watermark() + 10s};
      for (const WindowResult& result : read(other, {view.def, ends}))
        found[result.window.end] = lines_of(result.rows);
      EXPECT_EQ(found, view.model.results(records, ends)) << view.def->name;
    }
  }
};

TEST_F(SlowViews, ThoseWithSlowResultsAreRight) {
  form();
  const ModelView model{.window = {20s, 10s}, .keys = {"district"}};
  create(model);
  create_changed(model, [](ViewPlan& plan) { plan.having = laborious(plan.outputs[1], 1 << 20); });
  create(model);
  ModelView top = model;
  top.top = {4, Top::Ties::kByKeys};
  create_changed(top, [](ViewPlan& plan) { plan.top->filter = laborious(plan.outputs[1], 2 << 20); });
  expect_all_right();
}

TEST_F(SlowViews, ThoseWithSlowInputsAreRight) {
  form();
  create({.window = {20s, 10s}, .keys = {"district"}});
  create({.window = {20s, 10s}, .terms = {laborious_term(1 << 19)}, .keys = {"district"}});
  create({.window = {10s, 10s}, .terms = {laborious_term(700)}, .keys = {"meter"}});
  create({.window = {10s, 10s}, .terms = {laborious_term(701)}, .keys = {"meter"}});
  expect_all_right();
}

TEST_F(SlowViews, AHundredViewsWithPatternsShareTheirScans) {
  form();
  for (int n = 0; n < 100; ++n) {
    const Expr matches = compare("tariff", "~", fmt::format("^feeder {} (warning|error) [0-9]+", n));
    create({.window = {10s, 10s}, .terms = {{matches, [](auto&&...) { return false; }}}});
  }
  feed_for(20s);
  const int64_t before = metric("window_records_scanned_total");
  std::vector<Record> lines;
  lines.reserve(9000);
  for (int meter = 0; meter < 9000; ++meter)
    lines.push_back({meter, world->wall_time(), 1, fmt::format("{:>150}", meter)});
  write(lines, {});
  feed_for(25s);
  EXPECT_LT(metric("window_records_scanned_total") - before, 10 * std::ssize(lines));
  EXPECT_EQ(metric("window_pane_sets_suspended_total"), 0);
}

TEST_F(SlowViews, AHundredSlowSetsAreNotSuspended) {
  form();
  for (int n = 0; n < 100; ++n) create({.window = {10s, 10s}, .terms = {laborious_term((5 << 20) + n)}});
  write({}, kStart - 20s);
  world->run_for(5s);
  subscribe(0, all_views());
  write(std::vector<Record>{{1, kStart - 15s}}, kStart - 10s);
  world->run_for(5s);
  for (const TestView& view : views) expect_finals(view);
  EXPECT_EQ(metric("window_pane_sets_suspended_total"), 0);
}

TEST_F(SlowViews, ASetThatOneBurstMadeSlowSharesItsScansAgain) {
  form();
  create({.window = {1s, 1s}});
  create({.window = {1s, 1s}, .terms = {laborious_term(0)}, .keys = {"district"}});
  Timestamp time = kStart - 1h;
  // The district says how much work a record takes.
  const auto scans_of_each_record = [&](int seconds, int32_t district = 1) {
    const int64_t before = metric("window_records_scanned_total");
    for (int second = 0; second < seconds; ++second, time += 1s, world->run_for(1s))
      write(std::array{Record{1, time, district}}, time + 1s);
    return 1.0 * static_cast<double>(metric("window_records_scanned_total") - before) / seconds;
  };
  scans_of_each_record(10);
  const double usual = scans_of_each_record(10);
  scans_of_each_record(1, 8 << 20);
  ASSERT_GT(scans_of_each_record(10), 1.5 * usual);
  scans_of_each_record(40);
  EXPECT_LT(scans_of_each_record(10), 1.2 * usual);
}

TEST_F(SlowViews, ALeaderGivesASlowSetOnlyApart) {
  form(1);
  const ModelView model{.window = {10s, 10s}, .terms = {laborious_term(8 << 20)}};
  write(std::vector<Record>{{1, kStart - 15s}}, {});
  for (const PullTerms::Purpose purpose : {PullTerms::Purpose::kOnce, PullTerms::Purpose::kSeal}) {
    PullTerms terms{table->id, purpose};
    EXPECT_TRUE(pull_from_first(model, terms, {kStart - 20s, kStart}).is_slow);
    terms.is_apart = true;
    EXPECT_EQ(pull_from_first(model, terms, {kStart - 20s, kStart}).panes.size(), 1);
  }
}

}  // namespace
}  // namespace millrace::window
