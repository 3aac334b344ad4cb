// Defining a SQL function by a C++ function of one row, whose parameter and result types give the signature:
//   define(registry, "sqrt", [](double x) { return std::sqrt(x); });
// It is not called for rows with a NULL argument, and returns std::optional if it can give NULL.
#pragma once

#include <tuple>

#include "expr/columns.h"
#include "expr/decimal.h"
#include "expr/errors.h"
#include "expr/functions/registry.h"

namespace millrace::expr {

using LocalTimestamp = std::chrono::local_time<Duration>;

struct Date {
  int32_t days;
};

struct TimeOfDay {
  int64_t micros;
};

// How a C++ type stands for a SQL type: its id, and its slot if that is not a string.
template <class T>
struct Sql;

template <TypeId kTypeId, class SlotType = void>
struct Standing {
  static constexpr TypeId kId = kTypeId;
  using Slot = SlotType;
};

// clang-format off
template <> struct Sql<bool> : Standing<TypeId::kBoolean, uint8_t> {};
template <> struct Sql<int16_t> : Standing<TypeId::kSmallint, int32_t> {};
template <> struct Sql<int32_t> : Standing<TypeId::kInteger, int32_t> {};
template <> struct Sql<int64_t> : Standing<TypeId::kBigint, int64_t> {};
template <> struct Sql<Int128> : Standing<TypeId::kNumeric, Int128> {};
template <> struct Sql<float> : Standing<TypeId::kReal, double> {};
template <> struct Sql<double> : Standing<TypeId::kDouble, double> {};
template <> struct Sql<Date> : Standing<TypeId::kDate, int32_t> {};
template <> struct Sql<Timestamp> : Standing<TypeId::kTimestamp, int64_t> {};
template <> struct Sql<LocalTimestamp> : Standing<TypeId::kLocalTimestamp, int64_t> {};
template <> struct Sql<TimeOfDay> : Standing<TypeId::kTimeOfDay, int64_t> {};
template <> struct Sql<Interval> : Standing<TypeId::kInterval, Int128> {};
template <> struct Sql<Decimal> : Standing<TypeId::kNumeric> {};
// clang-format on

// Any other type is made from a string: text, unless it has its own kId. Arguments such as patterns and zones
// are made once if they are constant.
template <class T>
struct Sql : Standing<TypeId::kText> {};
template <class T>
  requires requires { T::kId; }
struct Sql<T> : Standing<T::kId> {};

namespace define_detail {

template <class T>
concept HasSlot = !std::is_void_v<typename Sql<T>::Slot>;

template <class To, class From>
To convert(From value) {
  if constexpr (std::is_class_v<To> || std::is_class_v<From>) {
    return std::bit_cast<To>(value);
  } else {
    return static_cast<To>(value);
  }
}

// Reads an argument.
template <class T>
class Input {
 public:
  explicit Input(const Expr& arg) {
    if (arg.is_constant() && arg.value) {
      constant_ = repeat(arg);
      bytes_ = arg.value->size();
      value_.emplace(read(constant_, 0));
    }
  }
  void bind(const Operand& operand) { column_ = constant_.values.empty() ? &operand.column : nullptr; }

  const T& operator()(size_t row) {
    if (column_ != nullptr) load(row);
    note_work(kCallUnits + bytes_);
    return *value_;
  }

 private:
  static constexpr size_t kCallUnits = 64;

  void load(size_t row) {
    if (column_->type.layout() == Layout::kString) {
      const uint32_t code = column_->as<uint32_t>()[row];
      if (std::exchange(code_, code) == code) return;
      bytes_ = column_->strings[code].size();
    }
    value_.emplace(read(*column_, row));
  }

  static T read(const Column& column, size_t row) {
    if constexpr (std::is_same_v<T, Decimal>) {
      if (!is_fixed(column.type)) return Decimal::parse(column.string(row));
      return with_fixed_slot(
          column.type, [&]<class Slot>(Slot) { return Decimal{column.as<Slot>()[row], column.type.scale}; });
    } else {
      return T(column.string(row));
    }
  }

  Column constant_;
  const Column* column_ = nullptr;
  std::optional<T> value_;
  std::optional<uint32_t> code_;  // Of that value.
  size_t bytes_ = 0;
};

template <HasSlot T>
class Input<T> {
 public:
  explicit Input(const Expr&) {}
  void bind(const Operand& operand) {
    slots_ = operand.column.as<typename Sql<T>::Slot>().data();
    mask_ = operand.index(~size_t{0});
  }

  T operator()(size_t row) const { return convert<T>(slots_[row & mask_]); }

 private:
  const Sql<T>::Slot* slots_ = nullptr;
  size_t mask_ = 0;
};

// Collects results, in the order of their rows.
template <class T>
class Output {
 public:
  explicit Output(size_t rows) : strings_(rows) {}

  void set(size_t, const T& value) {
    if constexpr (requires { value.print(strings_.chars()); }) {
      value.print(strings_.chars());
      strings_.end_value();
    } else {
      strings_.add(std::string_view(value));
    }
  }
  void skip(size_t) { strings_.end_value(); }
  Column finish(Type type, Bytes nulls) const { return strings_.finish(type, std::move(nulls)); }

 private:
  StringsWriter strings_;
};

template <HasSlot T>
class Output<T> {
 public:
  explicit Output(size_t rows) : slots_(values_.extend<Slot>(rows)) {}

  void set(size_t row, T value) { slots_[row] = convert<Slot>(value); }
  void skip(size_t row) { slots_[row] = {}; }
  Column finish(Type type, Bytes nulls) const { return {type, values_.share(), std::move(nulls)}; }

 private:
  using Slot = Sql<T>::Slot;

  Buffer values_;
  Slot* slots_;
};

template <class T>
struct Unwrapped {
  using Type = T;
};
template <class T>
struct Unwrapped<std::optional<T>> {
  using Type = T;
};

template <class Signature>
struct RowFunction;

template <class Result, class... Args>
struct RowFunction<std::function<Result(Args...)>> {
  using Value = Unwrapped<Result>::Type;

  static Overload signature() {
    return {.parameters = {Sql<std::decay_t<Args>>::kId...},
            .result = Sql<Value>::kId,
            .zoned = (requires { std::decay_t<Args>::kFromSession; } || ...)};
  }

  template <class Function, size_t... kArg>
  static Kernel kernel(const Expr& call, Function function, std::index_sequence<kArg...>) {
    const std::tuple prepared{Input<std::decay_t<Args>>(call.args[kArg])...};
    return [prepared, function, type = call.type](Operands operands, size_t rows) {
      auto inputs = prepared;
      (std::get<kArg>(inputs).bind(operands[kArg]), ...);
      Bytes nulls;
      for (const Operand& operand : operands) nulls = either_null(nulls, operand.column.nulls);
      return map_rows(type, rows, nulls,
                      [&](size_t row) { return function(std::get<kArg>(inputs)(row)...); });
    };
  }

  template <class Function>
  static Kernel kernel(const Expr& call, Function function) {
    return kernel(call, function, std::index_sequence_for<Args...>());
  }

  template <class Compute>
  static Column map_rows(Type type, size_t rows, const Bytes& nulls, Compute compute) {
    Output<Value> out(rows);
    const char* const null = nulls.empty() ? nullptr : nulls.data();
    if constexpr (std::is_same_v<Result, Value>) {
      for (size_t row = 0; row < rows; ++row) {
        null != nullptr&& null[row] != 0 ? out.skip(row) : out.set(row, compute(row));
      }
      return out.finish(type, nulls);
    } else {
      Buffer missing;
      char* const is_missing = missing.extend(rows);
      for (size_t row = 0; row < rows; ++row) {
        const Result result = null != nullptr && null[row] != 0 ? Result() : compute(row);
        result ? out.set(row, *result) : out.skip(row);
        is_missing[row] = result ? 0 : 1;
      }
      return out.finish(type, missing.view().contains('\1') ? missing.share() : Bytes());
    }
  }
};

template <class Function>
using RowFunctionOf = RowFunction<decltype(std::function{std::declval<Function>()})>;

}  // namespace define_detail

// The kernel that applies `function` to each row. Only slots need to match the call's types.
template <class Function>
Kernel row_kernel(const Expr& call, Function function) {
  return define_detail::RowFunctionOf<Function>::kernel(call, function);
}

template <class Function>
Overload& define(Registry& registry, const std::string& name, Function function) {
  Overload overload = define_detail::RowFunctionOf<Function>::signature();
  overload.prepare = [function](const Expr& call) { return row_kernel(call, function); };
  return registry.add(name, std::move(overload));
}

// Defines a signature by what a call of it is replaced with.
inline void define_rewrite(Registry& registry, const std::string& name, std::vector<TypeId> parameters,
                           std::function<Expr(std::vector<Expr> args, const Context&)> replace) {
  registry.add(name,
               {.parameters = std::move(parameters), .refine = [replace](Expr call, const Context& context) {
                  return replace(std::move(call.args), context);
                }});
}

// Defines a signature that PostgreSQL has, so that a call of it is refused by name.
inline void define_refusal(Registry& registry, const std::string& name, std::vector<TypeId> parameters,
                           const std::string& what) {
  define_rewrite(registry, name, std::move(parameters),
                 [what](const std::vector<Expr>&, const Context&) -> Expr {
                   throw Error(sqlstate::kUnsupported, "{} is not supported", what);
                 });
}

// Applies `operation`, which cannot fail, to two operands of slot T with vector instructions.
template <class T, class Result, class Operation>
Column vector_binary(Type type, Operands operands, size_t rows, Operation operation) {
  const Operand& left = operands[0];
  const Operand& right = operands[1];
  const T* const a = left.column.as<T>().data();
  const T* const b = right.column.as<T>().data();
  Bytes values;
  if (left.constant && right.constant) {
    values = generate<Result>(rows, [=, x = *a, y = *b](size_t) { return operation(x, y); });
  } else if (left.constant) {
    values = generate<Result>(rows, [=, x = *a](size_t row) { return operation(x, b[row]); });
  } else if (right.constant) {
    values = generate<Result>(rows, [=, y = *b](size_t row) { return operation(a[row], y); });
  } else {
    values = generate<Result>(rows, [=](size_t row) { return operation(a[row], b[row]); });
  }
  return with_nulls({type, values}, either_null(left.column.nulls, right.column.nulls));
}

// Narrows an integer, or throws PostgreSQL's error.
template <class To, class From>
To checked_narrow(From value) {
  if (value < std::numeric_limits<To>::min() || value > std::numeric_limits<To>::max()) [[unlikely]]
    errors::out_of_range(Type{Sql<To>::kId}.name());
  return static_cast<To>(value);
}

}  // namespace millrace::expr
