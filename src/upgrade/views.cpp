#include "upgrade/views.h"

#include <absl/strings/ascii.h>
#include <re2/re2.h>
#include <spdlog/spdlog.h>

#include "catalog/model/rollups.h"
#include "expr/key_words.h"
#include "expr/rewrite.h"
#include "format/zone.h"
#include "format/zone_rules.h"
#include "query/parse/syntax.h"
#include "query/statement.h"
#include "upgrade/early_zone_rules.h"
#include "window/definition/bindings.h"
#include "window/definition/old_plans.h"

namespace millrace::upgrade {
namespace {

using catalog::ViewDef;
using expr::Expr;
using window::ViewPlan;

void note_new_meaning(catalog::State& state, const ViewDef& view) {
  partition::TableDef table = *catalog::find(state.tables, view.table);
  ++table.meaning;
  catalog::put(state.tables, std::move(table));
  if (const partition::TablePtr found = catalog::saved_windows_of(state, view.id)) {
    partition::TableDef saved = *found;
    ++saved.rollup->meaning;
    catalog::put(state.tables, std::move(saved));
  }
  spdlog::warn("restating view \"{}\", whose query may now give other results", view.name);
}

bool has_node(const ViewPlan& plan, const std::function<bool(const Expr&)>& test) {
  bool found = false;
  window::for_each_value(plan, [&](const Expr& value) {
    expr::for_each_node(value, [&](const Expr& node) { found |= test(node); });
  });
  return found;
}

bool is_sketch(const expr::State& state) { return state.kind == expr::State::Kind::kDistinctSketch; }

// By 0.4.0: patterns, paths, buckets, and which jsonb values are equal.
bool has_changed_since_0_3(const ViewPlan& plan) {
  const auto counts_jsonb = [](const expr::State& state) {
    return is_sketch(state) && state.inputs.at(0).type == expr::kJsonb;
  };
  return std::ranges::any_of(plan.states, counts_jsonb) || has_node(plan, [](const Expr& node) {
           return window::takes_pattern(node) || node.is_call("#>") || node.is_call("#>>") ||
                  (node.is_call("width_bucket") && node.args.at(0).type == expr::kDouble);
         });
}

// By 0.3.0: templates, zones' names and days, and the spelling of equal keys.
bool has_changed_since_0_2(const ViewPlan& plan) {
  const auto is_zone = [](std::string_view name) {
    static const RE2 kOffset(R"([+-]?\d[\d.:]*)");
    return format::is_listed_zone(name) || RE2::FullMatch(std::string(name), kOffset);
  };
  return window::may_use_zone(plan, is_zone) ||
         std::ranges::any_of(plan.keys, expr::is_spelled, &Expr::type) ||
         has_node(plan, [](const Expr& node) { return node.is_call("to_char"); });
}

// Release 0.4.0 marked a sketch of jsonb values by a cast to text, which only the SQL tells from a user's.
void drop_added_casts(const ViewDef& view, ViewPlan& plan) {
  static const RE2 kNamesText(R"((?i)\b(text|varchar|char|character)\b)");
  if (RE2::PartialMatch(view.sql, kNamesText)) return;
  for (expr::State& state : plan.states) {
    if (is_sketch(state) && state.inputs.at(0).is_call("cast") && state.inputs[0].type == expr::kText &&
        state.inputs[0].args.at(0).type == expr::kJsonb)
      state.inputs[0] = auto(state.inputs[0].args[0]);
  }
}

std::optional<std::string> declared_retention(const ViewDef& view) {
  if (!absl::AsciiStrToLower(view.sql).contains("retention")) return std::nullopt;
  try {
    using namespace query;
    const Statement create = Statement::parse(view.sql).at(0);
    for (const Option& option :
         options_of(MILLRACE_LIST(*create.tree().create_table_as_stmt->into, options))) {
      if (option.name == "retention") return option.value.value_or("");
    }
  } catch (const Error& error) {
    // An earlier release took texts that this one does not. The view runs by its plan all the same.
    spdlog::debug("cannot read the text of view {}: {}", view.name, error.message());
  }
  return std::nullopt;
}

}  // namespace

void give_todays_meanings(catalog::State& state) {
  for (const auto& [name, view] : auto(state.views)) {
    std::optional<ViewPlan> plan = window::try_parse_plan(view->plan);
    if (!plan) continue;
    drop_added_casts(*view, *plan);
    ViewPlan stored = window::decode_plan(view->plan);
    const uint32_t format = std::exchange(stored.format, kUnmarkedLayout);
    ViewDef renewed = *view;
    renewed.plan = to_bytes(*plan);
    if (renewed.plan != to_bytes(stored) || (format < 3 && has_changed_since_0_3(stored)) ||
        (format < 2 && has_changed_since_0_2(stored)))
      note_new_meaning(state, renewed);
    catalog::put(state.views, std::move(renewed));
  }
}

void add_columns_of_saved_rows(catalog::State& state) {
  for (const auto& [name, old] : auto(state.tables)) {
    if (!old->rollup) continue;
    const auto view = catalog::find(state.views, old->rollup->view);
    partition::TableDef table = *old;
    try {
      std::ranges::move(window::saved_row_columns(*view), std::back_inserter(table.schema));
    } catch (const Error& error) {
      spdlog::warn("the saved windows of view \"{}\" cannot be converted: {}", view->name, error.message());
    }
    table.rollup->had_pages = true;
    ++table.version;
    catalog::put(state.tables, std::move(table));
  }
}

void follow_zone_rules(catalog::State& state) {
  if (state.zone_rules.id == 0) state.zone_rules = early_zone_rules();
  const catalog::ZoneRules old = std::exchange(state.zone_rules, catalog::ZoneRules::of_this_program());
  if (old.id == state.zone_rules.id) return;
  const auto is_new = [&](uint32_t digest) { return std::ranges::count(*old.digests, digest) == 0; };
  for (const auto& [name, view] : state.views) {
    const std::optional<ViewPlan> plan = window::try_parse_plan(view->plan);
    if (plan && std::ranges::any_of(window::zone_digests_of(*plan), is_new)) note_new_meaning(state, *view);
  }
}

std::vector<std::string> log_lost_retentions(const catalog::State& state) {
  std::vector<std::string> losses;
  for (const auto& [name, view] : state.views) {
    if (view->retention_was_reset || catalog::saved_windows_of(state, view->id)) continue;
    const std::optional<std::string> declared = declared_retention(*view);
    if (!declared) continue;
    spdlog::warn(
        "{}",
        losses.emplace_back(fmt::format(
            "view \"{0}\" was declared with a retention but has none, so its windows go with the table's "
            "records; unless that is meant, run ALTER MATERIALIZED VIEW \"{0}\" SET (retention = '{1}')",
            name, *declared)));
  }
  return losses;
}

}  // namespace millrace::upgrade
