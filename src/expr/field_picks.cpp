#include "expr/field_picks.h"

#include <re2/re2.h>

#include "expr/rewrite.h"
#include "expr/types.h"
#include "format/print.h"

namespace millrace::expr {
namespace {

// The path that a constant such as {a,b} stands for, unless a step might be an array's subscript or NULL.
std::optional<std::string> plain_path(const std::string& list) {
  const std::optional<std::vector<std::string>> steps = plain_steps(list);
  if (!steps || std::ranges::any_of(*steps, may_be_subscript)) return std::nullopt;
  std::string path;
  for (const std::string& step : *steps) path += format::to_json_string(step);
  return path;
}

// What `picking` gives, from the column that has the field's value.
Expr from_value(const Expr& picking, uint32_t place) {
  return picking.type == kJsonb ? column(place, kJsonb) : call("#>>", {column(place, kJsonb), text("{}")});
}

std::optional<Expr> number_apart(const Expr& value, const FieldPlacer& place) {
  if (!value.is_call("cast") || !is_number(value.type)) return std::nullopt;
  const std::optional<PickedField> picked = picked_field(value.args[0]);
  if (!picked) return std::nullopt;
  const auto number = place(picked->column, {picked->path, FieldPick::Part::kNumber, value.type});
  const auto other = place(picked->column, {picked->path, FieldPick::Part::kOther, value.type});
  if (!number || !other) return std::nullopt;
  Expr parsed = value;
  parsed.args[0] = from_value(value.args[0], *other);
  return Expr{.kind = Expr::Kind::kCall,
              .type = value.type,
              .function = "coalesce",
              .args = {column(*number, value.type), std::move(parsed)}};
}

}  // namespace

std::optional<std::vector<std::string>> plain_steps(const std::string& list) {
  static const RE2 kPlain(R"(\{\s*([A-Za-z_]\w*|-?\d+)\s*(,\s*([A-Za-z_]\w*|-?\d+)\s*)*\})");
  static const RE2 kStep(R"((-?\w+))");
  static const RE2 kNull(R"((?i)\bnull\b)");
  if (!RE2::FullMatch(list, kPlain) || RE2::PartialMatch(list, kNull)) return std::nullopt;
  std::vector<std::string> steps;
  re2::StringPiece rest(list);
  for (std::string step; RE2::FindAndConsume(&rest, kStep, &step);) steps.push_back(step);
  return steps;
}

bool may_be_subscript(const std::string& step) { return step.find_first_of("-0123456789") == 0; }

std::optional<PickedField> picked_field(const Expr& value) {
  const bool by_list = value.is_call("#>") || value.is_call("#>>");
  if (!by_list && !value.is_call("->") && !value.is_call("->>")) return std::nullopt;
  const Expr& object = value.args[0];
  const Expr& key = value.args[1];
  if (key.type != kText || !key.value) return std::nullopt;
  std::optional<PickedField> picked = object.is_column() ? PickedField{object.index} : picked_field(object);
  const std::optional<std::string> steps =
      by_list ? plain_path(*key.value) : format::to_json_string(*key.value);
  if (!picked || !steps) return std::nullopt;
  picked->path += *steps;
  return picked;
}

Expr with_fields_apart(const Expr& value, const FieldPlacer& place) {
  return rewrite(value, [&](const Expr& node) -> std::optional<Expr> {
    if (std::optional<Expr> number = number_apart(node, place)) return number;
    const std::optional<PickedField> picked = picked_field(node);
    const std::optional<uint32_t> at = picked ? place(picked->column, {picked->path}) : std::nullopt;
    return at ? std::optional(from_value(node, *at)) : std::nullopt;
  });
}

}  // namespace millrace::expr
