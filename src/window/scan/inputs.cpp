#include "window/scan/inputs.h"

#include <mutex>

namespace millrace::window {
namespace {

using expr::Expr;

// A page has a place for each number up to its highest, so free ones are used again.
NumberedAttributes::value_type numbered(partition::TableId table, const Expr& attribute) {
  static std::mutex mutex;
  static std::map<std::pair<partition::TableId, uint32_t>, std::weak_ptr<const Expr>> taken;
  const std::scoped_lock lock(mutex);
  for (auto entry = taken.lower_bound({table, 0}); entry != taken.end() && entry->first.first == table;
       ++entry) {
    if (const auto held = entry->second.lock(); held && *held == attribute)
      return {entry->first.second, held};
  }
  std::erase_if(taken, [](const auto& entry) { return entry.second.expired(); });
  const auto held = std::make_shared<const Expr>(attribute);
  uint32_t number = 1;
  while (!taken.try_emplace({table, number}, held).second) number += 2;
  return {number, held};
}

void use_inputs(Expr& value, partition::TableId table, NumberedAttributes& attributes) {
  if (!is_attribute(value)) {
    if (value.is_column()) value.index = input_of_column(value.index);
    for (Expr& arg : value.args) use_inputs(arg, table, attributes);
    return;
  }
  std::vector<Expr> keys = Attribute::of(value).join.keys;
  const Type type = value.type;
  value = expr::column(attributes.insert(numbered(table, value)).first->first, type);
  // The lookup is for all sets, so it takes a key that fails for NULL. The set computes that key again, and
  // so meets the error only for a record that it wants, and in that record's pane.
  for (Expr& key : keys) {
    if (!expr::can_fail(key)) continue;
    use_inputs(key, table, attributes);
    value = expr::assign(expr::call("case", {expr::call("is not null", {key}), value}), type);
  }
}

}  // namespace

PaneSetDef over_inputs(PaneSetDef def, NumberedAttributes& attributes) {
  def.for_each_input([&](Expr& value) { use_inputs(value, def.table, attributes); });
  return def;
}

PaneSetDef over_table(PaneSetDef def, const NumberedAttributes& attributes) {
  const auto original = [&](const Expr& node) -> std::optional<Expr> {
    if (!node.is_column()) return std::nullopt;
    return is_stored_input(node.index) ? expr::column(column_of_input(node.index), node.type)
                                       : *attributes.at(node.index);
  };
  def.for_each_input([&](Expr& value) { value = expr::rewrite(value, original); });
  return def;
}

}  // namespace millrace::window
