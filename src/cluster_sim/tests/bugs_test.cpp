// A bug that is planted in one view, roll-up or publication fails that one, and no node or other view.
#include "base/bugs.h"
#include "cluster_sim/tests/script.h"
#include "expr/functions/registry.h"
#include "expr/rewrite.h"
#include "window/definition/plan.h"

namespace millrace::simulation {
namespace {

bool is_planted = false;

// Passes its argument on, or breaks an invariant of the layer.
expr::Expr buggy(expr::Expr value) {
  const auto prepare = [](const expr::Expr& /*call*/) -> expr::Kernel {
    return [](expr::Operands operands, size_t /*rows*/) {
      if (is_planted) expr::boolean(true).as<int64_t>();
      return operands[0].column;
    };
  };
  const_cast<expr::Registry&>(expr::Registry::instance()).add_generic("buggy", prepare).never_fails();
  return {.kind = expr::Expr::Kind::kCall, .type = value.type, .function = "buggy", .args = {value}};
}

class Bugs : public Script {
 protected:
  Bugs() {
    set_survives_bugs(true);
    is_planted = true;
    nodes.destinations.is_faulty = false;
    sql("CREATE TABLE r (meter bigint, ts timestamptz, kw bigint, PRIMARY KEY (meter, ts)) "
        "WITH (event_time = 'ts', partitions = 2)");
    sql("CREATE MATERIALIZED VIEW good AS SELECT meter, window_start, max(kw) AS kw "
        "FROM TUMBLE(r, ts, '1 second') GROUP BY 1, 2");
  }
  ~Bugs() override { set_survives_bugs(false); }

  void close_window(int second) {
    sql("INSERT INTO r SELECT m, {}, 7 FROM generate_series(1, 100) m", at(second));
    sql("CALL seal('r', {})", at(second + 1));
  }

  int64_t bugs_counted() {
    int64_t count = 0;
    for (size_t node = 0; node < nodes.size(); ++node) {
      for (const auto& [name, value] : nodes.machine(node).runtime().metrics().read())
        count += name.starts_with("internal_errors_total") ? value : 0;
    }
    return count;
  }
};

enum class Place : uint8_t { kFilter, kKey, kState, kHaving, kOutput };

class BugInView : public Bugs, public testing::WithParamInterface<Place> {
 protected:
  BugInView() {
    catalog::ViewDef bad = *nodes.newest_catalog()->views.at("good");
    window::ViewPlan plan = window::parse_plan(bad.plan);
    const auto is_known = [](const expr::Expr& value) { return expr::call("is not null", {buggy(value)}); };
    switch (GetParam()) {
      case Place::kFilter:
        plan.filter = is_known(plan.keys[0]);
        break;
      case Place::kKey:
        plan.keys[0] = buggy(plan.keys[0]);
        break;
      case Place::kState:
        plan.states[0].inputs[0] = buggy(plan.states[0].inputs[0]);
        break;
      case Place::kHaving:
        plan.having = is_known(plan.outputs[2]);
        break;
      case Place::kOutput:
        plan.outputs[2] = buggy(plan.outputs[2]);
        break;
    }
    bad.name = "bad";
    bad.plan = to_bytes(plan);
    or_throw(world.run(nodes.node(0)->catalog.change(catalog::CreateView{bad})));
  }

  Task<> follow_bad(std::optional<Error>& failure) {
    const auto subscription = nodes.node(1)->windows.subscribe(
        {.views = {nodes.newest_catalog()->views.at("bad")}, .from = Scenario::kBeforeAllWindows});
    try {
      while (!failure) {
        for (const window::EventPtr& event : co_await subscription->next()) {
          if (event->error) failure = event->error;
        }
      }
    } catch (const Error& error) {
      failure = error;
    }
  }

  size_t finals_of_good() const {
    return std::ranges::count_if(events, [](const window::EventPtr& event) {
      return event->status == window::Status::kFinal && event->rows.rows == 100;
    });
  }
};

TEST_P(BugInView, ItsReadersAndSubscribersAreToldAndOtherViewsAreOnTime) {
  std::optional<Error> failure;
  world.run_for(1s);
  nodes.spawn(1, [&] { return follow_bad(failure); });
  subscribe("good", window::Emit::kAll, 1);
  for (int second = 0; second < 5; ++second) {
    close_window(second);
    world.run_for(3s);
    EXPECT_EQ(finals_of_good(), second + 1);
  }
  EXPECT_EQ(failure.value().code(), sqlstate::kInternal) << failure->message();
  try {
    sql("SELECT kw FROM bad");
    ADD_FAILURE() << "it was read";
  } catch (const Error& error) {
    EXPECT_EQ(error.code(), sqlstate::kInternal) << error.message();
  }
  EXPECT_GT(bugs_counted(), 0);
}

TEST_P(BugInView, ItsRollupSavesNothingAndHoldsItsRecords) {
  sql("ALTER MATERIALIZED VIEW bad SET (retention = '5 years')");
  close_window(0);
  sql("CALL seal('r', {})", at(100));
  sql("ALTER TABLE r SET (retention = '1 minute')");
  world.run_for(2min);
  EXPECT_EQ(sql("SELECT count(*) FROM r"), Numbers{100});
  is_planted = false;
  for (; sql("SELECT count(*) FROM r") != Numbers{0}; world.run_for(10s)) ASSERT_LT(world.elapsed(), 15min);
  EXPECT_EQ(sql("SELECT sum(kw)::bigint FROM bad"), Numbers{700});
}

INSTANTIATE_TEST_SUITE_P(Places, BugInView,
                         testing::Values(Place::kFilter, Place::kKey, Place::kState, Place::kHaving,
                                         Place::kOutput));

TEST_F(Bugs, APublicationSaysSoAndTriesAgain) {
  int requests = 0;
  nodes.destinations.on_request = [&](const HttpRequest&) {
    if (is_planted) throw std::out_of_range("planted");
    ++requests;
  };
  sql("CREATE PUBLICATION p FOR TABLE good WITH (connector = 'webhook', url = 'http://receiver/')");
  close_window(0);
  world.run_for(10s);
  EXPECT_EQ(sql("SELECT count(*) FROM millrace.publications WHERE error LIKE '%planted%'"), Numbers{1});
  is_planted = false;
  world.run_until([&] { return requests > 0; });
}

}  // namespace
}  // namespace millrace::simulation
