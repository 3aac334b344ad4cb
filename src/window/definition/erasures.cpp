#include "window/definition/erasures.h"

#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"
#include "window/definition/stacking.h"

namespace millrace::window {
namespace {

bool any_in_stack(const catalog::State& state, const catalog::ViewDef& view,
                  const std::function<bool(const catalog::ViewDef&)>& test) {
  return test(view) || std::ranges::any_of(catalog::views_under(state, view),
                                           [&](const catalog::Views::Ptr& source) { return test(*source); });
}

}  // namespace

bool shows_erasable_windows(const catalog::State& state, const catalog::ViewDef& view) {
  return any_in_stack(state, view, [&](const catalog::ViewDef& one) {
    return catalog::saved_windows_of(state, one.id) && is_grouped_by_hash_key(state, one);
  });
}

partition::TablePtr erasable_windows_shown_by(const catalog::State& state, const catalog::ViewDef& view) {
  if (!shows_erasable_windows(state, view)) return nullptr;
  const partition::TablePtr own = catalog::saved_windows_of(state, view.id);
  return own ? own : catalog::saved_windows_of(state, catalog::rollup_under(state, view)->id);
}

bool is_total(const catalog::State& state, const catalog::ViewDef& view) {
  return view.source != 0 && shows_erasable_windows(state, view) && !is_grouped_by_hash_key(state, view);
}

std::vector<std::string> saved_totals(const catalog::State& state) {
  std::vector<std::string> names;
  for (const auto& [name, view] : state.views) {
    if (is_total(state, *view) && catalog::saved_windows_of(state, view->id)) names.push_back(name);
  }
  return names;
}

bool is_mended_by_blanking(const catalog::State& state, const catalog::ViewDef& view) {
  const auto has_stacked_top = [](const catalog::ViewDef& one) {
    return one.source != 0 && parse_plan(one.plan).top;
  };
  return is_grouped_by_hash_key(state, view) && !any_in_stack(state, view, has_stacked_top);
}

Error without_values(const Error& error) {
  return {error.code(), "a saved window has failed, and an erasure has removed the details"};
}

}  // namespace millrace::window
