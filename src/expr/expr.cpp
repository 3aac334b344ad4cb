#include "expr/expr.h"

#include <algorithm>
#include <charconv>
#include <tuple>

#include "base/codec.h"
#include "expr/columns.h"
#include "expr/errors.h"
#include "expr/resolve.h"

namespace millrace::expr {

Expr Expr::decode(Reader& in, size_t depth) {
  if (depth > kDepthMax)
    throw Error(errors::kTooComplex, "an expression is nested more than {} levels deep", kDepthMax);
  Expr expr;
  boost::pfr::for_each_field(expr, [&]<class Field>(Field& field) {
    if constexpr (!std::is_same_v<Field, std::vector<Expr>>) field = millrace::decode<Field>(in);
  });
  for (auto left = in.get<uint32_t>(); left > 0; --left) expr.args.push_back(decode(in, depth + 1));
  return expr;
}

bool Expr::operator==(const Expr&) const = default;

std::strong_ordering Expr::operator<=>(const Expr& other) const {
  const auto fields = [](const Expr& of) {
    return std::tie(of.kind, of.type, of.untyped, of.index, of.value, of.function);
  };
  const std::strong_ordering order = fields(*this) <=> fields(other);
  if (order != 0) return order;
  return std::lexicographical_compare_three_way(args.begin(), args.end(), other.args.begin(),
                                                other.args.end());
}

Expr column(uint32_t index, Type type) { return {.kind = Expr::Kind::kColumn, .type = type, .index = index}; }

Expr parameter(uint32_t index, std::optional<Type> type) {
  return {.kind = Expr::Kind::kParameter, .type = type.value_or(kText), .untyped = !type, .index = index};
}

Expr literal(std::string_view text) { return {.type = kText, .untyped = true, .value = std::string(text)}; }

Expr null() { return {.type = kText, .untyped = true}; }

Expr failure(Type type, const Error& error) {
  return make_call("fail with", type, {text(error.code()), text(error.message())});
}

Expr number(std::string_view digits) {
  int64_t value = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
  if (error != std::errc() || end != digits.end()) return cast(literal(digits), kNumeric);
  if (std::in_range<int32_t>(value)) return constant(kInteger, static_cast<int32_t>(value));
  return constant(kBigint, value);
}

Expr null(Type type) { return {.type = type}; }

Expr boolean(bool value) { return constant(kBoolean, static_cast<uint8_t>(value)); }

Expr text(std::string_view value) { return {.type = kText, .value = std::string(value)}; }

Expr constant(const Column& values, size_t row) {
  return {.type = values.type, .value = std::optional<std::string>(bytes_of(values, row))};
}

Column repeat(const Expr& constant, size_t rows) {
  invariant(constant.is_constant(), "only a constant can be repeated");
  if (!constant.value) return Column::all_null(constant.type, rows);
  if (constant.type.layout() == Layout::kString) {
    StringsWriter one(1);
    one.add(*constant.value);
    Column column = one.finish(constant.type);
    column.values = generate<uint32_t>(rows, [](size_t) { return 0; });
    return column;
  }
  return with_slot_type(constant.type.layout(), [&]<class T>(T) {
    return Column{constant.type, generate<T>(rows, [slot = constant.as<T>()](size_t) { return slot; })};
  });
}

}  // namespace millrace::expr
