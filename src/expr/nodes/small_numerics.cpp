// Arithmetic on unconstrained numerics, such as quotients, in 128 bits. Only the last step prints its result.
// A batch in which some value is too long, or makes a step fail, takes that step's ordinary way.
#include "expr/nodes/node.h"
#include "expr/unprinted.h"
#include "format/print.h"

namespace millrace::expr {
namespace {

using Small = SmallDecimal;

constexpr size_t kArgsMax = 4;
// Turns the first argument into the result. False if it cannot.
using Step = bool (*)(Small& first, std::span<const Small> others);

Int128 quotient_of(Int128 a, Int128 b) {
  return a == static_cast<int64_t>(a) && b == static_cast<int64_t>(b) && b > 0
             ? static_cast<int64_t>(a) / static_cast<int64_t>(b)
             : a / b;
}

template <bool kRounds>
bool to_places(Small& value, int64_t places) {
  if (places < 0 || places > kFixedDigitsMax) return false;
  if (places >= value.scale) return try_rescale(value, static_cast<int>(places));
  const Int128 unit = kPowersOfTen[value.scale - places];
  const Int128 half = kRounds ? unit / 2 : 0;
  value = {quotient_of(value.digits + (value.digits < 0 ? -half : half), unit), static_cast<int>(places)};
  return true;
}

bool multiply(Small& value, Small factor) {
  value.scale += factor.scale;
  return value.scale <= kFixedDigitsMax && try_multiply(value.digits, factor.digits);
}

bool align(Small& a, Small& b) {
  const int scale = std::max(a.scale, b.scale);
  return try_rescale(a, scale) && try_rescale(b, scale);
}

bool remainder(Small& value, std::span<const Small> others) {
  Small divisor = others[0];
  if (divisor.digits == 0 || !align(value, divisor)) return false;
  value.digits -= quotient_of(value.digits, divisor.digits) * divisor.digits;
  return true;
}

bool divide(Small& value, std::span<const Small> others) {
  const std::optional<Small> quotient = others[0].digits == 0 ? std::nullopt : try_divide(value, others[0]);
  if (quotient) value = *quotient;
  return quotient && fits_small(value.digits);
}

// Of small whole exponents. PostgreSQL gives those at least 16 places.
bool raise(Small& value, std::span<const Small> others) {
  if (others[0].scale != 0 || others[0].digits < 1 || others[0].digits > 8) return false;
  const Small base = value;
  for (int times = 1; times < others[0].digits; ++times) {
    if (!multiply(value, base)) return false;
  }
  return to_places<true>(value, std::max(base.scale, 16));
}

// For bounds that ascend.
bool width_bucket(Small& value, std::span<const Small> others) {
  const Small start{-others[0].digits, others[0].scale};
  Small width = others[1];
  const Int128 count = others[2].digits;
  if (count <= 0 || count == INT32_MAX || !try_add(value, start) || !try_add(width, start) ||
      width.digits <= 0 || !align(value, width))
    return false;
  const bool is_within = value.digits >= 0 && value.digits < width.digits;
  if (is_within && !try_multiply(value.digits, count)) return false;
  value = {is_within ? quotient_of(value.digits, width.digits) + 1 : value.digits < 0 ? 0 : count + 1};
  return true;
}

// Null unless the call would make, or read, numerics as text.
Step step_for(const Expr& call) {
  using Others = std::span<const Small>;
  if (call.is_call("cast")) {
    const Type from = call.args[0].type;
    const bool is_slow = is_float(from)     ? call.type.id == TypeId::kNumeric
                         : from == kNumeric ? is_fixed(call.type)
                                            : is_fixed(from) && call.type == kNumeric;
    return is_slow ? +[](Small&, Others) { return true; } : nullptr;
  }
  if (call.is_call("width_bucket") && call.args[0].type.id == TypeId::kNumeric) return width_bucket;
  if (call.type != kNumeric || call.args.size() != 2) return nullptr;
  if (call.is_call("+")) return [](Small& value, Others others) { return try_add(value, others[0]); };
  if (call.is_call("-"))
    return [](Small& value, Others others) { return try_add(value, {-others[0].digits, others[0].scale}); };
  if (call.is_call("*")) return [](Small& value, Others others) { return multiply(value, others[0]); };
  if (call.is_call("/")) return divide;
  if (call.is_call("%") || call.is_call("mod")) return remainder;
  if (call.is_call("power") || call.is_call("pow") || call.is_call("^")) return raise;
  if (call.is_call("round"))
    return [](Small& value, Others others) {
      return to_places<true>(value, static_cast<int64_t>(others[0].digits));
    };
  if (call.is_call("trunc"))
    return [](Small& value, Others others) {
      return to_places<false>(value, static_cast<int64_t>(others[0].digits));
    };
  return nullptr;
}

// As Decimal::from_double().
std::optional<Small> from_float(double value, int significant_digits) {
  const auto bits = std::bit_cast<uint64_t>(std::fabs(value));
  const int exponent = static_cast<int>(bits >> 52) - 1023;
  // The power of ten of its leading digit is this, or one more.
  int scale = significant_digits - 1 - (exponent * 1233 >> 12);
  if (value == 0) return Small();
  if (scale < 1 || scale > 22) {
    return std::isfinite(value) ? Small::parse(Decimal::from_double(value, significant_digits).to_string())
                                : std::nullopt;
  }
  const auto at_scale = [&] {
    const int shift = 52 - exponent;
    const UInt128 exact =
        UInt128{(bits & ((uint64_t{1} << 52) - 1)) | uint64_t{1} << 52} * kPowersOfTen[scale];
    // A tie goes to the even one.
    return static_cast<int64_t>((exact + (UInt128{1} << (shift - 1)) - 1 + (exact >> shift & 1)) >> shift);
  };
  int64_t digits = at_scale();
  if (digits >= kPowersOfTen[significant_digits]) {
    --scale;
    digits = at_scale();
  }
#pragma unroll
  for (const int zeros : {8, 4, 2, 1}) {
    const auto unit = static_cast<int64_t>(kPowersOfTen[zeros]);
    if (scale < zeros || digits % unit != 0) continue;
    digits /= unit;
    scale -= zeros;
  }
  return Small{value < 0 ? -digits : digits, scale};
}

// False if some value is too long.
bool read_values(const Column& column, std::vector<Small>& values) {
  values.resize(column.size());
  if (is_fixed(column.type)) {
    with_fixed_slot(column.type, [&]<class Slot>(Slot) {
      std::ranges::transform(column.as<Slot>(), values.begin(),
                             [scale = column.type.scale](Slot slot) { return Small{slot, scale}; });
    });
    return true;
  }
  const int digits = column.type == kReal ? 6 : 15;
  const bool is_text = column.type == kNumeric;
  for (size_t row = 0; row < values.size(); ++row) {
    if (column.is_null(row)) continue;
    const std::optional<Small> value =
        is_text ? read_either_form(column.string(row)) : from_float(column.as<double>()[row], digits);
    if (!value) return false;
    values[row] = *value;
  }
  return true;
}

Column printed(std::span<const Small> values, Bytes nulls) {
  StringsWriter out(values.size());
  for (const Small& value : values) {
    format::print_numeric(out.chars(), value.digits, value.scale);
    out.end_value();
  }
  return out.finish(kNumeric, std::move(nulls));
}

Column unprinted(std::span<const Small> values, Bytes nulls) {
  Buffer chars;
  Unprinted* held = chars.extend<Unprinted>(values.size());
  for (const Small& value : values)
    *held++ = {.scale = static_cast<uint8_t>(value.scale), .digits = value.digits};
  const Bytes offsets =
      generate<uint32_t>(values.size() + 1, [](size_t row) { return row * sizeof(Unprinted); });
  return with_nulls({kNumeric,
                     generate<uint32_t>(values.size(), [](size_t row) { return row; }),
                     {},
                     {offsets, chars.share()}},
                    std::move(nulls));
}

// Nothing if some value does not fit the type.
std::optional<Column> as_slots(std::span<Small> values, Type type, Bytes nulls) {
  const Int128 limit = type == kSmallint  ? INT16_MAX
                       : type == kInteger ? INT32_MAX
                       : type == kBigint  ? INT64_MAX
                                          : kPowersOfTen[type.precision] - 1;
  return with_fixed_slot(type, [&]<class Slot>(Slot) -> std::optional<Column> {
    Buffer out;
    Slot* slot = out.extend<Slot>(values.size());
    for (Small& value : values) {
      if (!to_places<true>(value, type.scale) || value.digits > limit || value.digits < -limit)
        return std::nullopt;
      *slot++ = static_cast<Slot>(value.digits);
    }
    return with_nulls({type, out.share()}, nulls);
  });
}

class SmallNumericNode final : public Node {
 public:
  SmallNumericNode(const Expr& call, bool prints)
      : Node(call),
        step_(step_for(call)),
        prints_(prints),
        ordinary_(Registry::instance().implementation(call).prepare(call)) {
    for (const Expr& arg : call.args) args_.push_back(compile_unprinted(arg));
  }

  static NodePtr compile_unprinted(const Expr& value) {
    if (value.type != kNumeric || step_for(value) == nullptr || columns_used(value).empty())
      return compile(value);
    return std::make_unique<SmallNumericNode>(value, false);
  }

  Column evaluate(const Batch& batch) const override {
    note_work(32 * batch.rows);
    Workspace workspace;
    std::vector<Operand> operands;
    operands.reserve(args_.size());
    for (const NodePtr& arg : args_) operands.push_back(arg->operand(batch));
    std::optional<Column> result = try_step(operands, batch.rows);
    if (!result) {
      for (Operand& operand : operands) print_if_unprinted(operand.column);
      result = ordinary_(operands, batch.rows);
    }
    workspace.keep(result->strings.chars.size());
    return std::move(*result);
  }

 private:
  static void print_if_unprinted(Column& column) {
    std::vector<Small> values;
    if (column.type == kNumeric && column.strings.chars.view().starts_with('\0') &&
        read_values(column, values))
      column = printed(values, column.nulls);
  }

  std::optional<Column> try_step(Operands operands, size_t rows) const {
    std::array<std::vector<Small>, kArgsMax> values;
    Bytes nulls;
    for (size_t i = 0; i < operands.size(); ++i) {
      if (!read_values(operands[i].column, values[i])) return std::nullopt;
      nulls = either_null(nulls, operands[i].column.nulls);
    }
    std::vector<Small>& results = values[0];
    results.resize(rows, Small(results[0]));
    std::array<Small, kArgsMax> others;
    for (size_t row = 0; row < rows && operands.size() > 1; ++row) {
      for (size_t i = 1; i < operands.size(); ++i) others[i - 1] = values[i][operands[i].index(row)];
      if (!nulls.empty() && nulls.data()[row] != 0) {
        results[row] = {};
      } else if (!step_(results[row], others)) {
        return std::nullopt;
      }
    }
    if (type() != kNumeric) return as_slots(results, type(), nulls);
    return prints_ ? printed(results, nulls) : unprinted(results, nulls);
  }

  Step step_;
  bool prints_;
  Kernel ordinary_;
  std::vector<NodePtr> args_;
};

}  // namespace

NodePtr compile_small_numeric(const Expr& call) {
  if (call.is_call(kUnprinted)) return SmallNumericNode::compile_unprinted(call.args[0]);
  return step_for(call) != nullptr ? std::make_unique<SmallNumericNode>(call, true) : nullptr;
}

}  // namespace millrace::expr
