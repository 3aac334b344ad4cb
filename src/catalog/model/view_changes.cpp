#include "catalog/model/view_changes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "catalog/model/relations.h"
#include "catalog/model/rollups.h"
#include "catalog/model/stacked_views.h"

namespace millrace::catalog {
namespace {

void check_dimensions(const State& state, const ViewDef& view) {
  for (const uint32_t id : view.dimensions) {
    if (!find(state.reference_tables, id)) check_table(state, id);
  }
}

void check_source(const State& state, const ViewDef& view, const std::string& bound_to) {
  check_source(state, view);
  const auto source = find(state.views, view.source);
  if (source && fingerprint(*source) != bound_to)
    throw Error(sqlstate::kChangedMeanwhile, "\"{}\" was replaced by another statement", source->name);
}

void check_columns_kept(const auto& old, const auto& view, auto same_type) {
  const auto same = [&](const Field& a, const Field& b) {
    return a.name == b.name && same_type(a.type, b.type);
  };
  const auto [was, is] = std::ranges::mismatch(old.columns, view.columns, same);
  if (was == old.columns.end()) return;
  if (is != view.columns.end() && was->name == is->name && was->type.id == is->type.id) {
    throw Error(sqlstate::kInvalidView, "column \"{}\" of view \"{}\" must keep its type; cast it to {}",
                was->name, view.name, was->type.name());
  }
  throw Error(sqlstate::kInvalidView,
              "view \"{}\" must keep the names and types of its columns, and can add others only at the end",
              view.name);
}

void check_replacement(const State& state, const PlainView& old, const PlainView& view) {
  check_columns_kept(old, view, [](Type a, Type b) { return a.id == b.id; });
  for (const PlainView::Source& source : view.sources) {
    if (source.id == view.id || state.relations_under(source.id).contains(view.id))
      throw Error(sqlstate::kInvalidView, "view \"{}\" would read itself", view.name);
  }
}

bool may_have_as_of(const PlainView& view) { return absl::AsciiStrToLower(view.sql).contains("as_of"); }

// Those that read it, also through others.
std::set<const PlainView*> plain_views_above(const State& state, uint32_t view) {
  std::multimap<uint32_t, const PlainView*> readers;
  for (const auto& [name, other] : state.plain_views) {
    for (const PlainView::Source& source : other->sources) readers.emplace(source.id, other.get());
  }
  std::set<const PlainView*> above;
  for (std::vector left{view}; !left.empty();) {
    const auto [first, last] = readers.equal_range(left.back());
    left.pop_back();
    for (const auto& [source, reader] : std::ranges::subrange(first, last)) {
      if (above.insert(reader).second) left.push_back(reader->id);
    }
  }
  return above;
}

}  // namespace

std::map<std::string, bool> views_read_with(const State& state, const PlainView& view) {
  std::set<const PlainView*> found =
      view.id != 0 ? plain_views_above(state, view.id) : std::set<const PlainView*>();
  std::vector<const PlainView*> left(found.begin(), found.end());
  std::set<uint32_t> seen{view.id};
  for (left.push_back(&view); !left.empty();) {
    const PlainView* next = left.back();
    left.pop_back();
    for (const PlainView::Source& source : next->sources) {
      const auto under = seen.insert(source.id).second ? find(state.plain_views, source.id) : nullptr;
      if (under && found.insert(under.get()).second) left.push_back(under.get());
    }
  }
  std::map<std::string, bool> others;
  for (const PlainView* other : found) others[fingerprint(*other)] = may_have_as_of(*other);
  return others;
}

void check_views_read_with(const State& state, const PutPlainView& given) {
  if (!given.views_checked) return;
  const std::map<std::string, bool> others = views_read_with(state, given.view);
  if (std::ranges::includes(*given.views_checked, std::views::keys(others)) ||
      (!may_have_as_of(given.view) && std::ranges::count(std::views::values(others), true) == 0))
    return;
  throw Error(sqlstate::kChangedMeanwhile, "a view that is read with \"{}\" was defined by another statement",
              given.view.name);
}

void apply_change(State& state, CreateView create) {
  check_table(state, create.view.table);
  check_dimensions(state, create.view);
  check_free(state, create.view.name);
  check_source(state, create.view, create.source_fingerprint);
  // One that is restored may have had these.
  create.view.replacement = 0;
  create.view.former_size = 0s;
  create.view.former_windows = {};
  add_relation(state, state.views, std::move(create.view), std::move(create.row_security));
}

void apply_change(State& state, ReplaceView replace) {
  ViewDef& view = replace.view;
  const auto old = find(state.views, view.name);
  check_same(view.name, old ? old->id : 0, view.id);
  if (!old || view.table != old->table)
    throw Error(sqlstate::kInvalidView, "view \"{}\" must keep its table", view.name);
  if (replace.keeps_results) {
    check_same(view.name, old->plan_id(), view.plan_id());
    ViewDef revised = *old;
    revised.plan = std::move(view.plan);
    revised.sql = std::move(view.sql);
    revised.zone = std::move(view.zone);
    revised.date_style = std::move(view.date_style);
    return put(state.views, std::move(revised));
  }
  if (saved_windows_of(state, view.id)) {
    throw Error(
        sqlstate::kInvalidView,
        "view \"{}\" has saved windows that a new query could not compute; RENAME it, and create another",
        view.name);
  }
  check_none_above(state, *old, "replace");
  check_source(state, view, replace.source_fingerprint);
  check_columns_kept(*old, view, std::equal_to());
  check_dimensions(state, view);
  if (!view.former_windows.empty() && !is_draft_id(view.replacement))
    check_same(view.name, old->plan_id(), view.plan_id());
  view.replacement = state.next_id++;
  put(state.views, std::move(view));
}

void apply_change(State& state, const ResetRetention& reset) {
  const auto found = find(state.views, reset.view);
  if (!found) throw Error(sqlstate::kUndefinedTable, "the view has been dropped");
  if (const partition::TablePtr saved = saved_windows_of(state, reset.view)) {
    check_none_above(state, *found, "delete the saved windows of");
    state.tables.erase(saved->name);
  }
  ViewDef view = *found;
  view.retention_was_reset = true;
  put(state.views, std::move(view));
}

void apply_change(State& state, PutPlainView given) {
  PlainView& view = given.view;
  for (const PlainView::Source& source : view.sources) {
    if (!state.name_of(source.id))
      throw Error(sqlstate::kUndefinedTable, "\"{}\" has been dropped", source.name);
  }
  if (view.id == 0) return add_relation(state, state.plain_views, std::move(view));
  const auto old = find(state.plain_views, view.name);
  check_same(view.name, old ? old->id : 0, view.id);
  check_replacement(state, *old, view);
  put(state.plain_views, std::move(view));
}

void apply_change(State& state, const DropView& drop) {
  const auto materialized = state.views.find(drop.name);
  state.views.erase(drop.name);
  const auto plain = state.plain_views.extract(drop.name);
  if (!materialized && !plain)
    throw Error(sqlstate::kUndefinedTable, "view \"{}\" does not exist", drop.name);
  const uint32_t id = plain ? plain.mapped()->id : materialized->id;
  check_same(drop.name, id, drop.id);
  drop_dependents(state, id, "view " + drop.name, drop.cascade);
}

}  // namespace millrace::catalog
