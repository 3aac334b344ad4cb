#include "kafka/schemas/values.h"

#include <cmath>

#include "format/bytea.h"
#include "format/parse.h"
#include "format/print.h"

namespace millrace::kafka {
namespace {

constexpr int64_t kMicrosPerSecond = 1'000'000;
constexpr int64_t kMicrosPerDay = 86'400 * kMicrosPerSecond;
// The years 1 to 9999.
constexpr int64_t kFirstDay = -719'162;
constexpr int64_t kEndDay = 2'932'897;

[[noreturn]] void throw_out_of_range(std::string_view what) {
  throw Error(sqlstate::kOutOfRange, "{} is out of range", what);
}

// JSON has no number for NaN and the infinities.
void print_quoted_if(bool is_quoted, Buffer& out, const auto& print) {
  if (is_quoted) out.put('"');
  print();
  if (is_quoted) out.put('"');
}

}  // namespace

void throw_malformed(std::string_view what) {
  throw Error(kMalformed, "the message does not fit its schema: {}", what);
}

void throw_past_limit(size_t depth) {
  if (depth > kNestingMax)
    throw Error(sqlstate::kLimitExceeded, "the message is nested over {} levels deep", kNestingMax);
  throw Error(sqlstate::kLimitExceeded, "as JSON, the message has over {} MiB", kMessageJsonBytesMax >> 20);
}

void print_text(Buffer& out, std::string_view text) {
  format::check_utf8(text);
  format::print_json_string(out, text);
}

void print_bytes(Buffer& out, std::string_view bytes) {
  format::print_json_string(out, format::print_bytea(bytes));
}

void print_float(Buffer& out, float value) {
  print_quoted_if(!std::isfinite(value), out, [&] { format::print_real(out, value); });
}

void print_float(Buffer& out, double value) {
  print_quoted_if(!std::isfinite(value), out, [&] { format::print_double(out, value); });
}

void print_decimal(Buffer& out, std::string_view unscaled, int64_t scale) {
  constexpr int64_t kScaleMax = 38;
  if (scale < 0 || scale > kScaleMax) throw_out_of_range("a decimal's scale");
  Int128 value = !unscaled.empty() && static_cast<int8_t>(unscaled[0]) < 0 ? -1 : 0;
  for (const char byte : unscaled) {
    if (__builtin_mul_overflow(value, 256, &value)) throw_out_of_range("a decimal of over 38 digits");
    value += static_cast<uint8_t>(byte);
  }
  if (Int128 negated = 0; __builtin_sub_overflow(0, value, &negated))
    throw_out_of_range("a decimal of over 38 digits");
  format::print_numeric(out, value, static_cast<int>(scale));
}

bool is_in_range_of_dates(int64_t since_epoch) { return since_epoch >= kFirstDay && since_epoch < kEndDay; }

void print_days(Buffer& out, int64_t since_epoch) {
  if (!is_in_range_of_dates(since_epoch)) throw_out_of_range("a date");
  print_quoted_if(true, out, [&] { format::print_date(out, static_cast<int32_t>(since_epoch)); });
}

std::optional<int64_t> micros_of(TimeKind kind, int64_t count, int64_t per_second) {
  int64_t micros = 0;
  if (per_second > kMicrosPerSecond) {
    const int64_t per_micro = per_second / kMicrosPerSecond;
    micros = count / per_micro - (count % per_micro < 0 ? 1 : 0);
  } else if (__builtin_mul_overflow(count, kMicrosPerSecond / per_second, &micros)) {
    return std::nullopt;
  }
  const bool is_of_day = kind == TimeKind::kOfDay;
  if (micros < (is_of_day ? 0 : kFirstDay) * kMicrosPerDay ||
      micros >= (is_of_day ? 1 : kEndDay) * kMicrosPerDay)
    return std::nullopt;
  return micros;
}

void print_time(Buffer& out, TimeKind kind, int64_t count, int64_t per_second) {
  const std::optional<int64_t> in_range = micros_of(kind, count, per_second);
  if (!in_range) throw_out_of_range("a time");
  const int64_t micros = *in_range;
  print_quoted_if(true, out, [&] {
    if (kind == TimeKind::kInstant) return format::print_rfc3339(out, micros);
    if (kind == TimeKind::kLocal) return format::print_local_timestamp(out, micros, 'T');
    format::print_time_of_day(out, micros);
  });
}

}  // namespace millrace::kafka
