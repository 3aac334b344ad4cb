// Which conversions SQL allows where.
#include "expr/decimal.h"
#include "expr/errors.h"
#include "expr/evaluator.h"
#include "expr/new_types.h"
#include "expr/resolve.h"

namespace millrace::expr {
namespace {

// Each context allows the conversions of those before it.
enum class Allowed : uint8_t { kImplicitly, kOnAssignment, kExplicitly, kNever };

Allowed allowed(Type from, Type to) {
  if (from.id == to.id) return Allowed::kImplicitly;
  if (is_number(from) && is_number(to))
    return from.id < to.id ? Allowed::kImplicitly : Allowed::kOnAssignment;
  if (is_time(from) && is_time(to)) {
    return from == kDate || to == kTimestamp ? Allowed::kImplicitly : Allowed::kOnAssignment;
  }
  if (from == kTimeOfDay && to == kInterval) return Allowed::kImplicitly;
  if (to == kTimeOfDay && (from == kTimestamp || from == kLocalTimestamp || from == kInterval))
    return Allowed::kOnAssignment;
  if (to == kText) return Allowed::kOnAssignment;
  if (from == kText || (from == kJsonb && (is_number(to) || to == kBoolean))) return Allowed::kExplicitly;
  if ((from == kBoolean && to == kInteger) || (from == kInteger && to == kBoolean))
    return Allowed::kExplicitly;
  return Allowed::kNever;
}

// The narrowest numeric type that prints this value as it is.
Type numeric_type_of(const Expr& value) {
  if (value.is_constant() && value.value && (is_fixed(value.type) || value.type == kNumeric)) {
    const Decimal number = Decimal::parse(*convert(value, kNumeric).value);
    return numeric_type(std::max(number.exponent() + 1, 0), number.scale);
  }
  return is_fixed(value.type) ? numeric_type(whole_digits(value.type), value.type.scale) : kNumeric;
}

// The numeric type that holds all these values, each with its own scale.
Type common_numeric_type(std::span<const Expr> values) {
  std::optional<Type> common;
  for (const Expr& value : values) {
    if (value.is_null()) continue;
    const Type type = convert_to(value, TypeId::kNumeric).type;
    if (!is_fixed(type) || (common && common->scale != type.scale)) return kNumeric;
    if (!common || common->precision < type.precision) common = type;
  }
  return common.value_or(kNumeric);
}

Expr both_readings(std::string_view name, Expr first, Expr second) {
  // Or CURRENT_DATE would be stored by day, and refused around midnight.
  if (first == second && first.type != kDate) return first;
  const Type type = first.type;
  return make_call(std::string(name), type, moved(first, second));
}

// The second reading of a literal may go unused, so only the first fails at once.
std::optional<Expr> convert_twice(const Expr& value, Type to, const Context& context) {
  if ((to == kTimestamp) == (value.type == kTimestamp)) return std::nullopt;
  bool is_first = true;
  return with_two_readings(to == kTimestamp ? kLocalTime : kUseOfZone, context, [&](const Context& in) {
    Expr copy = duplicate(value);
    copy.untyped &= std::exchange(is_first, false) || !copy.is_constant();
    return convert(std::move(copy), to, in);
  });
}

}  // namespace

Error zones_disagree() {
  return {"22007",
          "the session has stated no zone, and a time in this statement is one in the table's zone and "
          "another in UTC, which other statements use; write its offset, or say which is meant with SET "
          "TimeZone"};
}

std::optional<Expr> with_two_readings(std::string_view kind, const Context& context,
                                      const std::function<Expr(const Context&)>& read) {
  const bool is_marked = context.may_be_stored && (kind == kLocalTime || context.table_zone);
  // Any other zone than the default has been chosen by somebody.
  const bool is_checked = context.lacks_zone && kind == kLocalTime && context.zone == "UTC";
  if (!is_marked && !is_checked) return std::nullopt;
  Context inner = context;
  (is_marked ? inner.may_be_stored : inner.lacks_zone) = false;
  Context other = inner;
  other.zone = is_marked ? context.table_zone.value_or(context.zone) : "<+01>-01";
  other.refuses_unclear_times |= is_marked && kind == kLocalTime;
  inner.lacks_zone = false;
  Expr first = read(inner);
  return both_readings(is_marked ? kind : kZoneCheck, std::move(first), read(other));
}

bool converts_implicitly(Type from, Type to) { return allowed(from, to) == Allowed::kImplicitly; }

bool widens(Type from, Type to) {
  if (from == to) return true;
  if (to == kDouble) return from == kReal || (is_fixed(from) && whole_digits(from) + from.scale <= 15);
  if (!is_fixed(from)) return false;
  if (is_integer(to)) return is_integer(from) && from.id < to.id;
  return to == kNumeric || (is_fixed(to) && from.scale <= to.scale && whole_digits(from) <= whole_digits(to));
}

Expr convert(Expr value, Type to, const Context& context) {
  if (std::optional<Expr> both = convert_twice(value, to, context)) return std::move(*both);
  const bool untyped = std::exchange(value.untyped, false);
  if (value.type == to) return value;
  available(to);
  if (value.is_null()) return null(to);
  if (untyped && value.kind == Expr::Kind::kParameter) {
    return convert(parameter(value.index, Type{to.id}), to, context);
  }
  const bool reads_date = value.type == kText && category_of(to) == Category::kDateTime;
  const bool zoned = reads_date || value.type == kTimestamp || to == kTimestamp;
  // A text may name a zone of its own.
  const bool may_be_unclear = reads_date || (value.type != kDate && context.zone != "UTC");
  if (context.refuses_unclear_times && to == kTimestamp && may_be_unclear) {
    const Type from = value.type;
    value = make_call("clear time", from, moved(value));
    value.args.push_back(text(context.zone));
    value.args.push_back(text(context.date_order));
    value = fold(std::move(value));
  }
  Expr converted = make_call("cast", to, moved(value));
  if (zoned) converted.args.push_back(text(context.zone));
  if (reads_date) converted.args.push_back(text(context.date_order));
  // A bad literal is an error even if no row needs it.
  return untyped ? evaluate_constant(converted) : fold(std::move(converted));
}

Expr convert_to(Expr value, TypeId to, const Context& context) {
  if (to != TypeId::kNumeric) return convert(std::move(value), Type{to}, context);
  if (!is_fixed(value.type)) value = convert(std::move(value), kNumeric);
  const Type type = numeric_type_of(value);
  return convert(std::move(value), type);
}

Expr cast(Expr value, Type to, const Context& context) {
  if (allowed(value.type, to) == Allowed::kNever) {
    throw Error(errors::kCannotCast, "cannot cast type {} to {}", Type{value.type.id}.name(),
                Type{to.id}.name());
  }
  return to == kNumeric ? convert_to(std::move(value), to.id) : convert(std::move(value), to, context);
}

Expr assign(Expr value, Type to, const Context& context) {
  if (!value.untyped && allowed(value.type, to) > Allowed::kOnAssignment) {
    throw Error(errors::kTypeMismatch, "a value of type {} is needed, but the expression is of type {}",
                to.name(), Type{value.type.id}.name());
  }
  return convert(std::move(value), to, context);
}

Expr condition(Expr value, std::string_view clause) {
  if (!value.untyped && value.type != kBoolean) {
    throw Error(errors::kTypeMismatch, "argument of {} must be type boolean, not type {}", clause,
                Type{value.type.id}.name());
  }
  return convert(std::move(value), kBoolean);
}

Type common_type(std::span<const Expr> values, std::string_view clause) {
  std::optional<Type> common;
  for (const Expr& value : values) {
    if (value.untyped) continue;
    const bool same_category = !common || category_of(*common) == category_of(value.type);
    if (!common || (same_category && converts_implicitly(*common, value.type))) {
      common = Type{value.type.id};
    } else if (!same_category || !converts_implicitly(value.type, *common)) {
      // Within a category, PostgreSQL finds out only when it converts.
      throw Error(same_category ? errors::kCannotCast : errors::kTypeMismatch,
                  "{} types {} and {} cannot be matched", clause, common->name(), Type{value.type.id}.name());
    }
  }
  return common == kNumeric ? common_numeric_type(values) : common.value_or(kText);
}

}  // namespace millrace::expr
