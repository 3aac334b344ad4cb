#include "window/definition/attribute.h"

#include <algorithm>

namespace millrace::window {
namespace {

using expr::Expr;

// The call's arguments. These places are stored. The first is a bigint if it is a reach, in microseconds.
enum Place : uint8_t { kDimension, kColumn, kTime, kFirstKey };

}  // namespace

Attribute Attribute::of(const Expr& call) {
  const std::vector<Expr>& args = call.args;
  DimensionJoin join{.time = args[kTime], .keys = {args.begin() + kFirstKey, args.end()}};
  if (is_of_previous(call)) {
    join.reach = Duration(args[kDimension].as<int64_t>());
  } else {
    join.dimension = args[kDimension].as<uint32_t>();
  }
  return {std::move(join), args[kColumn].as<uint32_t>(), call.type};
}

Expr Attribute::expr() const {
  Expr call{.kind = Expr::Kind::kCall, .type = type, .function = std::string(expr::kAsOf)};
  call.args = {join.reach > 0us ? expr::constant(expr::kBigint, join.reach.count())
                                : expr::constant(expr::kInteger, join.dimension),
               expr::constant(expr::kInteger, column), join.time};
  call.args.insert(call.args.end(), join.keys.begin(), join.keys.end());
  return call;
}

bool has_attributes(const Expr& value) {
  return is_attribute(value) || std::ranges::any_of(value.args, has_attributes);
}

bool is_of_previous(const Expr& value) {
  return is_attribute(value) && value.args[kDimension].type == expr::kBigint;
}

Duration reach_of(const Expr& value) {
  if (is_of_previous(value)) return Duration(value.args[kDimension].as<int64_t>());
  Duration reach{};
  for (const Expr& arg : value.args) reach = std::max(reach, reach_of(arg));
  return reach;
}

void for_each_outer_node(const Expr& value, const std::function<void(const Expr&)>& visit) {
  visit(value);
  if (is_attribute(value)) return;
  for (const Expr& arg : value.args) for_each_outer_node(arg, visit);
}

void name_dimensions(Expr& value, std::span<const uint32_t> ids) {
  for (Expr& arg : value.args) name_dimensions(arg, ids);
  if (!is_of_dimension(value)) return;
  const auto place = value.args[kDimension].as<uint32_t>();
  if (place >= ids.size()) throw Error(sqlstate::kDamaged, "a view joins a dimension that it does not list");
  value.args[kDimension] = expr::constant(expr::kInteger, ids[place]);
}

}  // namespace millrace::window
