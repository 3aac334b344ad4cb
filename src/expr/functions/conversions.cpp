// The kernels of casts. One to or from timestamptz has the session's zone as a second argument, and one
// from text to a time has the zone and the session's date order.
#include "column/kernels.h"
#include "expr/functions/calendar.h"
#include "expr/functions/define.h"
#include "expr/json.h"
#include "expr/resolve.h"
#include "expr/scratch.h"
#include "format/jsonb_size.h"
#include "format/parse.h"
#include "format/readers/cells.h"
#include "format/readers/local_times.h"
#include "format/writer.h"

namespace millrace::expr {
namespace {

format::Options options_of(const Expr& call) {
  format::Options options;
  if (call.args.size() > 1) options.zone = format::find_zone(*call.args[1].value);
  if (call.args.size() > 2 && !call.args[2].value->empty())
    options.date_order = format::parse_date_order(*call.args[2].value);
  return options;
}

// The values as strings of the given type.
Column printed(const Column& column, Type type, const format::Options& options = {}) {
  const format::ValueWriter writer(column.type, format::Style::kText, options);
  StringsWriter out(column.size());
  for (size_t row = 0; row < column.size(); ++row) {
    writer.write(out.chars(), column, row);
    out.end_value();
  }
  return out.finish(type, column.nulls);
}

// `text_of(string)` gives what to parse.
template <class TextOf = std::identity>
Kernel parsing(const Expr& call, TextOf text_of = {}) {
  return [type = call.type, text_of, parser = format::ValueParser(call.type, options_of(call))](
             Operands operands, size_t rows) {
    const Column& column = operands[0].column;
    ColumnBuilder out(type);
    out.reserve(rows);
    const bool makes_strings = type.layout() == Layout::kString;
    for (size_t row = 0, counted_bytes = 0; row < rows; ++row) {
      note_work(column.string(row).size());
      if (type == kJsonb) reserve_scratch(format::bytes_to_normalize_jsonb(column.string(row)));
      column.is_null(row) ? out.add_null() : parser.append(text_of(column.string(row)), out);
      if (!makes_strings) continue;
      const size_t bytes = out.borrow().strings.chars.size();
      Workspace::take(bytes - std::exchange(counted_bytes, bytes));
    }
    return out.view();
  };
}

template <class From, class To, class Convert>
Kernel each_slot(Type type, Convert convert) {
  return [=](Operands operands, size_t rows) {
    const Column& column = operands[0].column;
    const auto converted = [convert, slots = column.as<From>().data()](size_t row) {
      return convert(slots[row]);
    };
    return Column{type, generate<To>(rows, converted), column.nulls};
  };
}

Kernel relabelling(Type type) {
  return [type](Operands operands, size_t) {
    Column column = operands[0].column;
    column.type = type;
    return column;
  };
}

// Through Decimal, which takes any integer or numeric.
template <class Slot>
Kernel rounding_to(const Expr& call) {
  return row_kernel(
      call, [type = call.type](const Decimal& value) { return static_cast<Slot>(value.to_slot(type)); });
}

template <class From, class To>
Kernel fixed_to_fixed(const Expr& call) {
  const Type from = call.args[0].type;
  const Type to = call.type;
  if (widens(from, to)) {
    if (std::is_same_v<From, To> && from.scale == to.scale) return relabelling(to);
    const auto factor = static_cast<To>(kPowersOfTen[to.scale - from.scale]);
    return each_slot<From, To>(to, [factor](From value) { return static_cast<To>(value) * factor; });
  }
  if (to.scale > from.scale) return rounding_to<To>(call);
  const auto divisor = static_cast<From>(kPowersOfTen[from.scale - to.scale]);
  const Int128 surely_fits =
      to == kSmallint ? INT16_MAX : kPowersOfTen[is_integer(to) ? whole_digits(to) - 1 : to.precision];
  return row_kernel(call, [=](From value) {
    const From half = divisor / 2;
    const From rounded = (value < 0 ? value - half : value + half) / divisor;
    if (rounded < surely_fits && rounded > -surely_fits) return static_cast<To>(rounded);
    return static_cast<To>(Decimal{value, from.scale}.to_slot(to));
  });
}

template <class From>
Kernel fixed_to_float(const Expr& call) {
  const Type from = call.args[0].type;
  if (from.scale == 0 && call.type == kReal)
    return each_slot<From, double>(kReal, [](From value) { return static_cast<float>(value); });
  // A quotient of two exact doubles is correctly rounded.
  const auto divisor = static_cast<double>(kPowersOfTen[from.scale]);
  if (call.type == kDouble && (from.scale == 0 || widens(from, kDouble))) {
    return each_slot<From, double>(kDouble,
                                   [divisor](From value) { return static_cast<double>(value) / divisor; });
  }
  return row_kernel(call, [divisor, scale = from.scale, to_real = call.type == kReal](From value) {
    constexpr Int128 kExactMax = Int128{1} << 53;
    if (!to_real && scale <= 22 && value < kExactMax && value > -kExactMax)
      return static_cast<int64_t>(value) / divisor;
    const std::string text = Decimal{value, scale}.to_string();
    return to_real ? double{format::parse_real(text)} : format::parse_double(text);
  });
}

template <class To>
Kernel float_to_integer(const Expr& call) {
  return [type = call.type](Operands operands, size_t rows) {
    using Slot = Sql<To>::Slot;
    const Column& column = operands[0].column;
    const auto values = column.as<double>();
    const bool all_fit = vectorized([values] {
      constexpr auto kLeast = static_cast<double>(std::numeric_limits<To>::min());
      int64_t misfits = 0;
      for (const double value : values)
        misfits |= !(__builtin_rint(value) >= kLeast && __builtin_rint(value) < -kLeast);
      return misfits == 0;
    });
    if (!all_fit) errors::out_of_range(type.name());
    const auto whole = [from = values.data()](size_t row) {
      return static_cast<Slot>(__builtin_rint(from[row]));
    };
    if (operands[0].constant) return repeat(constant(type, whole(0)), rows);
    return Column{type, generate<Slot>(rows, whole), column.nulls};
  };
}

Kernel from_float(const Expr& call) {
  const Type to = call.type;
  if (to == kDouble) return relabelling(to);
  if (to == kSmallint) return float_to_integer<int16_t>(call);
  if (to == kInteger) return float_to_integer<int32_t>(call);
  if (to == kBigint) return float_to_integer<int64_t>(call);
  if (to == kReal) {
    return row_kernel(call, [](double value) {
      const auto narrowed = static_cast<float>(value);
      if (std::isinf(narrowed) && !std::isinf(value)) errors::float_overflow();
      if (narrowed == 0 && value != 0) errors::float_underflow();
      return narrowed;
    });
  }
  const int digits = call.args[0].type == kReal ? 6 : 15;
  if (to == kNumeric)
    return row_kernel(call, [digits](double value) { return Decimal::from_double(value, digits); });
  return with_fixed_slot(to, [&]<class To>(To) {
    return row_kernel(call, [=](double value) {
      if (std::isinf(value)) errors::out_of_range(to.name());
      return static_cast<To>(Decimal::from_double(value, digits).to_slot(to));
    });
  });
}

Kernel between_numbers(const Expr& call) {
  const Type from = call.args[0].type;
  const Type to = call.type;
  if (is_float(from)) return from_float(call);
  if (to == kNumeric) return [](Operands operands, size_t) { return printed(operands[0].column, kNumeric); };
  if (from == kNumeric) {
    return is_float(to) ? parsing(call)
                        : with_fixed_slot(to, [&]<class To>(To) { return rounding_to<To>(call); });
  }
  return with_fixed_slot(from, [&]<class From>(From) {
    if (is_float(to)) return fixed_to_float<From>(call);
    return with_fixed_slot(to, [&]<class To>(To) { return fixed_to_fixed<From, To>(call); });
  });
}

Kernel between_times(const Expr& call) {
  const Type to = call.type;
  if (call.args[0].type == kTimestamp) {
    if (to == kDate)
      return row_kernel(call, [](Timestamp time, const Zone& zone) { return date_of(zone.local(time)); });
    return row_kernel(call, [](Timestamp time, const Zone& zone) { return zone.local(time); });
  }
  if (call.args[0].type == kDate) {
    if (to == kLocalTimestamp) return row_kernel(call, midnight);
    return row_kernel(call, [](Date date, const Zone& zone) { return zone.instant(midnight(date)); });
  }
  if (to == kDate) return row_kernel(call, [](LocalTimestamp time) { return date_of(time); });
  return row_kernel(call, [](LocalTimestamp time, const Zone& zone) { return zone.instant(time); });
}

Kernel to_time_of_day(const Expr& call) {
  const Type from = call.args[0].type;
  if (from == kInterval)
    return row_kernel(call, [](Interval span) { return floor_modulo(span.micros, kMicrosPerDay); });
  if (from == kLocalTimestamp) return row_kernel(call, time_of_day);
  return row_kernel(call, [](Timestamp time, const Zone& zone) { return time_of_day(zone.local(time)); });
}

Kernel from_jsonb(const Expr& call) {
  const std::string_view wanted = call.type == kBoolean ? "boolean" : "number";
  const auto scalar = [wanted, type = call.type](std::string_view value) {
    const std::string_view kind = json::type_of(value);
    if (kind != wanted) {
      throw Error(sqlstate::kInvalidParameter, "cannot cast jsonb {} to type {}",
                  kind == "number" ? "numeric" : kind, Type{type.id}.name());
    }
    return value;
  };
  if (!is_integer(call.type)) return parsing(call, scalar);
  return with_fixed_slot(call.type, [&]<class To>(To) {
    return row_kernel(call, [scalar, type = call.type](std::string_view value) {
      return static_cast<To>(Decimal::parse(scalar(value)).to_slot(type));
    });
  });
}

// Every session has a date order. Text that has none comes from outside, and is judged as a load's would be.
void refuse_unclear_text(std::string_view text, const format::Options& options) {
  if (options.date_order == format::DateOrder::kNone) {
    format::parse_loaded_timestamp(text, options);
    format::refuse_span_of_time(text, options);
  }
  format::refuse_unclear_time(text, options);
}

// For text from outside, which is read as a load's would be.
Column kept_in_their_seconds(const Column& texts) {
  ColumnBuilder kept(kText);
  for (size_t row = 0; row < texts.size(); ++row) {
    const auto cut =
        texts.is_null(row) ? std::nullopt : format::kept_in_its_second(texts.string(row), kTimestamp, {});
    if (!cut) continue;
    kept.append(texts, kept.size(), row);
    kept.add_string(*cut);
  }
  if (kept.size() == 0) return texts;
  kept.append(texts, kept.size(), texts.size());
  return kept.view();
}

// Gives its text or local timestamp, or throws.
Kernel clear_time(const Expr& call) {
  return [options = options_of(call)](Operands operands, size_t rows) {
    const Column& given = operands[0].column;
    const bool is_loaded = given.type == kText && options.date_order == format::DateOrder::kNone;
    Column times = is_loaded ? kept_in_their_seconds(given) : given;
    for (size_t row = 0; row < rows; ++row) {
      if (times.is_null(row)) continue;
      times.type == kText
          ? refuse_unclear_text(times.string(row), options)
          : format::refuse_unclear_time(absl::FromUnixMicros(times.as<int64_t>()[row]), options.zone);
    }
    return times;
  };
}

Kernel prepare_cast(const Expr& call) {
  const Type from = call.args[0].type;
  const Type to = call.type;
  if (from == kText) return parsing(call);
  if (from == kBoolean && to == kText)
    return row_kernel(call, [](bool value) { return std::string_view(value ? "true" : "false"); });
  if (to == kText) {
    if (from.layout() == Layout::kString && from != kBytes) return relabelling(to);
    return [options = options_of(call)](Operands operands, size_t) {
      return printed(operands[0].column, kText, options);
    };
  }
  if (from == kJsonb) return from_jsonb(call);
  if (from == kTimeOfDay) return row_kernel(call, [](TimeOfDay time) { return Interval{time.micros}; });
  if (to == kTimeOfDay) return to_time_of_day(call);
  if (from == kBoolean) return each_slot<uint8_t, int32_t>(to, [](uint8_t value) { return value; });
  if (to == kBoolean) return each_slot<int32_t, uint8_t>(to, [](int32_t value) { return value != 0; });
  return is_time(from) ? between_times(call) : between_numbers(call);
}

Kernel agreed_reading(const Expr& call) {
  return [first = relabelling(call.type)](Operands operands, size_t rows) {
    if (rows > 0 && !equal_values(operands[0].column, 0, operands[1].column, 0)) throw zones_disagree();
    return first(operands, rows);
  };
}

// For the key of a dimension, which no value beyond its type can equal.
template <class T>
void define_narrowing(Registry& registry, const std::string& name) {
  const auto narrow = [](int64_t value) {
    return std::in_range<T>(value) ? std::optional<T>(value) : std::nullopt;
  };
  define(registry, name, narrow).can_fail = [](const Expr&) { return false; };
}

}  // namespace

void add_conversions(Registry& registry) {
  // For ::regclass of a name that is not listed. Drivers name tables of PostgreSQL's that are not kept here.
  define(registry, "missing object",
         [](std::string_view code, std::string_view kind, std::string_view name) -> std::optional<int64_t> {
           if (name.starts_with("pg_")) return std::nullopt;
           throw Error(code, "{} \"{}\" does not exist", kind, name);
         });
  define_narrowing<int16_t>(registry, "if smallint");
  define_narrowing<int32_t>(registry, "if integer");
  registry.add_generic("fail with", [](const Expr& call) -> Kernel {
    return [code = *call.args[0].value, message = *call.args[1].value](Operands, size_t) -> Column {
      throw Error(code, "{}", message);
    };
  });
  registry.add_generic("clear time", clear_time);
  // These are left only in constants that are evaluated while they are bound, such as the arguments of
  // TUMBLE.
  for (const std::string_view name : {kLocalTime, kUseOfZone})
    registry.add_generic(std::string(name), agreed_reading);
  define(registry, std::string(kZoneCheck), [](Timestamp in_utc, Timestamp elsewhere) {
    if (in_utc == elsewhere) return in_utc;
    const format::MissingZone missing(
        absl::FormatTime("%Y-%m-%d %H:%M:%E*S", absl::FromUnixMicros(micros(in_utc)), absl::UTCTimeZone()));
    throw format::MissingZone(Error(missing.code(),
                                    "{}. A plain view takes no zone from these: use AT TIME ZONE in it",
                                    missing.message()));
  });
  registry.add_generic("cast", prepare_cast).can_fail = [](const Expr& call) {
    const Type from = call.args[0].type;
    if (from == kTimeOfDay || call.type == kTimeOfDay) return from == kText;
    return !widens(from, call.type) && call.type != kText && !(is_fixed(from) && is_float(call.type));
  };
}

}  // namespace millrace::expr
