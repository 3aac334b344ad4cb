#include "expr/decimal.h"

#include <charconv>

#include "expr/errors.h"
#include "format/parse.h"
#include "format/print.h"

namespace millrace::expr {
namespace {

constexpr int kWholeDigitsMax = 131072;
constexpr int kQuotientDigitsMin = 16;
constexpr int kQuotientScaleMax = 1000;
constexpr double kDigitsPerBit = 0.30103;

bool is_small(const BigInt& value) {
  const auto& limbs = value.backend();
  return limbs.size() == 1 || (limbs.size() == 2 && limbs.limbs()[1] >> 62 == 0);
}

int count_digits(UInt128 value) {
  const auto high = static_cast<uint64_t>(value >> 64);
  const int bits = high != 0 ? 64 + std::bit_width(high) : std::bit_width(static_cast<uint64_t>(value));
  const int guess = bits * 1233 >> 12;
  return guess + (value >= static_cast<UInt128>(kPowersOfTen[guess]) ? 1 : 0);
}

UInt128 quotient_of(UInt128 a, UInt128 b) {
  return (a | b) >> 64 == 0 ? static_cast<uint64_t>(a) / static_cast<uint64_t>(b) : a / b;
}

// PostgreSQL stores numerics in base 10,000, and chooses a quotient's scale from the leading such digits.
struct LeadingGroup {
  int weight = 0;
  int value = 0;
};

LeadingGroup leading_group(UInt128 digits, int scale) {
  if (digits == 0) return {};
  const int weight = (count_digits(digits) - 1 - scale) >> 2;
  const int shift = weight * 4 + scale;
  if (shift <= 0) return {weight, static_cast<int>(digits * kPowersOfTen[-shift])};
  return {weight, static_cast<int>(quotient_of(digits, kPowersOfTen[shift]))};
}

LeadingGroup leading_group(const Decimal& value) {
  const int excess = std::max(value.exponent() + value.scale - 30, 0);
  return leading_group(static_cast<UInt128>(abs(value.digits) / power_of_ten(excess)), value.scale - excess);
}

int quotient_scale(LeadingGroup a, LeadingGroup b, int scale_min) {
  const int weight = a.weight - b.weight - (a.value <= b.value ? 1 : 0);
  return std::min(std::max(kQuotientDigitsMin - 4 * weight, scale_min), kQuotientScaleMax);
}

BigInt at_scale(const Decimal& value, int scale) {
  return scale == value.scale ? value.digits : value.digits * power_of_ten(scale - value.scale);
}

Decimal checked(Decimal value) {
  if (!is_small(value.digits) && msb(abs(value.digits)) * kDigitsPerBit - value.scale > kWholeDigitsMax) {
    throw Error(sqlstate::kOutOfRange, "value overflows numeric format");
  }
  return value;
}

template <class Divide>
Decimal with_places(const Decimal& value, int places, Divide divide) {
  if (places >= value.scale) return {at_scale(value, places), places};
  const BigInt kept = divide(value.digits, power_of_ten(value.scale - places));
  return places >= 0 ? Decimal{kept, places} : checked({kept * power_of_ten(-places), 0});
}

}  // namespace

BigInt power_of_ten(int exponent) {
  return exponent <= kFixedDigitsMax ? BigInt(kPowersOfTen[exponent]) : pow(BigInt(10), exponent);
}

BigInt divide_rounding(const BigInt& dividend, const BigInt& divisor) {
  if (is_small(dividend) && is_small(divisor) && divisor.sign() > 0) {
    const auto by = static_cast<UInt128>(divisor);
    return BigInt(quotient_of(static_cast<UInt128>(abs(dividend)) + by / 2, by)) * dividend.sign();
  }
  BigInt quotient;
  BigInt rest;
  divide_qr(dividend, divisor, quotient, rest);
  if (abs(rest) * 2 >= abs(divisor)) quotient += dividend.sign() * divisor.sign();
  return quotient;
}

std::optional<SmallDecimal> SmallDecimal::parse(std::string_view text) {
  if (text.size() > kFixedDigitsMax) return std::nullopt;
  SmallDecimal value;
  const bool negative = text.starts_with('-');
  for (size_t i = negative ? 1 : 0; i < text.size(); ++i) {
    if (text[i] == '.') {
      value.scale = static_cast<int>(text.size() - i - 1);
    } else {
      value.digits = value.digits * 10 + (text[i] - '0');
    }
  }
  if (negative) value.digits = -value.digits;
  return value;
}

Decimal Decimal::parse(std::string_view text) {
  if (const auto small = SmallDecimal::parse(text)) return {small->digits, small->scale};
  const size_t point = text.find('.');
  Decimal value{0, point == std::string_view::npos ? 0 : static_cast<int>(text.size() - point - 1)};
  std::string plain(text);
  std::erase_if(plain, [](char c) { return c == '-' || c == '.'; });
  for (size_t at = 0; at < plain.size(); at += 18) {
    const std::string_view chunk = std::string_view(plain).substr(at, 18);
    value.digits *= static_cast<uint64_t>(kPowersOfTen[chunk.size()]);
    value.digits += SmallDecimal::parse(chunk)->digits;
  }
  return text.starts_with('-') ? -value : value;
}

Decimal Decimal::from_double(double value, int significant_digits) {
  if (!std::isfinite(value)) throw Error(sqlstate::kUnsupported, "numeric cannot hold NaN or infinity");
  char text[32];
  const std::string_view printed(
      text, std::to_chars(text, std::end(text), value, std::chars_format::general, significant_digits).ptr);
  return printed.contains('e') ? parse(format::normalize_numeric(printed)) : parse(printed);
}

void Decimal::print(Buffer& out) const {
  if (scale <= kFixedDigitsMax && is_small(digits)) {
    return format::print_numeric(out, static_cast<Int128>(digits), scale);
  }
  std::string text = abs(digits).str();
  if (std::cmp_less_equal(text.size(), scale)) text.insert(0, scale + 1 - text.size(), '0');
  if (scale > 0) text.insert(text.size() - scale, ".");
  if (sign() < 0) out.put('-');
  out.append(text);
}

std::string Decimal::to_string() const {
  Buffer out;
  print(out);
  return std::string(out.view());
}

int Decimal::exponent() const {
  if (sign() == 0) return 0;
  const BigInt size = abs(digits);
  if (is_small(size)) return count_digits(static_cast<UInt128>(size)) - 1 - scale;
  int power = static_cast<int>(msb(size) * kDigitsPerBit) - 1;
  while (power_of_ten(power + 1) <= size) ++power;
  return power - scale;
}

Int128 Decimal::to_slot(Type type) const {
  const BigInt slot = rounded(type.scale).digits;
  if (is_integer(type)) {
    const int64_t greatest = type == kSmallint ? INT16_MAX : type == kInteger ? INT32_MAX : INT64_MAX;
    if (slot > greatest || slot < -greatest - 1) errors::out_of_range(type.name());
  } else if (abs(slot) >= kPowersOfTen[type.precision]) {
    throw Error(sqlstate::kOutOfRange, "numeric field overflow");
  }
  return static_cast<Int128>(slot);
}

Decimal Decimal::rounded(int places) const { return with_places(*this, places, divide_rounding); }

Decimal Decimal::truncated(int places) const { return with_places(*this, places, std::divides<BigInt>()); }

Decimal Decimal::trimmed() const { return parse(trim_printed(to_string())); }

Decimal operator+(const Decimal& a, const Decimal& b) {
  const int scale = std::max(a.scale, b.scale);
  return checked({at_scale(a, scale) + at_scale(b, scale), scale});
}

Decimal operator*(const Decimal& a, const Decimal& b) {
  const Decimal product{a.digits * b.digits, a.scale + b.scale};
  return checked(product.rounded(std::min(product.scale, Decimal::kScaleMax)));
}

Decimal operator/(const Decimal& a, const Decimal& b) {
  if (b.sign() == 0) errors::division_by_zero();
  const int scale = quotient_scale(leading_group(a), leading_group(b), std::max(a.scale, b.scale));
  const int shift = scale + b.scale - a.scale;
  return checked({divide_rounding(a.digits * power_of_ten(std::max(shift, 0)),
                                  b.digits * power_of_ten(std::max(-shift, 0))),
                  scale});
}

std::optional<SmallDecimal> try_divide(SmallDecimal a, SmallDecimal b) {
  if (b.digits == 0) errors::division_by_zero();
  const UInt128 dividend = a.digits < 0 ? -a.digits : a.digits;
  const UInt128 divisor = b.digits < 0 ? -b.digits : b.digits;
  const int scale = quotient_scale(leading_group(dividend, a.scale), leading_group(divisor, b.scale),
                                   std::max(a.scale, b.scale));
  const int shift = scale + b.scale - a.scale;
  if (scale > kFixedDigitsMax || count_digits(dividend) + shift > kFixedDigitsMax) return std::nullopt;
  const auto quotient =
      static_cast<Int128>(quotient_of(dividend * kPowersOfTen[shift] + divisor / 2, divisor));
  return SmallDecimal{(a.digits < 0) != (b.digits < 0) ? -quotient : quotient, scale};
}

Decimal divide_whole(const Decimal& a, const Decimal& b) {
  if (b.sign() == 0) errors::division_by_zero();
  const int scale = std::max(a.scale, b.scale);
  return checked({at_scale(a, scale) / at_scale(b, scale), 0});
}

Decimal operator%(const Decimal& a, const Decimal& b) { return a - divide_whole(a, b) * b; }

int compare(const Decimal& a, const Decimal& b) {
  const int scale = std::max(a.scale, b.scale);
  return at_scale(a, scale).compare(at_scale(b, scale));
}

std::string_view trim_printed(std::string_view text) {
  if (!text.contains('.')) return text;
  text = text.substr(0, text.find_last_not_of('0') + 1);
  return text.ends_with('.') ? text.substr(0, text.size() - 1) : text;
}

int compare_printed(std::string_view a, std::string_view b) {
  const bool negative = a.starts_with('-');
  if (negative != b.starts_with('-')) return negative ? -1 : 1;
  const auto whole = [](std::string_view text) { return std::min(text.find('.'), text.size()); };
  const auto order = whole(a) != whole(b) ? whole(a) <=> whole(b) : trim_printed(a) <=> trim_printed(b);
  return order == 0 ? 0 : (order < 0) == negative ? 1 : -1;
}

}  // namespace millrace::expr
