// The operators on numbers.
#include "expr/functions/define.h"
#include "expr/resolve.h"

namespace millrace::expr {
namespace {

template <class T>
T checked(bool overflowed, const T& result) {
  if (overflowed) [[unlikely]]
    errors::out_of_range(Type{Sql<T>::kId}.name());
  return result;
}

template <class T>
T negative(T value) {
  return checked(__builtin_sub_overflow(T{0}, value, &value), value);
}

// Gives a checked operator on T a path in vector instructions, for batches in which `is_risky(a, b)` is false
// for every row.
template <class T, class Operation, class IsRisky>
void speculate(Overload& overload, Operation operation, IsRisky is_risky) {
  overload.prepare = [=, prepare_checked = overload.prepare](const Expr& call) -> Kernel {
    return [=, checked = prepare_checked(call), type = call.type](Operands operands, size_t rows) {
      const Column risky = vector_binary<T, uint8_t>(kBoolean, operands, rows, is_risky);
      return risky.values.view().contains('\1') ? checked(operands, rows)
                                                : vector_binary<T, T>(type, operands, rows, operation);
    };
  };
}

template <class T, class Operation>
void speculate_integer(Overload& overload, Operation operation) {
  using Slot = Sql<T>::Slot;
  using Unsigned = std::make_unsigned_t<Slot>;
  speculate<Slot>(
      overload, [](Unsigned a, Unsigned b) { return Operation()(a, b); },
      [operation](double a, double b) {
        return __builtin_fabs(operation(a, b)) > 0.99 * static_cast<double>(std::numeric_limits<T>::max());
      });
}

template <class Operation>
void speculate_double(Overload& overload, Operation operation) {
  constexpr bool kCanUnderflow = Operation()(1.0, 1.0) == 1;
  speculate<double>(overload, operation, [operation](double a, double b) {
    const double size = __builtin_fabs(operation(a, b));
    return !(size < INFINITY) || (kCanUnderflow && size == 0 && a != 0 && b != 0);
  });
}

template <class T>
void add_integer_operators(Registry& registry) {
  speculate_integer<T>(
      define(registry, "+", [](T a, T b) { return checked(__builtin_add_overflow(a, b, &a), a); }),
      std::plus());
  speculate_integer<T>(
      define(registry, "-", [](T a, T b) { return checked(__builtin_sub_overflow(a, b, &a), a); }),
      std::minus());
  speculate_integer<T>(
      define(registry, "*", [](T a, T b) { return checked(__builtin_mul_overflow(a, b, &a), a); }),
      std::multiplies());
  const auto by_variable = [](const Expr& call) {
    const Expr& divisor = call.args[1];
    return !divisor.is_constant() || divisor.is_null() || divisor.as<typename Sql<T>::Slot>() <= 0;
  };
  using Slot = Sql<T>::Slot;
  const auto define_division = [&](const std::string& name, auto exact, auto from_quotient) {
    Overload& overload = define(registry, name, exact);
    overload.can_fail = by_variable;
    // Below 2^52 a quotient of doubles truncates to the right integer, and those divide many at a time.
    speculate<Slot>(
        overload,
        [from_quotient](Slot a, Slot b) {
          // A NULL divisor's slot is zero.
          const double quotient = static_cast<double>(b > 0 ? a : 0) / static_cast<double>(b > 0 ? b : 1);
          return from_quotient(a, b, static_cast<Slot>(std::min(quotient, 0x1p52)));
        },
        [](double a, double b) { return (b <= 0) || (__builtin_fabs(a) + b >= 0x1p52); });
    if constexpr (std::is_same_v<Slot, int32_t>) {
      // Half a unit keeps the product with a rounded inverse on the right side of every whole number.
      overload.prepare = [=, prepare_any = overload.prepare](const Expr& call) -> Kernel {
        if (by_variable(call)) return prepare_any(call);
        return [from_quotient, type = call.type, inverse = 1.0 / call.args[1].as<Slot>()](Operands operands,
                                                                                          size_t rows) {
          return vector_binary<Slot, Slot>(type, operands, rows, [from_quotient, inverse](Slot a, Slot b) {
            return from_quotient(a, b, static_cast<Slot>((a + (a < 0 ? -0.5 : 0.5)) * inverse));
          });
        };
      };
    }
  };
  define_division(
      "/",
      [](T a, T b) {
        if (b == 0) errors::division_by_zero();
        return b == -1 ? negative(a) : static_cast<T>(a / b);
      },
      [](Slot, Slot, Slot quotient) { return quotient; });
  define_division(
      "%",
      [](T a, T b) {
        if (b == 0) errors::division_by_zero();
        return static_cast<T>(b == -1 ? 0 : a % b);
      },
      [](Slot a, Slot b, Slot quotient) { return a - quotient * b; });
  define(registry, "-", [](T a) { return negative(a); });
  define(registry, "+", [](T a) { return a; }).never_fails();
  define(registry, "abs", [](T a) { return a < 0 ? negative(a) : a; });

  constexpr int kShiftMask = sizeof(T) == 8 ? 63 : 31;
  define(registry, "&", [](T a, T b) { return static_cast<T>(a & b); }).never_fails();
  define(registry, "|", [](T a, T b) { return static_cast<T>(a | b); }).never_fails();
  define(registry, "#", [](T a, T b) { return static_cast<T>(a ^ b); }).never_fails();
  define(registry, "~", [](T a) { return static_cast<T>(~a); }).never_fails();
  define(registry, "<<", [](T a, int32_t b) { return static_cast<T>(a << (b & kShiftMask)); }).never_fails();
  define(registry, ">>", [](T a, int32_t b) { return static_cast<T>(a >> (b & kShiftMask)); }).never_fails();
}

// Finite arguments may not give an infinity.
template <class T>
T finite_from(T result, double a, double b) {
  if (std::isinf(result) && !std::isinf(a) && !std::isinf(b)) [[unlikely]]
    errors::float_overflow();
  return result;
}

template <class A, class B>
void add_float_operators(Registry& registry) {
  Overload& plus = define(registry, "+", [](A a, B b) { return finite_from(a + b, a, b); });
  Overload& minus = define(registry, "-", [](A a, B b) { return finite_from(a - b, a, b); });
  Overload& times = define(registry, "*", [](A a, B b) {
    if (a * b == 0 && a != 0 && b != 0) errors::float_underflow();
    return finite_from(a * b, a, b);
  });
  Overload& over = define(registry, "/", [](A a, B b) {
    if (b == 0 && !std::isnan(a)) errors::division_by_zero();
    if (a / b == 0 && a != 0 && !std::isinf(b)) errors::float_underflow();
    return finite_from(a / b, a, b);
  });
  if (plus.result == TypeId::kDouble) {
    speculate_double(plus, std::plus());
    speculate_double(minus, std::minus());
    speculate_double(times, std::multiplies());
    speculate_double(over, std::divides());
  }
  if constexpr (std::is_same_v<A, B>) {
    define(registry, "-", [](A a) { return -a; }).never_fails();
    define(registry, "+", [](A a) { return a; }).never_fails();
    define(registry, "abs", [](A a) { return std::abs(a); }).never_fails();
  }
}

bool all_fixed(const Expr& call) {
  return is_fixed(call.args.front().type) && is_fixed(call.args.back().type);
}

// Where a result surely fits 38 digits, it is computed on slots of the result's width, with no checks.
Expr refine_sum(Expr call, const Context&) {
  if (!all_fixed(call)) return call;
  const Type a = call.args[0].type;
  const Type b = call.args[1].type;
  call.type = numeric_type(std::max(whole_digits(a), whole_digits(b)) + 1, std::max(a.scale, b.scale));
  if (call.type == kNumeric) return call;
  for (Expr& arg : call.args) arg = convert(std::move(arg), call.type);
  return call;
}

Expr refine_product(Expr call, const Context&) {
  if (!all_fixed(call)) return call;
  const Type a = call.args[0].type;
  const Type b = call.args[1].type;
  call.type = numeric_type(whole_digits(a) + whole_digits(b), a.scale + b.scale);
  if (call.type == kNumeric) return call;
  for (Expr& arg : call.args) {
    const Type widened{TypeId::kNumeric, call.type.precision, arg.type.scale};
    if (arg.type.layout() != widened.layout()) arg = convert(std::move(arg), widened);
  }
  return call;
}

Expr keep_type(Expr call, const Context&) {
  call.type = call.args[0].type;
  return call;
}

// `operation` is generic: it works on slots and on Decimals.
template <class Operation>
void add_numeric_operator(Registry& registry, const std::string& name, Operation operation,
                          Expr (*refine)(Expr, const Context&)) {
  const auto prepare = [operation](const Expr& call) -> Kernel {
    if (call.type == kNumeric)
      return row_kernel(call, [operation](const Decimal& a, const Decimal& b) { return operation(a, b); });
    return [operation, type = call.type](Operands operands, size_t rows) {
      return type.layout() == Layout::kInt64
                 ? vector_binary<int64_t, int64_t>(type, operands, rows, operation)
                 : vector_binary<Int128, Int128>(type, operands, rows, operation);
    };
  };
  registry.add(
      name, {{TypeId::kNumeric, TypeId::kNumeric}, TypeId::kNumeric, prepare, refine, [](const Expr& call) {
               return call.type == kNumeric;
             }});
}

template <class Operation>
void add_numeric_sign_operator(Registry& registry, const std::string& name, Operation operation) {
  const auto prepare = [operation](const Expr& call) {
    if (call.type.layout() == Layout::kInt64)
      return row_kernel(call, [operation](int64_t a) { return operation(a); });
    if (call.type.layout() == Layout::kInt128)
      return row_kernel(call, [operation](Int128 a) { return operation(a); });
    return row_kernel(call, [operation](const Decimal& a) { return Decimal{operation(a.digits), a.scale}; });
  };
  registry.add(name, {{TypeId::kNumeric}, TypeId::kNumeric, prepare, keep_type}).never_fails();
}

Kernel prepare_quotient(const Expr& call) {
  return row_kernel(call, [](const Decimal& a, const Decimal& b) { return a / b; });
}

}  // namespace

void add_arithmetic(Registry& registry) {
  add_integer_operators<int16_t>(registry);
  add_integer_operators<int32_t>(registry);
  add_integer_operators<int64_t>(registry);
  add_float_operators<float, float>(registry);
  add_float_operators<float, double>(registry);
  add_float_operators<double, float>(registry);
  add_float_operators<double, double>(registry);

  add_numeric_operator(registry, "+", std::plus(), refine_sum);
  add_numeric_operator(registry, "-", std::minus(), refine_sum);
  add_numeric_operator(registry, "*", std::multiplies(), refine_product);
  registry.add("/", {{TypeId::kNumeric, TypeId::kNumeric}, TypeId::kNumeric, prepare_quotient}).can_fail =
      [](const Expr& call) {
        const std::optional<std::string>& divisor = call.args[1].value;
        return !all_fixed(call) || !divisor || divisor->find_first_not_of('\0') == std::string::npos;
      };
  define(registry, "%", [](const Decimal& a, const Decimal& b) { return a % b; });
  add_numeric_sign_operator(registry, "-", std::negate());
  add_numeric_sign_operator(registry, "+", [](auto a) { return a; });
  add_numeric_sign_operator(registry, "abs", [](auto a) { return a < 0 ? -a : a; });

  registry.add_alias("mod", "%");
  registry.add_alias("@", "abs");
}

}  // namespace millrace::expr
