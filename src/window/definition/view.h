// A view, made ready to compute.
#pragma once

#include <set>

#include "catalog/model/state.h"
#include "expr/evaluator.h"
#include "window/definition/json_rows.h"
#include "window/definition/ranking.h"

namespace millrace::window {

// A ViewDef::plan_id(), so a view that is replaced gets another.
enum class ViewId : uint32_t {};

// Views of one family may share pane sets. Every node derives the same id.
enum class FamilyId : uint64_t {};

// Panes that are still filling are no wider than this, so that little is lost with a merger.
inline constexpr Duration kLivePaneMax = 10s;

// Cheap enough to keep for records that only other views want.
inline bool is_light(const expr::State& state) {
  return !state.distinct && state.kind <= expr::State::Kind::kMax;
}

// Immutable, and safe on any thread.
struct View {
  View(std::shared_ptr<const catalog::ViewDef> def, ViewPlan plan, const partition::TableDef& table);

  ViewId id() const { return ViewId{def->plan_id()}; }
  partition::TableId table() const { return def->table; }
  // Whether its records are the rows of another view.
  bool is_stacked() const { return def->source != 0; }
  // Otherwise no merger computes it, but whoever reads or follows it.
  bool has_panes() const { return !depends_on_window && !is_stacked(); }
  Duration revise_every() const;
  Duration restate_within() const;
  // What readers get, once all the shards of an assembled window are together.
  WindowResult finished(WindowResult whole) const {
    return ranking ? ranking->decide(std::move(whole)) : whole;
  }

  std::shared_ptr<const catalog::ViewDef> def;
  ViewPlan plan;
  Windows windows;
  // Whether its filter, keys or states use window_start or window_end.
  bool depends_on_window = false;
  // The filter as terms that may be tested in any order. One that can fail stays whole. Terms
  // may be added that exclude only records which cannot affect the results.
  std::vector<expr::Expr> terms;
  std::vector<expr::Expr> narrowed_by;  // What narrowed() has added to the filter.
  FamilyId family{};
  // Whether its results may depend on the rules of a place's time zone.
  std::set<uint32_t> zone_digests;
  bool shows_states = false;  // It was made by showing_states().
  // By key whose equal values can be spelt differently: the state that has a group's spelling in one window.
  std::map<uint32_t, uint32_t> spellings;

  std::optional<expr::Evaluator> having;
  std::optional<Ranking> ranking;
  expr::Projection outputs;
  std::vector<uint32_t> having_columns;
  std::vector<uint32_t> output_columns;
  JsonRows json;
};

using SharedView = std::shared_ptr<const View>;

// A pane set's groups outlast its windows, so their keys have spellings from records of any window. This adds
// the states that give each window its own.
ViewPlan with_spellings(ViewPlan plan);

// Throws if any part of the view cannot run, whatever the records.
SharedView compile(std::shared_ptr<const catalog::ViewDef> def, const partition::TableDef& table);

// The plan with these in place of window_start and window_end in its filter, keys and states.
ViewPlan with_bounds(ViewPlan plan, const expr::Expr& start, const expr::Expr& end);
// The view with one window's bounds there.
SharedView for_one_window(const View& view, TimeRange window, const partition::TableDef& table);

// Whether a change of a record, or of what it joins, can change this value of it.
bool can_change(const expr::Expr& value, const partition::TableDef& table);

}  // namespace millrace::window
