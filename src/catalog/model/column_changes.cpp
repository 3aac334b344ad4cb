#include "catalog/model/column_changes.h"

#include <absl/strings/match.h>

#include <algorithm>

#include "catalog/model/lakes.h"
#include "catalog/model/relations.h"
#include "catalog/model/row_security.h"
#include "column/dropped.h"

namespace millrace::catalog {
namespace {

void keep_names_for_views(State& state, uint32_t table, const Schema& before) {
  for (auto& [name, stored] : state.plain_views) {
    const auto found = std::ranges::find(stored->sources, table, &PlainView::Source::id);
    if (found == stored->sources.end() || !found->column_names.empty()) continue;
    const auto view = std::make_shared<PlainView>(*stored);
    PlainView::Source& source = view->sources[found - stored->sources.begin()];
    for (const Field& column : before | std::views::take(source.columns))
      source.column_names.push_back(column.name);
    stored = view;
  }
}

// A lake's earlier files keep a dropped column, and its readers match the columns of files by name, mostly in
// any case. So they would show the dropped values in a column that has the same name.
void check_names_for_lakes(const State& state, uint32_t table, const Schema& before, const Schema& after) {
  const auto lakes = lakes_of(state, table);
  if (lakes.empty()) return;
  const std::vector<uint32_t> live = live_columns(after);
  for (uint32_t gone = 0; gone < std::min(before.size(), after.size()); ++gone) {
    if (!is_dropped(after[gone])) continue;
    const std::string name(declared_name(after[gone]));
    for (const uint32_t kept : live) {
      const bool is_new_pair = kept >= before.size() || !is_dropped(before[gone]);
      if (!is_new_pair || !absl::EqualsIgnoreCase(name, after[kept].name)) continue;
      throw Error(
          sqlstate::kHasDependents,
          "the files of publication \"{}\" may keep the dropped column \"{}\", and readers would take "
          "it for column \"{}\"; choose another name, or drop the publication first",
          lakes.front()->name, name, after[kept].name);
    }
  }
}

// By the names of the views.
std::map<std::string, std::string> fingerprints_of_views(const State& state, uint32_t table) {
  std::map<std::string, std::string> all;
  for (const auto& [name, view] : state.views) {
    if (depends_on(*view, table)) all[name] = fingerprint(*view, table);
  }
  for (const auto& [name, view] : state.plain_views) {
    if (!depends_on(*view, table)) continue;
    std::string& text = all[name] = fingerprint(*view);
    // The same `*` takes more columns if the view is defined again later.
    for (const PlainView::Source& source : view->sources)
      text += fmt::format(" {}{}", source.id == table ? "*" : "", source.columns);
  }
  return all;
}

}  // namespace

void follow_columns(State& state, uint32_t table, const Schema& before, const Schema& after) {
  check_names_for_lakes(state, table, before, after);
  if (!std::ranges::equal(before, after | std::views::take(before.size()), {}, &Field::name, &Field::name))
    keep_names_for_views(state, table, before);
  if (count_dropped(before) == count_dropped(after)) return;

  const auto is_gone = [&](uint32_t column) { return column < after.size() && is_dropped(after[column]); };
  if (const auto old = state.comments.extract(table)) {
    Comments kept = *old.mapped();
    std::erase_if(kept, [&](const auto& comment) { return comment.first > 0 && is_gone(comment.first - 1); });
    if (!kept.empty()) state.comments[table] = std::make_shared<const Comments>(std::move(kept));
  }
}

bool is_dropped_column(const State& state, uint32_t relation, uint32_t column) {
  if (!find(state.tables, relation) && !find(state.reference_tables, relation)) return false;
  const Schema& columns = columns_of(state, relation);
  return column < columns.size() && is_dropped(columns[column]);
}

ExpectViews expecting_views(const State& state, uint32_t table) {
  ExpectViews expected{table};
  for (const auto& [name, text] : fingerprints_of_views(state, table)) expected.fingerprints.insert(text);
  return expected;
}

void apply_change(State& state, const ExpectViews& expected) {
  for (const auto& [name, text] : fingerprints_of_views(state, expected.table)) {
    if (!expected.fingerprints.contains(text))
      throw Error(sqlstate::kChangedMeanwhile, "view \"{}\" was defined by another statement", name);
  }
}

void apply_change(State& state, const ExpectColumns& expected) {
  if (count_dropped(columns_of(state, expected.table)) <= expected.dropped) return;
  throw Error(sqlstate::kChangedMeanwhile, "a column of \"{}\" was dropped by another statement",
              state.name_of(expected.table).value());
}

}  // namespace millrace::catalog
