// Values from text, as PostgreSQL 15 reads them. Bad text throws an Error with PostgreSQL's SQLSTATE.
// Results are slots as column/type.h describes them. All of this may be used from any thread.
#pragma once

#include "column/builder.h"
#include "format/options.h"

namespace millrace::format {

// Reads the values of one column.
class ValueParser {
 public:
  explicit ValueParser(Type type, Options options = {});

  // Adds one value to a builder of the parser's type, or throws and adds none.
  void append(std::string_view text, ColumnBuilder& out) const { append_(text, options_, out); }

 private:
  void (*append_)(std::string_view, const Options&, ColumnBuilder&);
  Options options_;
};

bool parse_boolean(std::string_view text);
// `type` is smallint, integer or bigint.
int64_t parse_integer(std::string_view text, TypeId type = TypeId::kBigint);
// The value times 10^scale, rounded half away from zero. `type` has a precision. NaN is refused.
Int128 parse_numeric(std::string_view text, Type type);
// Unconstrained numeric: " +1.50e1" gives "15.0". NaN and the infinities are refused.
std::string normalize_numeric(std::string_view text);
double parse_double(std::string_view text);
float parse_real(std::string_view text);
Int128 parse_uuid(std::string_view text);

// Microseconds since the Unix epoch, from 4713 BC to the year 99999. Takes ISO 8601,
// RFC 2822, month names, AM and PM, zone names, and numbers if `options` has an epoch unit. Refused are
// "infinity", words that need a clock ("now"), and "03/04/2027" unless `options` has a date order.
int64_t parse_timestamp(std::string_view text, const Options& options = {});
// Also refuses spellings that mean one thing to PostgreSQL, and usually another in a file.
int64_t parse_loaded_timestamp(std::string_view text, const Options& options);
// Only its usual case: YYYY-MM-DD HH:MM:SS[.ffffff][Z|+HH[:MM]], with a T or a space.
std::optional<int64_t> parse_iso_timestamp(std::string_view text, const absl::TimeZone& zone);
// The zone that a timestamp names, as in "2027-01-05 10:00 Europe/Berlin", unless it says what the offset is.
std::optional<absl::TimeZone> zone_named_in(std::string_view text, DateOrder order);
// Whether a valid timestamp has neither an offset nor a zone, and is no number of seconds.
bool needs_zone(std::string_view text, const Options& options);
// False for a timestamp that is only a date. It must be no number of seconds.
bool has_time_of_day(std::string_view text, DateOrder order);
// A timestamp without time zone: any zone in the text is ignored.
int64_t parse_local_timestamp(std::string_view text, DateOrder order);
// Days since the Unix epoch.
int32_t parse_date(std::string_view text, DateOrder order);
// Microseconds since midnight, from "13:00", "1:00:00.5 PM" or "130000". A date before it and a zone are
// ignored.
int64_t parse_time_of_day(std::string_view text, DateOrder order);
// Also refuses a bare number and a zone, which in a file usually mean something else.
int64_t parse_loaded_time_of_day(std::string_view text, DateOrder order);
// "1 day 2 hours", "1.5h", "01:30:00", "1-2", "3 days ago" or "P1DT2H".
Interval parse_interval(std::string_view text);

inline constexpr size_t kJsonDepthMax = 64;
// The text that PostgreSQL prints for this jsonb: keys sorted and distinct, numbers as numerics.
std::string normalize_jsonb(std::string_view text);
// A number such as 1e100000 is stored with all its digits. A loaded record's values may each double by that,
// and together grow by this much more.
inline constexpr size_t kGrowthBytesMax = size_t{256} << 10;
[[noreturn]] void throw_overgrown();
// Gives up soon after that limit. With `has_fields`, a member that has two values is an error.
std::string normalize_loaded_jsonb(std::string_view text, bool has_fields);

// Throws unless `text` is UTF-8 without a zero byte.
void check_utf8(std::string_view text);

}  // namespace millrace::format
