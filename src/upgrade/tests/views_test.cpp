#include "upgrade/views.h"

#include "catalog/model/rollups.h"
#include "expr/rewrite.h"
#include "format/zone_rules.h"
#include "query/tests/statement_test.h"
#include "upgrade/catalog.h"
#include "window/definition/old_plans.h"

namespace millrace::upgrade {
namespace {

using expr::Expr;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using window::ViewPlan;

// As 0.4.0 did to the plans of 0.3.0.
void add_marks(Expr& value) {
  std::ranges::for_each(value.args, add_marks);
  if (value.is_call("#>>") || value.is_call("width_bucket")) value.function.insert(0, "first ");
  if (!window::takes_pattern(value)) return;
  Expr& pattern = value.args[1];
  pattern =
      pattern.value ? expr::text("***1" + *pattern.value) : expr::call("||", {expr::text("***1"), pattern});
}

class ViewsTest : public query::StatementTest {
 protected:
  ViewsTest() {
    run(
        {"CREATE TABLE t (id int, ts timestamptz, extra jsonb, PRIMARY KEY (id, ts)) WITH (event_time = "
         "ts)"});
  }

  // The catalog, with `v` as its only view.
  catalog::State with_view(const std::string& query) {
    run({"DROP VIEW IF EXISTS v", "CREATE MATERIALIZED VIEW v WITH (retention = '1 year') AS " + query});
    return *cluster[0].catalog.state();
  }

  static std::string selecting(std::string_view aggregate, std::string_view zone = "") {
    return fmt::format("SELECT window_end, {} FROM TUMBLE(t, ts, '1 day', zone => '{}') GROUP BY 1",
                       aggregate, zone);
  }

  // As if an earlier release had stored it. Plans end with what later formats have added.
  static catalog::State made_old(
      catalog::State state, uint32_t format, const std::function<void(ViewPlan&)>& edit = [](ViewPlan&) {}) {
    catalog::ViewDef view = *state.views.at("v");
    ViewPlan plan = window::parse_plan(view.plan);
    edit(plan);
    const window::WindowSpec& spec = plan.window;
    Buffer out;
    const auto write = [&](const auto&... fields) { (encode(out, fields), ...); };
    write(format, spec.size, spec.slide, spec.zone);
    if (format >= 2) write(spec.offset, spec.first_month);
    write(plan.table_columns, plan.filter, plan.keys, plan.states, plan.having, plan.outputs,
          plan.revise_every);
    if (format >= 2) write(plan.top);
    view.plan = out.share();
    catalog::put(state.views, std::move(view));
    state.layout = 0;
    return state;
  }

  static bool is_restated(const catalog::State& state) {
    const uint32_t meaning = state.tables.at("t")->meaning;
    EXPECT_EQ(catalog::saved_windows_of(state, state.views.at("v")->id)->rollup->meaning, meaning);
    return meaning > 0;
  }

  static void expect_renewed(const catalog::State& old, const catalog::State& today) {
    const catalog::State state = converted(old);
    EXPECT_TRUE(state.views.at("v")->plan == today.views.at("v")->plan) << state.views.at("v")->sql;
    EXPECT_TRUE(is_restated(state)) << state.views.at("v")->sql;
    EXPECT_EQ(converted(state).tables.at("t")->meaning, 1);
  }
};

TEST_F(ViewsTest, APlanWithAnOldMeaningBecomesTodaysAndIsRestated) {
  const auto mark = [](ViewPlan& plan) {
    window::for_each_value(plan, add_marks);
    for (expr::State& state : plan.states) {
      if (state.kind == expr::State::Kind::kDistinctSketch)
        state.inputs[0] = expr::cast(state.inputs[0], expr::kText);
    }
  };
  for (const char* aggregate :
       {R"(max(substring('f' || id from '.*?(\d+)')))", "bool_or('a' ~ (extra ->> 'pattern'))",
        "max(extra #>> '{a,+1}')", "max(width_bucket(id / 10::float8, 0, 0.9, 3))",
        "approx_count_distinct(extra -> 'kwh')"}) {
    const catalog::State today = with_view(selecting(aggregate));
    expect_renewed(made_old(today, 2), today);
    expect_renewed(made_old(today, 5, mark), today);
    EXPECT_FALSE(is_restated(converted(made_old(today, 5)))) << aggregate;
  }
}

TEST_F(ViewsTest, SoDoesATopThatToldEqualJsonbValuesApart) {
  const catalog::State today = with_view(R"(SELECT * FROM (
      SELECT window_end, id, row_number() OVER (PARTITION BY window_end, extra ORDER BY id) AS place
      FROM TUMBLE(t, ts, '1 hour') GROUP BY 1, 2, extra) ranked WHERE place <= 3)");
  const auto by_text = [](ViewPlan& plan) { plan.top->partition = {plan.top->partition.at(0).args.at(0)}; };
  expect_renewed(made_old(today, 2, by_text), today);
  EXPECT_FALSE(is_restated(converted(made_old(today, 5))));
}

TEST_F(ViewsTest, OnlyWhatMayHaveChangedIsRestated) {
  for (const uint32_t format : {1, 2, 5}) {
    const auto restates = [&](const std::string& query) {
      return is_restated(converted(made_old(with_view(query), format)));
    };
    EXPECT_FALSE(restates(selecting("sum(id)")));
    EXPECT_FALSE(restates(selecting("approx_count_distinct(extra::text)")));
    EXPECT_EQ(restates(selecting("sum(id)", "America/St_Johns")), format == 1);
    EXPECT_EQ(restates(selecting("to_char(max(id::float8), '9')")), format == 1);
  }
}

TEST_F(ViewsTest, NewRulesForAZoneRestateTheViewsThatMayUseIt) {
  const auto restates = [&](const std::string& query) {
    catalog::State state = with_view(query);
    EXPECT_FALSE(is_restated(converted(state)));
    std::vector<uint32_t> digests = format::zone_digests();
    std::erase(digests, format::zone_digest("europe/moscow"));
    state.zone_rules = {state.zone_rules.id + 2, std::make_shared<const std::vector<uint32_t>>(digests)};
    state = converted_to_run(state);
    EXPECT_FALSE(state.needs_conversion());
    return is_restated(state);
  };
  EXPECT_TRUE(restates(selecting("sum(id)", "Europe/Moscow")));
  EXPECT_TRUE(restates(selecting("max(ts AT TIME ZONE 'MSK')")));
  EXPECT_TRUE(restates(selecting("max(ts AT TIME ZONE (extra ->> 'zone'))")));
  EXPECT_FALSE(restates(selecting("sum(id)", "Europe/Berlin")));
  EXPECT_FALSE(restates(selecting("sum(id)")));
}

TEST_F(ViewsTest, ARollupThatWasSavedWithoutItsRetentionIsReported) {
  catalog::State state = with_view(selecting("sum(id)"));
  EXPECT_THAT(log_lost_retentions(state), IsEmpty());
  state.tables.erase(catalog::name_of_saved_windows("v"));
  EXPECT_THAT(log_lost_retentions(state), ElementsAre(HasSubstr("SET (retention = '1 year')")));
  run({"ALTER MATERIALIZED VIEW v RESET (retention)"});
  EXPECT_THAT(log_lost_retentions(*cluster[0].catalog.state()), IsEmpty());
}

}  // namespace
}  // namespace millrace::upgrade
