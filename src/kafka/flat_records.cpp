#include "kafka/flat_records.h"

#include <cmath>

#include "column/append_cells.h"
#include "format/print.h"
#include "format/readers/cells.h"
#include "kafka/schemas/values.h"

namespace millrace::kafka {
namespace {

using Kind = Scalar::Kind;

// However its texts are escaped, a record of such a message is far below the limit on a record's size.
constexpr size_t kBodyBytesMax = 32 << 10;
// Up to this, no two decimals are the same double.
constexpr double kExactDigitsLimit = 1e15;

int64_t power_of_ten(int exponent) { return exponent == 0 ? 1 : 10 * power_of_ten(exponent - 1); }

bool is_plain_text(std::string_view text) {
  if (std::ranges::all_of(text, [](char c) { return static_cast<int8_t>(c) > 0; })) return true;
  try {
    format::check_utf8(text);
    return true;
  } catch (const Error&) {
    return false;
  }
}

Cell cell_of(int64_t value, Type type) {
  return {type.width() == sizeof(int32_t) ? static_cast<uint32_t>(value) : static_cast<uint64_t>(value)};
}

Cell cell_of(double value) { return {std::bit_cast<uint64_t>(value)}; }

// For the numbers that must be rounded, which is done in decimal digits.
bool convert_by_text(const Scalar& value, Type type, Cell& cell) try {
  thread_local Buffer text;
  text.truncate(0);
  if (value.kind == Kind::kInteger) format::print_integer(text, value.integer);
  if (value.kind == Kind::kFloat) format::print_real(text, static_cast<float>(value.number));
  if (value.kind == Kind::kDouble) format::print_double(text, value.number);
  if (value.kind == Kind::kDecimal) print_decimal(text, value.bytes, value.integer);
  if (type.id == TypeId::kNumeric) {
    const Int128 slot = format::parse_numeric(text.view(), type);
    cell = type.layout() == Layout::kInt128 ? Cell{slot} : cell_of(static_cast<int64_t>(slot), type);
  } else {
    cell = cell_of(type.id == TypeId::kReal ? format::parse_real(text.view())
                                            : format::parse_double(text.view()));
  }
  return true;
} catch (const Error&) {
  return false;
}

// Only the usual spelling, with an offset, since no option bears on that.
bool convert_time(std::string_view text, Cell& cell) try {
  constexpr size_t kSecondsEnd = 19;
  const std::optional<int64_t> micros = format::parse_iso_timestamp(text, absl::UTCTimeZone());
  if (!micros) return false;
  cell = {static_cast<uint64_t>(*micros)};
  if (text.back() == 'Z') return true;
  if (text[10] != 'T' || text.find_first_of("+-", kSecondsEnd) == std::string_view::npos) return false;
  format::refuse_span_of_time(text, {});
  return true;
} catch (const Error&) {
  return false;
}

}  // namespace

FlatRecords::Target FlatRecords::target_of(const format::ReadOptions& options, uint32_t column) {
  const auto& [name, type, not_null] = options.schema[column];
  const ColumnRule& rule = rule_of(options.rules, column);
  Target target{type, !not_null, rule.length_max.value_or(UINT32_MAX), 1, INT64_MAX};
  if (type.id == TypeId::kSmallint) target.limit = INT16_MAX;
  if (type.id == TypeId::kInteger) target.limit = INT32_MAX;
  if (type.id == TypeId::kNumeric && type.layout() == Layout::kInt64) {
    target.unit = power_of_ten(type.scale);
    target.limit = power_of_ten(type.precision) - 1;
  }
  if (!rule.default_value && !not_null) target.absent = {.null = true};
  // The reader of JSON prints a default and parses it again, under the load's options.
  const bool is_kept = type.id <= TypeId::kText && !(type.id == TypeId::kNumeric && type.precision == 0);
  if (rule.default_value && is_kept && !rule.default_value->is_null(0))
    target.absent = Cell::of(*rule.default_value, 0);
  return target;
}

FlatRecords::FlatRecords(const MessageSchema& schema, const format::ReadOptions& options)
    : schema_(schema), values_(schema.flat_fields().size()), record_(options.schema.size()) {
  const format::Conventions& said = options.conventions;
  const format::FieldNames names(options.schema, said);
  is_usable_ = !values_.empty() && said.null_words.empty() && !said.decimal_comma && !said.delimiter &&
               said.header.empty() && said.skip_lines == 0 &&
               said.repeated_hour != format::HourPass::kInOrder;
  std::vector<bool> is_filled(options.schema.size());
  for (const std::string& field : schema.flat_fields()) {
    const format::FieldUse& use = uses_.emplace_back(names.use_of(field));
    is_usable_ &= !use.part && !(use.column && is_filled[*use.column]);
    if (use.column) is_filled[*use.column] = true;
  }
  for (uint32_t column = 0; column < options.schema.size(); ++column) {
    const Target& target = targets_.emplace_back(target_of(options, column));
    is_usable_ &= is_filled[column] || target.absent.has_value();
    record_[column] = target.absent.value_or(Cell());
  }
}

bool FlatRecords::convert_number(const Scalar& value, const Target& target, Cell& cell) {
  const Type type = target.type;
  const bool is_float = value.kind == Kind::kFloat || value.kind == Kind::kDouble;
  if (is_float && !std::isfinite(value.number)) return false;
  if (type.id == (value.kind == Kind::kFloat ? TypeId::kReal : TypeId::kDouble) && is_float)
    return cell = cell_of(value.number), true;

  const bool is_short_numeric = type.id == TypeId::kNumeric && type.layout() == Layout::kInt64;
  if (value.kind == Kind::kInteger &&
      (is_short_numeric || (type.id >= TypeId::kSmallint && type.id <= TypeId::kBigint))) {
    int64_t slot = 0;
    if (__builtin_mul_overflow(value.integer, target.unit, &slot)) return false;
    cell = cell_of(slot, type);
    return slot >= -target.limit && slot <= target.limit;
  }
  if (value.kind == Kind::kDouble && is_short_numeric) {
    const auto unit = static_cast<double>(target.unit);
    if (const double scaled = std::rint(value.number * unit);
        std::abs(scaled) < kExactDigitsLimit && scaled / unit == value.number) {
      cell = cell_of(static_cast<int64_t>(scaled), type);
      return std::abs(static_cast<int64_t>(scaled)) <= target.limit;
    }
  }
  return type.id >= TypeId::kNumeric && type.id <= TypeId::kDouble && type.layout() != Layout::kString &&
         convert_by_text(value, type, cell);
}

bool FlatRecords::convert(const Scalar& value, const Target& target, Cell& cell) {
  const auto take_if = [&](TypeId type) {
    cell = cell_of(value.integer, target.type);
    return target.type.id == type;
  };
  switch (value.kind) {
    case Kind::kAbsent:
      cell = target.absent.value_or(Cell());
      return target.absent.has_value();
    case Kind::kNull:
      cell = {.null = true};
      return target.may_be_null;
    case Kind::kBoolean:
      return take_if(TypeId::kBoolean);
    case Kind::kInstant:
      return take_if(TypeId::kTimestamp);
    case Kind::kDate:
      return take_if(TypeId::kDate);
    case Kind::kText:
      if (target.type.id == TypeId::kTimestamp) return convert_time(value.bytes, cell);
      cell = {.text = value.bytes};
      return target.type.id == TypeId::kText && value.bytes.size() <= target.text_bytes_max &&
             is_plain_text(value.bytes);
    default:
      return convert_number(value, target, cell);
  }
}

bool FlatRecords::read(std::string_view body) {
  if (!is_usable_ || body.size() > kBodyBytesMax || !schema_.read_flat(body, values_)) return false;
  for (size_t field = 0; field < values_.size(); ++field) {
    const Scalar& value = values_[field];
    if (const std::optional<size_t> column = uses_[field].column) {
      if (!convert(value, targets_[*column], record_[*column])) return false;
    } else if (value.kind > Kind::kNull) {
      // Even a value that is ignored must be one that JSON can hold.
      if (!uses_[field].ignored || value.kind == Kind::kDecimal || !is_plain_text(value.bytes)) return false;
    }
  }
  return true;
}

void FlatRecords::append(BatchBuilder& records) const { append_cells(record_, record_.size(), records); }

}  // namespace millrace::kafka
