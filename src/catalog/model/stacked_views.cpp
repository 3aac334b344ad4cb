#include "catalog/model/stacked_views.h"

#include "catalog/model/change.h"
#include "catalog/model/rollups.h"

namespace millrace::catalog {

std::vector<Views::Ptr> views_under(const State& state, const ViewDef& view) {
  std::vector<Views::Ptr> views;
  for (Views::Ptr next = state.views.find(view.source); next; next = state.views.find(next->source))
    views.push_back(next);
  return views;
}

Views::Ptr rollup_under(const State& state, const ViewDef& view) {
  for (const Views::Ptr& source : views_under(state, view)) {
    if (saved_windows_of(state, source->id)) return source;
  }
  return nullptr;
}

std::vector<Views::Ptr> views_above(const State& state, uint32_t view) {
  std::vector<Views::Ptr> views;
  for (const auto& [name, other] : state.views) {
    if (other->source != 0 && std::ranges::count(views_under(state, *other), view, &ViewDef::id) > 0)
      views.push_back(other);
  }
  return views;
}

void check_source(const State& state, const ViewDef& view) {
  if (view.source == 0) return;
  const Views::Ptr source = state.views.find(view.source);
  if (!source)
    throw Error(sqlstate::kUndefinedTable, "the source of view \"{}\" has been dropped", view.name);
  if (source->name == view.name)
    throw Error(sqlstate::kInvalidView, "view \"{}\" would read itself", view.name);
  if (views_under(state, view).size() >= kStackDepthMax) {
    throw Error(sqlstate::kLimitExceeded, "at most {} materialized views can be stacked on each other",
                kStackDepthMax);
  }
}

void check_none_above(const State& state, const ViewDef& view, std::string_view change) {
  const std::vector<Views::Ptr> above = views_above(state, view.id);
  if (above.empty()) return;
  throw Error(sqlstate::kHasDependents,
              R"(cannot {} view "{}" because view "{}" depends on it; drop that first)", change, view.name,
              above.front()->name);
}

}  // namespace millrace::catalog
