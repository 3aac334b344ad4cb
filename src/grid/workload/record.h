// One meter reading, in the plain form that the generator and the checker share.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace millrace::grid {

inline constexpr int64_t kMillisecond = 1000;
inline constexpr int64_t kSecond = 1000 * kMillisecond;
inline constexpr int64_t kMinute = 60 * kSecond;
inline constexpr int64_t kHour = 60 * kMinute;

// The table's columns, in order.
enum Col : uint8_t {
  kMeter,
  kTs,  // Microseconds since the Unix epoch.
  kTransformer,
  kFeeder,
  kSubstation,
  kDistrict,
  kTariff,   // An index into kTariffs, or kNull.
  kLoad,     // Watts, or kNull.
  kVoltage,  // Tenths of a volt, or kNull.
  kStatus,   // An index into kStatuses.
  kColumnCount
};

using Record = std::array<int64_t, kColumnCount>;

inline constexpr int64_t kNull = INT64_MIN;

inline constexpr std::array<std::string_view, kColumnCount> kColumnNames = {
    "meter_id",    "ts",     "transformer_id", "feeder_id", "substation_id",
    "district_id", "tariff", "load_kw",        "voltage",   "status"};
inline constexpr std::array<std::string_view, 6> kTariffs = {"standard", "time_of_use", "night",
                                                             "prepaid",  "commercial",  "industrial"};
inline constexpr std::array<std::string_view, 4> kStatuses = {"ok", "estimated", "tamper", "outage"};
inline constexpr int64_t kOutage = 3;

// How many of a record's units make one of the SQL column's.
constexpr int64_t unit_of(Col column) { return column == kLoad ? 1000 : column == kVoltage ? 10 : 1; }

// Changes to the table's shape, for timing other kinds of job.
struct Shape {
  bool text_key = false;  // meter_id is text, such as "M-123456789012".
  bool long_key = false;  // The key is (feeder_id, transformer_id, meter_id, ts).
  int extra_columns = 0;  // That many more bigint columns, extra_1 and so on.
  bool joined = false;    // The meter's place and tariff are in dimensions, and readings have versions.
};

inline constexpr std::string_view kMeterPrefix = "M-";

// The value of extra_N.
constexpr int64_t extra_value(const Record& record, int n) {
  return (record[kMeter] + record[kTs] / kSecond) >> n % 24 & 0xffff;
}

// RFC 3339, in UTC.
std::string time_text(int64_t micros);
int64_t time_of(std::string_view text);
// A value as SQL text has it, without quotes. Not for kNull.
void append_value(std::string& out, Col column, int64_t value);

enum class TextFormat : uint8_t { kCsv, kNdjson };

// Empty for NDJSON.
std::string header_line(TextFormat format, const Shape& shape);
void append_line(std::string& out, const Record& record, TextFormat format, const Shape& shape);

}  // namespace millrace::grid
