#include "window/sharing/explain.h"

#include <fmt/format.h>

#include "window/definition/attribute.h"
#include "window/sharing/sharing.h"

namespace millrace::window {
namespace {

constexpr size_t kNamesListed = 8;

template <class List, class Describe>
std::string listed(const List& list, Describe describe) {
  std::vector<std::string> texts;
  texts.reserve(list.size());
  for (const auto& element : list) texts.push_back(describe(element));
  return fmt::format("{}", fmt::join(texts, ", "));
}

std::string describe_sharers(const SharedView& view, std::span<const SharedView> family, const PaneSet& set) {
  std::vector<std::string> names;
  for (const SharedView& other : family) {
    if (other != view && window::bind(other, set)) names.push_back(other->def->name);
  }
  if (names.empty()) return "Pane set: not shared";
  const size_t count = names.size();
  names.resize(std::min(count, kNamesListed));
  return fmt::format("Pane set: shared with {} other view{} ({}{})", count, count == 1 ? "" : "s",
                     fmt::join(names, ", "), count > names.size() ? ", ..." : "");
}

}  // namespace

std::vector<std::string> explain_sharing(const SharedView& view, std::span<const SharedView> family,
                                         const catalog::State& state) {
  if (view->depends_on_window)
    return {"Pane set: none; each window is scanned anew, since records are tested against its bounds"};
  const std::vector<Sharers> groups = share({family.begin(), family.end()});
  const SharedPaneSet planned = set_for(*std::ranges::find_if(
      groups, [&](const Sharers& sharers) { return std::ranges::count(sharers, view) > 0; }));
  const PaneSet& set = *planned;
  PaneSetDef def = set.def;

  std::vector<std::string> names;
  for (const Field& field : catalog::find(state.tables, def.table)->schema) names.push_back(field.name);
  const auto as_column = [&](const expr::Expr& node) -> std::optional<expr::Expr> {
    if (!is_attribute(node)) return {};
    const auto [join, column, type] = Attribute::of(node);
    if (is_of_previous(node) && column < names.size()) {
      names.push_back("previous." + names[column]);
      return expr::column(names.size() - 1, type);
    }
    const partition::TablePtr dimension = catalog::find(state.tables, join.dimension);
    // The session's transaction may have made it.
    if (!dimension || column >= dimension->schema.size()) return {};
    names.push_back(dimension->name + "." + dimension->schema[column].name +
                    (is_just_before(join.time) ? " (closed on the right)" : ""));
    return expr::column(names.size() - 1, type);
  };
  def.for_each_input([&](expr::Expr& input) { input = expr::rewrite(input, as_column); });
  const auto sql = [&](const auto& expr) { return expr::to_sql(expr, names); };

  std::vector<std::string> lines = {describe_sharers(view, family, set)};
  if (set.reach > 0us) lines.push_back(fmt::format("  Previous record: within {} s", set.reach / 1.0s));
  if (!def.filter.empty()) lines.push_back("  Filter: " + sql(expr::conjunction(def.filter)));
  if (!def.keys.empty()) lines.push_back("  Group key: " + listed(def.keys, sql));
  if (!def.classes.dimensions.empty()) {
    lines.push_back(fmt::format(
        "  Classes: {} by {}; this view takes {}", def.classes.count,
        listed(def.classes.dimensions, [&](const Dimension& dimension) { return sql(dimension.operand); }),
        std::ranges::count(window::bind(view, set)->classes, 1)));
  }
  if (!def.states.empty()) lines.push_back("  States: " + listed(def.states, sql));
  return lines;
}

}  // namespace millrace::window
